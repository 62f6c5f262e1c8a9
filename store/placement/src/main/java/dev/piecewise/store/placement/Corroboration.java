package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Citation;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Asks other shards about the {@link Citation citations} of a node's restarted replicas. Each of
 * those may cite every shard, so one question serves them all, and a round has a few for each shard
 * however many replicas wait.
 */
final class Corroboration {
  private static final long SHORTEST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 800;

  record Round() {}

  /** What each group waits for. */
  private final TreeMap<Integer, List<Citation>> awaited = new TreeMap<>();

  /** The answers since the last round, by shard. */
  private final TreeMap<Integer, List<Citation>> held = new TreeMap<>();

  /** That of the timer, or 0 if none is set. */
  private long pauseMillis;

  void await(int group, List<Citation> cited, Context context) {
    awaited.put(group, cited);
    if (pauseMillis != SHORTEST_PAUSE_MILLIS) {
      pause(SHORTEST_PAUSE_MILLIS, context);
    }
  }

  void forget(int group) {
    awaited.remove(group);
  }

  void hear(Citation place, int node, Chart chart) {
    if (pauseMillis != 0 && hostsOf(place.shard(), chart).contains(node)) {
      held.computeIfAbsent(place.shard(), _ -> new ArrayList<>()).add(place);
    }
  }

  /** Passes on what the answers show, and asks about the rest. */
  void round(Chart chart, Context context) {
    awaited.replaceAll((group, cited) -> passOn(group, cited, context));
    awaited.values().removeIf(List::isEmpty);
    held.clear();
    awaited.values().stream()
        .flatMap(List::stream)
        .map(Citation::origin)
        .distinct()
        .forEach(origin -> ask(origin, chart, context));
    if (awaited.isEmpty()) {
      pauseMillis = 0;
    } else {
      pause(Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS), context);
    }
  }

  /** Returns what the group still waits for. */
  private List<Citation> passOn(int group, List<Citation> cited, Context context) {
    List<Citation> shown = cited.stream().filter(this::isHeld).toList();
    if (shown.isEmpty()) {
      return cited;
    }
    context.send(
        Log.REPLICA.at(context.self().node(), Group.nameOf(group)), new Log.Corroborated(shown));
    return cited.stream().filter(it -> !isHeld(it)).toList();
  }

  private boolean isHeld(Citation cited) {
    return held.getOrDefault(cited.shard(), List.of()).stream().anyMatch(it -> it.covers(cited));
  }

  private static void ask(Citation origin, Chart chart, Context context) {
    var question = new Post.Corroborate(origin, context.self().node());
    hostsOf(origin.shard(), chart).forEach(node -> context.send(Post.HOST.at(node), question));
  }

  /** The newcomers of a move too: it may have ended in the log, and not yet in the topology. */
  private static List<Integer> hostsOf(int shard, Chart chart) {
    return chart.remaining(chart.group(shard).map(Group::hosts).orElse(List.of()));
  }

  private void pause(long millis, Context context) {
    pauseMillis = millis;
    context.setTimer(new Round(), Duration.ofMillis(millis));
  }
}
