package dev.piecewise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.piecewise.runtime.disk.BadSectors;
import dev.piecewise.runtime.disk.DamagedDisk;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.disk.LogSalvage;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.runtime.disk.TableSalvage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node has set aside as damaged or abandoned. Nothing reads it again, and only an operator
 * deletes it: if another disk is damaged too, it may hold the last copy of something.
 */
public record Quarantine(Path folder) {
  private static final Logger log = LoggerFactory.getLogger(Node.class);
  private static final String REPORT = "damage-report";
  private static final String SUSPECT = "suspect-file";
  private static final Pattern STORED_FILE =
      Pattern.compile("log/\\p{XDigit}+\\.log|table/(\\d+\\.sst|MANIFEST-\\d+|CURRENT)");
  private static final String DRAFT = ".draft";
  private static final String SALVAGED = ".salvaged";

  public List<Path> list() throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .filter(
              entry ->
                  entry.getFileName().toString().matches("(log|table)\\.(damaged|abandoned)-\\d+"))
          .sorted()
          .toList();
    }
  }

  /** Tells the operator what can go. Only for a node whose every replica has caught up. */
  public void announce() throws IOException {
    for (Path store : list()) {
      log.warn(
          "Repaired from the other replicas, but {} is kept, and takes {} MiB. Delete it once every"
              + " shard is healthy, unless recover has given up writes that you want to look for.",
          store,
          Math.ceilDiv(DurableFiles.size(store), 1 << 20));
    }
  }

  /**
   * Leaves word for the next start, which might not see the damage by itself: it reads only some of
   * the files, and those through the page cache. If the word is lost, the damage is found again.
   */
  void report(Path store, String reason) throws IOException {
    Files.writeString(store.resolve(REPORT), reason);
  }

  Optional<String> takeReport(Path store) throws IOException {
    return take(store.resolve(REPORT));
  }

  /** Has the next start look for bad sectors in the file that a fault names, if it names one. */
  void suspect(Throwable fault) throws IOException {
    if (STORED_FILE.matcher(String.valueOf(fault.getMessage())).find()) {
      Files.writeString(folder.resolve(SUSPECT), fault.getMessage());
    }
  }

  void examineSuspect() throws IOException {
    Optional<String> fault = take(folder.resolve(SUSPECT));
    if (fault.isPresent()) {
      replaceUnreadable(fault.get());
    }
  }

  /**
   * If the file that a fault names has bad sectors, sets it aside for a copy that can be read, in
   * which its store will find damage. Returns whether it did.
   */
  boolean replaceUnreadable(String fault) throws IOException {
    Matcher name = STORED_FILE.matcher(fault);
    if (!name.find() || !Files.exists(folder.resolve(name.group()))) {
      return false;
    }
    Path file = folder.resolve(name.group());
    Set<Long> bad = BadSectors.in(file, folder.resolve("owner"));
    if (bad.isEmpty()) {
      return false;
    }
    Path copy = file.resolveSibling("readable");
    BadSectors.copy(file, copy, bad);
    Path place = nextPlace(file.getParent());
    DurableFiles.create(place);
    Files.createLink(place.resolve(file.getFileName()), file);
    DurableFiles.force(place);
    Files.move(copy, file, ATOMIC_MOVE);
    DurableFiles.force(file.getParent());
    log.warn(
        "Set {} aside in {}, because {} of its pages cannot be read.", file, place, bad.size());
    return true;
  }

  private static Optional<String> take(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String reason = new String(Files.readAllBytes(file), UTF_8);
    Files.delete(file);
    return Optional.of(reason).filter(text -> !text.isBlank());
  }

  /**
   * Replaces a log with one in which the damaged disks are empty. The new log changes its name once
   * it is whole, and only then does the old one leave, so {@link #resume} can follow any crash.
   *
   * @throws DamagedDisk if there is no telling which disks are damaged
   */
  void salvageLog(Path store, SharedLog.Settings settings, String reason) throws IOException {
    Set<String> lost;
    try {
      lost = LogSalvage.copy(store, beside(store, DRAFT), settings);
      rename(beside(store, DRAFT), beside(store, SALVAGED));
    } finally {
      DurableFiles.erase(beside(store, DRAFT));
    }
    Path place = nextPlace(store);
    rename(store, place);
    rename(beside(store, SALVAGED), store);
    warn(place, reason, lost.isEmpty() ? "none" : String.join(", ", lost));
  }

  /** Finishes or undoes a {@link #salvageLog} that was interrupted. */
  void resume(Path store) throws IOException {
    DurableFiles.erase(beside(store, DRAFT));
    if (Files.exists(beside(store, SALVAGED))) {
      // It is never erased under this name, since a crash could leave a part of it.
      rename(beside(store, SALVAGED), Files.exists(store) ? beside(store, DRAFT) : store);
      DurableFiles.erase(beside(store, DRAFT));
    }
  }

  /**
   * Empties the damaged disks of a table, once their files have a second name.
   *
   * @throws DamagedDisk if there is no telling which disks are damaged
   */
  void salvageTable(Path store, RocksStore.Settings settings, String reason) throws IOException {
    try (var table = new TableSalvage(store, settings)) {
      Set<String> lost = table.findDamaged(reason);
      if (lost.isEmpty()) {
        log.warn("Every row of {} is intact, although {}.", store, reason);
        return;
      }
      Path place = nextPlace(store);
      DurableFiles.create(place);
      for (Path file : table.filesOf(lost)) {
        Files.createLink(place.resolve(file.getFileName()), file);
      }
      Path manifest = table.manifest();
      DurableFiles.force(Files.copy(manifest, place.resolve(manifest.getFileName())));
      DurableFiles.force(place);
      table.drop(lost);
      warn(place, reason, String.join(", ", lost));
    }
  }

  /** One rename, so that a crash leaves the whole store or none of it. */
  void add(Path store, String reason) throws IOException {
    Path place = nextPlace(store);
    rename(store, place);
    warn(place, reason, "all");
  }

  /** Sets aside whole stores whose history the cluster has given up. It may be repeated. */
  void abandon(List<Path> stores) throws IOException {
    Files.deleteIfExists(folder.resolve(SUSPECT));
    for (Path store : stores) {
      resume(store);
      if (Files.exists(store)) {
        Path place = nextPlace(store, "abandoned");
        rename(store, place);
        log.warn("Set {} aside, because it is of a history that the cluster has given up.", place);
      }
    }
  }

  private static void warn(Path place, String reason, String emptied) {
    log.warn(
        "Set {} aside, because {}. Disks that start empty, and are copied from the other replicas:"
            + " {}. If a shard stays unavailable, another of its replicas is damaged too: keep that"
            + " folder, and see Damaged disks in docs/running.md.",
        place,
        reason,
        emptied);
  }

  private Path nextPlace(Path store) {
    return nextPlace(store, "damaged");
  }

  private Path nextPlace(Path store, String why) {
    for (int number = 1; ; number++) {
      Path place = beside(store, "." + why + "-" + number);
      if (!Files.exists(place)) {
        return place;
      }
    }
  }

  private Path beside(Path store, String ending) {
    return folder.resolve(store.getFileName() + ending);
  }

  private void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    DurableFiles.force(folder);
  }
}
