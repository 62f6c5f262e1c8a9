package dev.piecewise.store.node.monitor;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.stream.Collectors;

/** Names any number of nodes or shards in a few words. */
public final class IdLists {
  private static final int MOST_NAMED = 24;

  private IdLists() {}

  public static String nodes(List<Integer> ids) {
    return named("node", ids);
  }

  /** For the start of a sentence. */
  static String groups(List<Integer> ids) {
    List<Integer> shards = ids.stream().filter(id -> id != ReplicaGroup.DIRECTORY).toList();
    return shards.isEmpty()
        ? "The directory"
        : named("Shard", shards) + (shards.size() < ids.size() ? " and the directory" : "");
  }

  private static String named(String noun, List<Integer> ids) {
    return ids.stream()
        .sorted()
        .limit(MOST_NAMED)
        .map(String::valueOf)
        .collect(
            Collectors.joining(
                ", ",
                noun + (ids.size() == 1 ? " " : "s "),
                ids.size() > MOST_NAMED ? " and " + (ids.size() - MOST_NAMED) + " more" : ""));
  }
}
