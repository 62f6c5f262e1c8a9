package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Asks every shard whether it {@linkplain LogDependency depends on} a write that is missing from a
 * log which this node is about to resume from disks alone. An old disk cannot say with whom its
 * shard has had to do since, so no shard may be left out.
 *
 * <p>One round serves all the logs that were waiting when it began, and later ones wait for the
 * next. It ends once the silent nodes are too few to have committed a write of any shard.
 *
 * <p>Only a replica that has kept running stops a log. A restarted one may be of an abandoned
 * history, and is not elected without {@link DependencyVerifier}. But it may follow a peer that has
 * kept running, so it counts as silent until all its peers have answered, if it objects or if one
 * of them has kept running.
 *
 * <p>A leader may yet act on a dependency that is on its way, unless it has been told of the
 * canvass. So a shard that has kept running is awaited until its latest leader has answered, or all
 * have.
 *
 * <p>A round also ends after about two seconds. The check is then <em>deferred</em> for the shards
 * that are still awaited, and for those with a restarted replica that objects. The log goes on
 * without sharing a transaction with them, and its leaders ask again.
 */
final class RollbackDetector {
  /** How often a silent shard is asked before a log goes on without it. */
  static final int MOST_QUESTIONS = 5;

  private static final long SHORTEST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 800;

  /** For each silent node. All its replicas answer by each. */
  private static final int MOST_DETOURS = 2;

  record Count() {}

  /** The questions of this round, and those of the next, by shard. */
  private final TreeMap<Integer, RollbackQuestion> ends = new TreeMap<>();

  private final TreeMap<Integer, RollbackQuestion> queued = new TreeMap<>();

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

  /** How often this round has asked. */
  private int questions;

  /** That of the timer, or 0 between rounds. */
  private long pauseMillis;

  void await(LogExtent end, Topology topology, Context context) {
    forget(end.shard());
    queued.put(end.shard(), new RollbackQuestion(end, List.of()));
    if (pauseMillis == 0 || (!ends.isEmpty() && !isForAnElection())) {
      lost.clear();
      begin(topology, context);
    }
  }

  /** A leader asks at each heartbeat, so a repeat is dropped. */
  void awaitDeferred(LogExtent end, List<SlotRange> slots, Topology topology, Context context) {
    if (!ends.containsKey(end.shard())) {
      queued.put(end.shard(), new RollbackQuestion(end, slots));
    }
    if (pauseMillis == 0) {
      lost.clear();
      begin(topology, context);
    }
  }

  /** Another node is about to elect, perhaps for a shard on which a deferred check waits. */
  void hurry(Topology topology, Context context) {
    if (pauseMillis > SHORTEST_PAUSE_MILLIS && !isForAnElection()) {
      ask(awaited(topology), SHORTEST_PAUSE_MILLIS, topology, context);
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
            rollbackCheck.ends(),
            context.self().node(),
            rollbackCheck.round(),
            rollbackCheck.among()));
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
    if (!awaited.isEmpty() && questions < MOST_QUESTIONS) {
      askForSilentLeaders(topology, context);
      ask(awaited, Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS), topology, context);
      return;
    }
    conclude(topology, context);
    ends.clear();
    heard.clear();
    missingWrites.clear();
    pauseMillis = 0;
    questions = 0;
    if (!queued.isEmpty()) {
      begin(topology, context);
    }
  }

  private void conclude(Topology topology, Context context) {
    List<ReplicaGroup> asked = asked(topology);
    List<ReplicaGroup> silent =
        asked.stream().filter(it -> awaitedOf(it, topology).findAny().isPresent()).toList();
    ends.forEach(
        (shard, question) -> {
          if (missingWrites.contains(shard)) {
            question.answer(true, List.of(), topology, context);
          } else if (silent.stream().anyMatch(it -> question.cannotDefer(it, topology))) {
            queued.put(shard, question);
          } else {
            List<ReplicaGroup> undecided =
                asked.stream()
                    .filter(it -> silent.contains(it) || objects(it.id(), shard))
                    .toList();
            question.answer(false, undecided, topology, context);
          }
        });
  }

  private boolean objects(int objector, int shard) {
    return heard.containsKey(objector)
        && heard.get(objector).values().stream().anyMatch(it -> it.against().contains(shard));
  }

  private void begin(Topology topology, Context context) {
    round = context.incarnation() + ++rounds;
    ends.putAll(queued);
    queued.clear();
    heard.clear();
    missingWrites.clear();
    questions = 0;
    ask(awaited(topology), SHORTEST_PAUSE_MILLIS, topology, context);
  }

  private List<ReplicaGroup> asked(Topology topology) {
    return topology.groups().stream()
        .filter(group -> ends.values().stream().anyMatch(it -> it.asks(group, topology)))
        .toList();
  }

  private List<Integer> awaited(Topology topology) {
    return asked(topology).stream()
        .flatMap(shard -> awaitedOf(shard, topology))
        .distinct()
        .toList();
  }

  private Stream<Integer> awaitedOf(ReplicaGroup shard, Topology topology) {
    return Stream.of(shard.members(), shard.ordered())
        .flatMap(voters -> awaitedAmong(topology.remaining(voters), shard.id()).stream());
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
    return answers.stream().anyMatch(it -> it.leading() && it.term() == term);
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
    DirectoryProtocol.RollbackCheck question = question(topology, context);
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

  private DirectoryProtocol.RollbackCheck question(Topology topology, Context context) {
    return new DirectoryProtocol.RollbackCheck(
        ends.values().stream().map(RollbackQuestion::extent).toList(),
        context.self().node(),
        round,
        isForAnElection() ? List.of() : asked(topology).stream().map(ReplicaGroup::id).toList());
  }

  private boolean isForAnElection() {
    return ends.values().stream().anyMatch(RollbackQuestion::isForElection);
  }

  private void ask(List<Integer> nodes, long millis, Topology topology, Context context) {
    DirectoryProtocol.RollbackCheck question = question(topology, context);
    nodes.forEach(node -> context.send(DirectoryProtocol.HOST.at(node), question));
    questions++;
    pauseMillis = millis;
    context.setTimer(new Count(), Duration.ofMillis(millis));
  }
}
