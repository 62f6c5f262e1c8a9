package dev.piecewise.store.node;

import dev.piecewise.store.node.ClusterBinding.Prepared;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the first founder of a large cluster has heard of the others. Among hundreds of machines,
 * some miss each round of questions, and one may never come.
 *
 * <p>A founder that is left out is like one that lost its disk just after the founding: its
 * prepared folder is refused, and it enters on an empty one. The witnesses, which must be empty,
 * keep a second founding from taking a cluster over.
 */
final class FounderCensus {
  /** After so long with no new founder, the last few are left out. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** At most one in so many is left out. */
  private static final int FOUNDERS_FOR_AN_ABSENCE = 32;

  private final List<Integer> founders;
  private final List<List<Integer>> groups;
  private final Map<Integer, ClusterBinding> latest = new HashMap<>();
  private Duration grewAt = Duration.ZERO;

  /** {@code groups} has the members of each shard and of the directory. */
  FounderCensus(List<Integer> founders, List<List<Integer>> groups) {
    this.founders = founders;
    this.groups = groups;
  }

  /** Takes a round's answers, and returns each node's latest. Times count from any fixed moment. */
  Map<Integer, ClusterBinding> record(Map<Integer, ClusterBinding> answers, Duration now) {
    answers.forEach(
        (node, answer) -> {
          if (!answer.equals(latest.put(node, answer))) {
            grewAt = now;
          }
        });
    Map<Integer, ClusterBinding> known = new HashMap<>(answers);
    // An answer that holds the founding up may come from a folder that has been erased since.
    latest.forEach(
        (node, answer) -> {
          if (answer instanceof Prepared) {
            known.put(node, answer);
          }
        });
    return known;
  }

  /** The founders that have never answered, if it is time to go on without them all. */
  List<Integer> excused(Duration now) {
    List<Integer> silent = founders.stream().filter(node -> !latest.containsKey(node)).toList();
    boolean canSpare =
        silent.size() <= founders.size() / FOUNDERS_FOR_AN_ABSENCE
            && groups.stream().allMatch(it -> it.stream().filter(silent::contains).count() <= 1);
    return canSpare && now.minus(grewAt).compareTo(PATIENCE) >= 0 ? silent : List.of();
  }
}
