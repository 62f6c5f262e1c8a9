package dev.piecewise.store.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The founding that this machine's node last entered, kept outside the data folder. A folder of an
 * earlier founding names an earlier witness, which confirms it, so neither can show that the
 * cluster has been founded again.
 *
 * @param files where it may be kept, best first
 */
record LatestFounding(List<Path> files) {
  private static final Logger log = LoggerFactory.getLogger(LatestFounding.class);

  /**
   * Beside the data folder, or else in the user's state folder. The name depends on the node's
   * address, so a trial cluster on the same machine has a file of its own.
   */
  static LatestFounding of(ClusterConfig config, int id, Path data) {
    Path parent = data.resolve("..").normalize();
    String node = parent + "\n" + config.layout() + "\n" + config.node(id).peer();
    String name = "founding-" + UUID.nameUUIDFromBytes(node.getBytes(UTF_8));
    Path state = StateFolder.path();
    Path beside = parent.resolve(".piecewise-" + name);
    return new LatestFounding(
        state.isAbsolute() ? List.of(beside, state.resolve(name)) : List.of(beside));
  }

  /**
   * Refuses a data folder whose founding this machine has left for another. Returns whether the
   * machine remembers any.
   */
  boolean require(ClusterIdentity founding, Path data) {
    for (Path file : files) {
      Optional<String> latest = idIn(file);
      if (latest.equals(Optional.of(founding.id()))) {
        return true;
      } else if (latest.isPresent()) {
        throw new StartRefused(
            ("%s is from another founding of this cluster (%s) than the one that this node last"
                    + " belonged to (%s). Give this node its own folder or an empty one. To go back"
                    + " to this folder's cluster, and give up the other's writes, delete %s.")
                .formatted(data, founding.id(), latest.get(), file));
      }
    }
    return false;
  }

  void store(ClusterIdentity founding) {
    for (Path file : files) {
      try {
        if (!idIn(file).equals(Optional.of(founding.id()))) {
          DurableFiles.create(file.getParent());
          DurableFiles.replace(file, founding.id().getBytes(ISO_8859_1));
        }
        return;
      } catch (IOException failure) {
        log.debug("Cannot write {}: {}.", file, DurableFiles.explain(failure));
      }
    }
    log.warn(
        "This node can write none of {}, so each of its starts will wait for more than half of the"
            + " nodes. Set XDG_STATE_HOME to a folder outside its data.",
        files);
  }

  /** Empty too if the file is damaged, since it then says nothing against any folder. */
  private static Optional<String> idIn(Path file) {
    try {
      return Optional.of(Files.readString(file, ISO_8859_1).strip())
          .filter(id -> id.matches("[0-9a-f]{16}"));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
