package dev.piecewise.store.identity.version;

import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's version as one node knows it. It only rises, so any peer's word will do and no
 * consensus is needed. A node stores a version, then shows it on every connection, and only then
 * uses it. So whoever receives something new has stored its version first, or has been hung up on.
 * Any thread may call this.
 *
 * <p>A data folder has the version as the name of an empty file, which no damaged sector can
 * change. It is read before any store is opened, so an earlier release never takes what it cannot
 * read for damage. A folder without that file is from before version 2.
 */
public final class NodeVersion {
  private static final Logger log = LoggerFactory.getLogger(NodeVersion.class);
  private static final int NONE = 0;
  private static final String FILE = "cluster-version-";
  private static final String NUMBER = "[1-9]\\d{0,8}";

  private final Release release;
  private final Path folder;
  private final AtomicInteger active = new AtomicInteger();
  private volatile int stored;

  private volatile Supplier<CompletableFuture<Void>> reviewPeers =
      () -> CompletableFuture.completedFuture(null);

  /**
   * Reads the node's folder, which need not exist yet.
   *
   * @throws StartRefused if this release must not open it
   */
  public NodeVersion(Release release, Path folder) throws IOException {
    this.release = release;
    this.folder = folder;
    stored = versionIn(folder);
    active.set(Math.max(stored, release.oldest()));
    if (stored > release.newest()) {
      throw new StartRefused(
          "%s is of a cluster at version %d, and release %s runs only %s: install a later release."
              .formatted(folder, stored, release.name(), release.range()));
    }
  }

  private static int versionIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return NONE;
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(FILE + NUMBER))
          .mapToInt(name -> Integer.parseInt(name.substring(FILE.length())))
          .reduce(NONE, Math::max);
    }
  }

  /** What came with a later version than this must be neither sent nor stored. */
  public int active() {
    return active.get();
  }

  public VersionReport report() {
    return new VersionReport(release, Math.max(stored, release.oldest()));
  }

  /** The supplier's future completes once every connection has been shown this node's version. */
  public void showBy(Supplier<CompletableFuture<Void>> review) {
    reviewPeers = review;
  }

  /**
   * Closes the folder to the releases that this one cannot serve beside. Call it once the folder is
   * claimed, and before anything is stored that those cannot read.
   */
  public void opened() throws IOException {
    store(release.oldest());
  }

  /** A new cluster has no earlier release to go back to. */
  public void founded() throws IOException {
    store(release.newest());
  }

  /**
   * Takes the last word of {@code PIECEWISE UPGRADE version}.
   *
   * @throws IllegalArgumentException if it is refused
   */
  public VersionReport raise(String version) {
    if (!version.matches(NUMBER) || !release.runs(Integer.parseInt(version))) {
      throw new IllegalArgumentException(
          "its release, " + release.name() + ", runs only " + release.range());
    }
    try {
      learn(Integer.parseInt(version));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return report();
  }

  void learn(int version) throws IOException {
    boolean isNews = version > report().cluster();
    store(version);
    if (isNews) {
      log.info("The cluster is now at version {}.", version);
    }
  }

  private synchronized void store(int version) throws IOException {
    if (version > stored) {
      DurableFiles.replace(folder.resolve(FILE + version), new byte[0]);
      stored = version;
      var _ = reviewPeers.get().thenRun(() -> active.accumulateAndGet(version, Math::max));
    }
  }
}
