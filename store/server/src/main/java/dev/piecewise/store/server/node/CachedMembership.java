package dev.piecewise.store.server.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The cluster as a node last knew it, for {@link ClusterBootstrap}, which runs before the topology
 * can be read. It is kept once nodes have joined or left that the node's description does not show.
 * It can only spare a node a refusal, so it has no checksum and no copy, and each life writes it
 * anew.
 */
record CachedMembership(Path folder) {
  private static final String FILE = "members.json";

  void write(ClusterConfig known) throws IOException {
    Path draft = Files.writeString(folder.resolve(FILE + ".draft"), Json.write(known));
    Files.move(draft, folder.resolve(FILE), ATOMIC_MOVE);
  }

  /** The description with the nodes that have joined and left since. Empty if none are known. */
  Optional<ClusterConfig> update(ClusterConfig described) {
    try {
      String text = Files.readString(folder.resolve(FILE));
      return Optional.of(described.joinedBy(Json.read(text, ClusterConfig.class)));
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
