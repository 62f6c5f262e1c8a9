package dev.piecewise.store.server.witness;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Leads a survivor to the witness in which its generation began, until its topology names that one.
 * Its marks would have no record meanwhile, so that a restart would make its disk count as old. Any
 * thread may call this.
 *
 * <p>A data folder has a file for each such generation, with the epoch of the settings that it
 * overrides and the location. It has no checksum: a wrong one leads to no witness, and the node
 * waits.
 */
public final class WitnessRedirect {
  private final Path data;

  /** Empty until the node has a topology. */
  private Optional<Long> settingsEpoch = Optional.empty();

  private Optional<Long> generation = Optional.empty();

  /** The file of that generation, or nothing. */
  private String stored = "";

  private CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(null);

  public WitnessRedirect(Path data) {
    this.data = data;
  }

  /** Blocks. It has no effect unless the node enters that generation. */
  public void prepare(long next, String location) throws IOException {
    Optional<String> header = header();
    if (header.isPresent()) {
      DurableFiles.replace(
          fileOf(next), (header.get() + location).getBytes(StandardCharsets.UTF_8));
    }
  }

  public synchronized void noteTopology(Topology topology) {
    if (!topology.equals(Topology.NONE)) {
      change(
          () ->
              settingsEpoch =
                  Optional.of(
                      topology.settings().map(ClusterSettings::epoch).orElse(ShardMap.FOUNDING)));
    }
  }

  public synchronized void noteGeneration(long current) {
    if (!generation.equals(Optional.of(current))) {
      generation = Optional.of(current);
      change(() -> stored = read(current));
    }
  }

  /** The witness to use in place of the one that the node's topology names, if any. */
  public synchronized Optional<String> target() {
    return header().filter(stored::startsWith).map(it -> stored.substring(it.length()));
  }

  /** For the node's own marks, of which it reads or writes one at a time. */
  synchronized <T> CompletableFuture<T> submit(
      WitnessAccess access, String named, WitnessAccess.Operation<T> operation) {
    CompletableFuture<T> request = access.submit(target().orElse(named), operation);
    lastRequest = request;
    return request;
  }

  /** The former witness may hang, and the node would wait for its answer for ever. */
  private void change(Runnable step) {
    Optional<String> before = target();
    step.run();
    if (target().isPresent() && !target().equals(before)) {
      lastRequest.completeExceptionally(new IOException("a recovery has named another witness"));
    }
  }

  private synchronized Optional<String> header() {
    return settingsEpoch.map(epoch -> epoch + "\n");
  }

  private String read(long id) {
    try {
      return Files.readString(fileOf(id));
    } catch (IOException _) {
      return "";
    }
  }

  private Path fileOf(long id) {
    return data.resolve("witness-of-%016x".formatted(id));
  }
}
