package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Asks every shard whether it {@linkplain LogDependency cites} a write that is missing from a log
 * which this node is about to resume from disks alone. An old disk cannot say with whom its shard
 * has had to do since, so no shard may be left out.
 *
 * <p>One round serves all the logs that were waiting when it began, and later ones wait for the
 * next. It ends once the silent nodes are too few to have committed a write of any shard.
 *
 * <p>Only a replica that has kept running stops a log. A restarted one may be of an abandoned
 * history, and is not elected without {@link DependencyVerifier}. But it may follow a fellow that
 * has kept running, so it counts as silent until all its fellows have answered, if it objects or if
 * one of them has kept running.
 *
 * <p>A leader may yet act on a citation that is on its way, unless it has been told of the canvass.
 * So a shard that has kept running is awaited until its latest leader has answered, or all have.
 */
final class RollbackDetector {
  private static final long SHORTEST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 800;

  /** For each silent node. All its replicas answer by each. */
  private static final int MOST_DETOURS = 2;

  record Count() {}

  /** The ends of the logs in this round, and of those in the next, by shard. */
  private final TreeMap<Integer, LogExtent> ends = new TreeMap<>();

  private final TreeMap<Integer, LogExtent> queued = new TreeMap<>();

  /** The answers in this round, by shard and node. */
  private final TreeMap<Integer, Map<Integer, DirectoryProtocol.RollbackCheckReply>> heard =
      new TreeMap<>();

  private final TreeSet<Integer> missingWrites = new TreeSet<>();
  private final TreeSet<Integer> lost = new TreeSet<>();

  /** The latest round of each other node in whose place this one has asked. */
  private final TreeMap<Integer, Long> passedOn = new TreeMap<>();

  /** Names this round among those of all starts of the node. */
  private long round;

  private long rounds;

  /** That of the timer, or 0 between rounds. */
  private long pauseMillis;

  void await(LogExtent end, Topology topology, Context context) {
    forget(end.shard());
    queued.put(end.shard(), end);
    if (pauseMillis == 0) {
      begin(topology, context);
    }
  }

  void forget(int group) {
    ends.remove(group);
    queued.remove(group);
  }

  void stopWaitingFor(List<Integer> nodes) {
    lost.addAll(nodes);
  }

  void passOn(DirectoryProtocol.RollbackCheck rollbackCheck, int silent, Context context) {
    passedOn.put(rollbackCheck.node(), rollbackCheck.round());
    context.send(
        DirectoryProtocol.HOST.at(silent),
        new DirectoryProtocol.RollbackCheck(
            rollbackCheck.ends(), context.self().node(), rollbackCheck.round()));
  }

  void hear(DirectoryProtocol.RollbackCheckReply answer, Context context) {
    passedOn.forEach(
        (asker, itsRound) -> {
          if (itsRound == answer.round() && itsRound != round) {
            context.send(DirectoryProtocol.HOST.at(asker), answer);
          }
        });
    if (pauseMillis != 0 && answer.round() == round) {
      heard.computeIfAbsent(answer.shard(), _ -> new TreeMap<>()).put(answer.node(), answer);
      if (answer.trusted()) {
        missingWrites.addAll(answer.against());
      }
    }
  }

