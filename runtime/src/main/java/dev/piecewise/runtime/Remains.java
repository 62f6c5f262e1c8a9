package dev.piecewise.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.piecewise.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damaged stores of a node's folder. Nothing reads them again, but they are kept until the node
 * has been repaired: if another disk is damaged too, they may hold the last copy of something.
 */
public record Remains(Path folder) {
  private static final Logger log = LoggerFactory.getLogger(Node.class);

  public List<Path> list() throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries
          .filter(entry -> entry.getFileName().toString().matches("(log|table)\\.damaged-\\d+"))
          .sorted()
          .toList();
    }
  }

  /** Only for a node whose every replica has caught up. */
  public void discard() throws IOException {
    for (Path store : list()) {
      Folders.erase(store);
      log.info("Repaired from the other replicas, so {} is deleted.", store);
    }
  }

  /** One rename, so that a crash leaves the whole store or none of it. */
  void add(Path store, String reason) throws IOException {
    if (!Files.exists(store)) {
      return;
    }
    Path place = store;
    for (int number = 1; Files.exists(place); number++) {
      place = folder.resolve(store.getFileName() + ".damaged-" + number);
    }
    Files.move(store, place, ATOMIC_MOVE);
    Folders.force(folder);
    log.warn(
        "Set {} aside until its rows are copied from the other replicas, because {}. If its shards"
            + " stay unavailable, another replica is damaged too: keep that folder, and see Damaged"
            + " disks in docs/running.md.",
        place,
        reason);
  }
}
