package dev.piecewise.store.placement;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one leader of the directory leaves for the next, so that elections neither delay repairs nor
 * move leaders. No promise rests on it.
 *
 * @param silences for each node that has missed a report, for how many ticks
 * @param weights see {@link ShardWeights}
 */
record LoggedObservations(List<Count> silences, List<Count> weights) {
  static final LoggedObservations NONE = new LoggedObservations(List.of(), List.of());

  /** That of one node or shard. */
  record Count(int id, int value) {}

  static LoggedObservations of(Map<Integer, Integer> silences, Map<Integer, Integer> weights) {
    return new LoggedObservations(listOf(silences), listOf(weights));
  }

  private static List<Count> listOf(Map<Integer, Integer> byId) {
    return byId.entrySet().stream().map(it -> new Count(it.getKey(), it.getValue())).toList();
  }

  static Map<Integer, Integer> byId(List<Count> counts) {
    var byId = new TreeMap<Integer, Integer>();
    counts.forEach(it -> byId.put(it.id(), it.value()));
    return byId;
  }
}