  /** Ends the round, or asks again where too few have answered. */
  void count(Topology topology, Context context) {
    List<Integer> awaited = awaited(topology);
    if (!awaited.isEmpty() && !ends.isEmpty()) {
      askForSilentLeaders(topology, context);
      ask(awaited, Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS), context);
      return;
    }
    ends.values().forEach(end -> tell(end, missingWrites.contains(end.shard()), context));
    ends.clear();
    heard.clear();
    missingWrites.clear();
    pauseMillis = 0;
    if (!queued.isEmpty()) {
      begin(topology, context);
    }
  }

  private void begin(Topology topology, Context context) {
    round = context.incarnation() + ++rounds;
    ends.putAll(queued);
    queued.clear();
    lost.clear();
    ask(awaited(topology), SHORTEST_PAUSE_MILLIS, context);
  }

  private List<Integer> awaited(Topology topology) {
    return topology.groups().stream()
        .filter(replicaGroup -> replicaGroup.id() != ReplicaGroup.DIRECTORY)
        .flatMap(
            shard ->
                Stream.of(shard.members(), shard.destination())
                    .flatMap(
                        voters -> awaitedAmong(topology.remaining(voters), shard.id()).stream()))
        .distinct()
        .toList();
  }

  private List<Integer> awaitedAmong(List<Integer> voters, int shard) {
    Map<Integer, DirectoryProtocol.RollbackCheckReply> answers =
        heard.getOrDefault(shard, Map.of());
    List<Integer> silent =
        voters.stream().filter(node -> !answers.containsKey(node) && !lost.contains(node)).toList();
    boolean anyRuns =
        answers.values().stream().anyMatch(DirectoryProtocol.RollbackCheckReply::trusted);
    List<Integer> doubtful =
        answers.values().stream()
            .filter(it -> !it.trusted() && (anyRuns || !it.against().isEmpty()))
            .map(DirectoryProtocol.RollbackCheckReply::node)
            .filter(voters::contains)
            .toList();
    if (silent.isEmpty()) {
      return List.of();
    }
    if (2 * (silent.size() + doubtful.size()) > voters.size()) {
      return Stream.concat(silent.stream(), doubtful.stream()).toList();
    }
    return anyRuns && !includesLatestLeader(answers.values())
        ? Stream.concat(silent.stream(), answers.keySet().stream()).toList()
        : List.of();
  }

  private static boolean includesLatestLeader(
      Collection<DirectoryProtocol.RollbackCheckReply> answers) {
    long term =
        answers.stream().mapToLong(DirectoryProtocol.RollbackCheckReply::term).max().orElseThrow();
    return answers.stream().anyMatch(it -> it.reigning() && it.term() == term);
  }

  /** A leader that only this node cannot reach is not replaced, so its followers ask it. */
  private void askForSilentLeaders(Topology topology, Context context) {
    var detours = new TreeMap<Integer, TreeSet<Integer>>();
    for (ReplicaGroup shard : topology.groups()) {
      Map<Integer, DirectoryProtocol.RollbackCheckReply> answers =
          heard.getOrDefault(shard.id(), Map.of());
      List<Integer> running =
          answers.values().stream()
              .filter(DirectoryProtocol.RollbackCheckReply::trusted)
              .map(DirectoryProtocol.RollbackCheckReply::node)
              .toList();
      if (!running.isEmpty() && !includesLatestLeader(answers.values())) {
        topology.remaining(shard.hosts()).stream()
            .filter(node -> !answers.containsKey(node))
            .forEach(node -> detours.computeIfAbsent(node, _ -> new TreeSet<>()).addAll(running));
      }
    }
    DirectoryProtocol.RollbackCheck question = question(context);
    detours.forEach(
        (silent, followers) ->
            followers.stream()
                .filter(node -> node != question.node())
                .limit(MOST_DETOURS)
                .forEach(
                    node ->
                        context.send(
                            DirectoryProtocol.HOST.at(node),
                            new DirectoryProtocol.IndirectRollbackCheck(question, silent))));
  }

  private DirectoryProtocol.RollbackCheck question(Context context) {
    return new DirectoryProtocol.RollbackCheck(
        List.copyOf(ends.values()), context.self().node(), round);
  }

  private void ask(List<Integer> nodes, long millis, Context context) {
    DirectoryProtocol.RollbackCheck question = question(context);
    nodes.forEach(node -> context.send(DirectoryProtocol.HOST.at(node), question));
    pauseMillis = millis;
    context.setTimer(new Count(), Duration.ofMillis(millis));
  }

  private static void tell(LogExtent logExtent, boolean missesWrites, Context context) {
    context.send(
        Log.REPLICA.at(context.self().node(), ReplicaGroup.nameOf(logExtent.shard())),
        new Log.RollbackCheckResult(logExtent.end(), missesWrites));
  }
}
