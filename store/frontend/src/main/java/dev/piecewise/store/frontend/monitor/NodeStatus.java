package dev.piecewise.store.frontend.monitor;

import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Optional;
import java.util.function.BiConsumer;

/** What the front door tells clients of its node's state at one moment. */
public interface NodeStatus {
  Topology topology();

  ResourceUsage usage();

  long takenNanos();

  /** Gives the name and value of each field that the node adds to {@code INFO piecewise}. */
  void writeInfo(BiConsumer<String, Object> field);

  default Optional<ShardMap> map() {
    return topology().groups().isEmpty() ? Optional.empty() : Optional.of(topology().map());
  }
}
