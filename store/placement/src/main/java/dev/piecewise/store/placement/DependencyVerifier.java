package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Asks other shards about the {@link LogDependency dependencies} of a node's restarted replicas.
 * Each of those may depend on every shard, so one question serves them all, and a round has a few
 * for each shard however many replicas wait.
 *
 * <p>A shard is not waited for once most of its nodes have stayed silent. It cannot go on from its
 * disks without a {@link RollbackDetector}, which makes the same comparison from the other side.
 */
final class DependencyVerifier {
  private static final long SHORTEST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 800;

  record Round() {}

  /** What each group waits for. */
  private final TreeMap<Integer, List<LogDependency>> awaited = new TreeMap<>();

  /** The answers since the last round, by shard. */
  private final TreeMap<Integer, List<LogDependency>> held = new TreeMap<>();

  /** By shard that is being asked, in how many rounds, and which of its nodes have answered. */
  private final TreeMap<Integer, Integer> rounds = new TreeMap<>();

  private final TreeMap<Integer, Set<Integer>> answered = new TreeMap<>();

  /** That of the timer, or 0 if none is set. */
  private long pauseMillis;

  void await(int group, List<LogDependency> dependencies, Context context) {
    awaited.put(group, dependencies);
    if (pauseMillis != SHORTEST_PAUSE_MILLIS) {
      pause(SHORTEST_PAUSE_MILLIS, context);
    }
  }

  void forget(int group) {
    awaited.remove(group);
  }

  void hear(LogDependency place, int node, Topology topology) {
    if (pauseMillis != 0 && hostsOf(place.shard(), topology).contains(node)) {
      held.computeIfAbsent(place.shard(), _ -> new ArrayList<>()).add(place);
      answered.computeIfAbsent(place.shard(), _ -> new TreeSet<>()).add(node);
    }
  }

  /** Passes on what the answers show, and asks about the rest. */
  void round(Topology topology, Context context) {
    awaited.replaceAll((group, dependencies) -> passOn(group, dependencies, topology, context));
    awaited.values().removeIf(List::isEmpty);
    held.clear();
    List<LogDependency> origins =
        awaited.values().stream()
            .flatMap(List::stream)
            .map(LogDependency::origin)
            .distinct()
            .toList();
    origins.forEach(origin -> ask(origin, topology, context));
    var shards = new TreeSet<>(origins.stream().map(LogDependency::shard).toList());
    rounds.keySet().retainAll(shards);
    answered.keySet().retainAll(shards);
    shards.forEach(
        shard ->
            rounds.merge(
                shard, 1, (count, _) -> Math.min(count + 1, RollbackDetector.MOST_QUESTIONS)));
    if (awaited.isEmpty()) {
      pauseMillis = 0;
    } else {
      pause(Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS), context);
    }
  }

  /** Returns what the group still waits for. */
  private List<LogDependency> passOn(
      int group, List<LogDependency> dependencies, Topology topology, Context context) {
    Predicate<LogDependency> isSettled = it -> isHeld(it) || isSilent(it.shard(), topology);
    List<LogDependency> shown = dependencies.stream().filter(isSettled).toList();
    if (shown.isEmpty()) {
      return dependencies;
    }
    context.send(
        Log.REPLICA.at(context.self().node(), ReplicaGroup.nameOf(group)),
        new Log.DependenciesVerified(shown));
    return dependencies.stream().filter(isSettled.negate()).toList();
  }

  private boolean isSilent(int shard, Topology topology) {
    if (rounds.getOrDefault(shard, 0) < RollbackDetector.MOST_QUESTIONS) {
      return false;
    }
    int hosts = hostsOf(shard, topology).size();
    return hosts > 0 && 2 * answered.getOrDefault(shard, Set.of()).size() <= hosts;
  }

  private boolean isHeld(LogDependency needed) {
    return held.getOrDefault(needed.shard(), List.of()).stream().anyMatch(it -> it.covers(needed));
  }

  private static void ask(LogDependency origin, Topology topology, Context context) {
    var question = new DirectoryProtocol.VerifyDependency(origin, context.self().node());
    hostsOf(origin.shard(), topology)
        .forEach(node -> context.send(DirectoryProtocol.HOST.at(node), question));
  }

  /** The newcomers of a move too: it may have ended in the log, and not yet in the topology. */
  private static List<Integer> hostsOf(int shard, Topology topology) {
    return topology.remaining(topology.group(shard).map(ReplicaGroup::hosts).orElse(List.of()));
  }

  private void pause(long millis, Context context) {
    pauseMillis = millis;
    context.setTimer(new Round(), Duration.ofMillis(millis));
  }
}
