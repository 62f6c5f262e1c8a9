package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.node.ChangeReport;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.MarkedIds;
import dev.piecewise.store.recovery.RecoveryState;
import dev.piecewise.store.recovery.RecoveryState.GroupHosts;
import dev.piecewise.store.recovery.RecoveryState.OpenSplit;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives every group a leader again: first the directory, which then removes the lost nodes, and
 * then the shards. It begins a new generation before it forces any. Each round looks at all
 * survivors and takes the next step that is due, so a recovery that was interrupted can simply be
 * run again.
 */
final class ForcedRecovery {
  static final Duration PAUSE = Duration.ofMillis(200);

  private static final Duration ONE_TRY = Duration.ofSeconds(5);

  /** A group is forced only once it has had this long to elect a leader by itself. */
  private static final Duration FAIR_TRY = Duration.ofSeconds(5);

  /** No log grows by a million entries in a millisecond. */
  private static final int CLOCK_SHIFT = 20;

  /** What a forced group has given up. */
  enum Loss {
    /** A majority of its logs survived, so nothing is lost unless one of them is an old copy. */
    NONE_EXPECTED,
    LATEST_WRITES,
    /** Its only survivor was part of the way through a copy, and goes back to before that. */
    WRITES_SINCE_COPY,
    /** The same, but the copy is kept: by choice, or because release 0.1.0 began it. */
    PARTS_OF_WRITES,
    EVERYTHING
  }

  /** A group whose log was restarted from the replica on node {@code from}. */
  record Forced(int group, int from, List<Integer> members, Loss loss) {}

  /** Is told of each step before it is taken, since the command may not live to report later. */
  interface Listener {
    void forcing(Forced group);

    void restoringTopology(int from);

    void atRisk(Losses.Transaction transaction);

    void unknown(Losses.Unknown writes);
  }

  private final ClusterSnapshot cluster;
  private final Survivors survivors;
  private final GenerationChange generation;
  private final List<Integer> lost;
  private final Optional<UnfinishedCopies> choice;
  private final Instant deadline;
  private final Listener listener;
  private final Losses losses;
  private final Fences fences;
  private final UncertainIds uncertainIds =
      new UncertainIds((node, step) -> call(node, step, MarkedIds.class));
  private final long name = System.currentTimeMillis() << CLOCK_SHIFT;
  private final Map<Integer, Instant> leaderlessSince = new HashMap<>();
  private final Map<Integer, Instant> waitingSince = new HashMap<>();
  private final Map<Integer, RecoveryState> states = new TreeMap<>();

  /** The latest epoch that any node showed in the round before. */
  private long epochSeen = Long.MAX_VALUE;

  /**
   * The directory is told of a loss even if no node is lost, and even if this run has not forced
   * it, since an interrupted run may have.
   */
  private boolean lossDeclared;

  private boolean lostSplitFound;

  /**
   * Whether this run has begun a generation without the lost nodes, and must go through with that.
   */
  private boolean pastReturn;

  /**
   * When the round began. This process may stand still for any time before it acts on that look.
   */
  private long lookedAtMillis;

  private boolean membersRestored;

  private boolean choiceIsMissing;

  /** By their words, the declarations that have had no outcome yet. */
  private final Map<List<?>, ChangeSubmission> declarations = new HashMap<>();

  ForcedRecovery(
      Survivors survivors,
      GenerationChange generation,
      List<Integer> lost,
      Optional<UnfinishedCopies> choice,
      Instant deadline,
      Listener listener) {
    this.cluster = survivors.cluster();
    this.survivors = survivors;
    this.generation = generation;
    this.lost = lost;
    this.choice = choice;
    this.deadline = deadline;
    this.listener = listener;
    losses =
        new Losses(
            (node, step) -> call(node, step, AttemptEvidence.class),
            this::retract,
            cluster.config().retention(),
            listener);
    fences = new Fences(survivors);
  }

  void run() throws InterruptedException {
    for (var awaited = round(); awaited.isPresent(); awaited = round()) {
      if (Instant.now().isAfter(deadline)) {
        throw new Exit(
            Exit.INCONCLUSIVE,
            "the time ran out while waiting for " + awaited.get() + ". Run recover again.");
      }
      Thread.sleep(PAUSE);
    }
  }

  /**
   * Waits until the listed transactions are on record as uncertain. This comes last, since
   * reconciliation may give their slots to other shards.
   */
  void awaitUncertainOutcomes() throws InterruptedException {
    losses.ids().forEach(uncertainIds::add);

    while (!uncertainIds.areConfirmed() || !fences.areConfirmed()) {
      if (Instant.now().isAfter(deadline)) {
        throw new Exit(
            Exit.INCONCLUSIVE,
            "the time ran out before every listed id was marked as uncertain. Do not send them"
                + " again.");
      }
      Thread.sleep(PAUSE);
      withThoseThatAnswer(this::sendUncertainIds);
    }
  }

  /** The fence of the shards that answer, with what is on its way to them. */
  IdFence fence() {
    withThoseThatAnswer(fences::learn);
    return fences.known();
  }

  /** Returns whether no shard can serve without them. */
  private boolean sendUncertainIds(List<SurvivingReplicas> all) {
    boolean idsAreStored = uncertainIds.send(all);
    return fences.send(all) && idsAreStored;
  }

  private void withThoseThatAnswer(Consumer<List<SurvivingReplicas>> step) {
    states.clear();
    for (int node : cluster.reports().keySet()) {
      unlessSilent(() -> states.put(node, ask(node, List.of("WAITING"), List.of())));
    }
    if (!states.isEmpty()) {
      unlessSilent(() -> step.accept(survivorsIn(newest())));
    }
  }

  private static void unlessSilent(Runnable step) {
    try {
      step.run();
    } catch (Exit _) {
      // A node has stopped. The other replicas of its shards go on without it.
    }
  }

  /** Sentences to add to an obstacle, on the splits of the last look that cannot end. */
  String namesakes() {
    return states.values().stream()
        .flatMap(state -> state.splits().stream())
        .filter(split -> split.otherSlots() != null)
        .map(
            split ->
                (". Shard %d cannot be split, since its child %d has the table of an earlier shard,"
                        + " with slots %d-%d. That may be their last copy, so it is kept")
                    .formatted(
                        split.parent(),
                        split.child(),
                        split.otherSlots().first(),
                        split.otherSlots().last()))
        .distinct()
        .collect(Collectors.joining());
  }

  private RecoveryState newest() {
    return states.values().stream().max(Comparator.comparing(RecoveryState::epoch)).orElseThrow();
  }

  /** Whether the directory has been told that its topology may have lost a split. */
  boolean declareLostSplit() throws InterruptedException {
    lostSplitFound = true;
    if (!lossDeclared) {
      lookAgain();
    }
    return lossDeclared;
  }

  /**
   * Takes one more look after {@link #run}. A split that is made again may found its child beside
   * tables that survived, and such a child must be forced too.
   */
  void lookAgain() throws InterruptedException {
    try {
      round();
    } catch (Exit exit) {
      // Nothing is forced unless every survivor answers, but reconciliation needs only one.
      if (choiceIsMissing) {
        throw exit;
      }
    }
  }

  /** Returns what it is waiting for, or nothing once every group has a leader. */
  private Optional<String> round() throws InterruptedException {
    lookedAtMillis = System.currentTimeMillis();
    if (!generation.look()) {
      return Optional.of(
          "the nodes to agree on their generation. If they never do, start those whose history you"
              + " give up on empty folders: "
              + generation.describe());
    }
    Optional<String> leases = generation.awaitLeases();
    if (leases.isPresent()) {
      return leases;
    }
    for (int node : cluster.reports().keySet()) {
      states.put(node, ask(node, List.of("LOST"), lost));
    }
    pastReturn = generation.hasBegun();
    states.values().forEach(this::requireUnheard);
    RecoveryState newest = newest();
    if (newest.epoch() == Topology.NONE.epoch()) {
      restoreTopology();
      return Optional.of("a topology");
    }
    requireAccountedFor(newest);
    long needed = Math.min(epochSeen, newest.epoch());
    epochSeen = newest.epoch();
    if (!states.values().stream().allMatch(state -> state.epoch() >= needed)) {
      return Optional.of(
          "the nodes to agree on the topology, which they never do if their folders are of"
              + " different histories");
    }
    if (!areAllSynced()) {
      return Optional.of("the nodes to compare their disks with the witnesses");
    }
    List<SurvivingReplicas> leaderless =
        survivorsIn(newest).stream().filter(it -> !it.isServing()).toList();
    trackElections(leaderless);
    leaderless.forEach(this::requireOneHistory);
    if (!areCopiesSettled(leaderless)) {
      return Optional.of("the unfinished copies to be settled");
    }
    if (!leaderless.isEmpty() && leaderless.getFirst().group().group() == ReplicaGroup.DIRECTORY) {
      recoverDirectory(leaderless.getFirst(), newest);
      return Optional.of("the directory to elect a leader");
    }
    if ((!lossDeclared && mayHaveLostAnything()) || !newest.removed().containsAll(lost)) {
      // The directory agrees only once it has missed the nodes itself. They may wake meanwhile.
      lossDeclared = declare(pastReturn && !lost.isEmpty() ? "ABANDONED" : "LOST", lost);
      return Optional.of("the lost nodes to be removed");
    }
    if (!membersRestored && lacksAMember(survivorsOf(newest.groups().getFirst()))) {
      membersRestored = declare("ABANDONED", List.of());
      return Optional.of("the directory to take its members back");
    }
    // A lost node that woke could otherwise learn a forced term, and elect a leader above it.
    if (!states.values().stream().allMatch(it -> it.removed().containsAll(newest.removed()))) {
      return Optional.of("every survivor to exclude the lost nodes");
    }
    recoverShards(
        leaderless.stream().filter(shard -> settleSplitOf(shard, newest)).toList(), newest);
    return leaderless.isEmpty()
        ? Optional.empty()
        : Optional.of("shards " + leaderless.stream().map(it -> it.group().group()).toList());
  }

  /**
   * Whether forcing would now do with every unfinished copy what the operator has chosen. Without a
   * choice no further step is taken, so that the lost nodes can still be brought back.
   */
  private boolean areCopiesSettled(List<SurvivingReplicas> leaderless) throws InterruptedException {
    List<SurvivingReplicas> unsettled =
        leaderless.stream()
            .filter(it -> !it.mayRecoverByItself() && areAllSeen(it))
            .filter(it -> !it.unfinishedCopies().isEmpty())
            .toList();
    if (unsettled.isEmpty() || choice.equals(Optional.of(UnfinishedCopies.UNDO))) {
      return true;
    } else if (!unsettled.stream().allMatch(this::isDue)) {
      return false;
    } else if (choice.isEmpty()) {
      choiceIsMissing = true;
      throw UnfinishedCopies.refusal(unsettled);
    } else if (mayGiveUp()) {
      unsettled.stream()
          .flatMap(it -> it.unfinishedCopies().stream())
          .forEach(log -> ask(log.node(), List.of("KEEP", log.group()), List.of()));
    }
    return false;
  }

  /**
   * Whether a step that gives something up may be taken on this round's look. If not, it has begun
   * the generation for that, which takes so long that the look is stale.
   */
  private boolean mayGiveUp() throws InterruptedException {
    if (generation.hasBegun()) {
      return true;
    }
    generation.begin();
    return false;
  }

  /**
   * A node's replicas count for nothing until it has compared its disk and topology with the
   * witnesses. If it cannot, or its topology is the older, it is told to go on as an old disk.
   */
  private boolean areAllSynced() throws InterruptedException {
    List<Integer> waiting =
        states.keySet().stream().filter(node -> !states.get(node).synced()).toList();
    waitingSince.keySet().retainAll(waiting);
    waiting.forEach(node -> waitingSince.putIfAbsent(node, Instant.now()));
    if (!waiting.isEmpty()
        && waitingSince.values().stream().allMatch(ForcedRecovery::hasHadAFairTry)
        && mayGiveUp()) {
      waiting.forEach(node -> ask(node, List.of("DISTRUST"), List.of()));
    }
    return waiting.isEmpty();
  }

  private static boolean hasHadAFairTry(Instant since) {
    return since != null && Instant.now().isAfter(since.plus(FAIR_TRY));
  }

  private Stream<ReplicaLog> directoryLogs() {
    return states.values().stream()
        .flatMap(state -> state.replicas().stream())
        .filter(log -> log.group() == ReplicaGroup.DIRECTORY);
  }

  /**
   * If not, the cluster is healthy and stays as it is. A release without generations may have
   * forced the directory.
   */
  private boolean mayHaveLostAnything() {
    return !lost.isEmpty()
        || lostSplitFound
        || !leaderlessSince.isEmpty()
        || generation.hasBeenRecovered()
        || directoryLogs()
            .flatMap(log -> log.history().origins().stream())
            .anyMatch(RecoveryPoint::forced);
  }

  private void requireOneHistory(SurvivingReplicas replicas) {
    Instant since = leaderlessSince.get(replicas.group().group());
    List<List<Integer>> rivals = replicas.rivals();
    if (!rivals.isEmpty() && hasHadAFairTry(since)) {
      throw new Exit(
          Exit.FAILED,
          ("the replicas of group %s on nodes %s and %s have different histories, as after a"
                  + " restore. Move the folders of the history that you give up away, start their"
                  + " nodes on empty ones, and run recover again.")
              .formatted(
                  ReplicaGroup.nameOf(replicas.group().group()),
                  rivals.getFirst(),
                  rivals.getLast()));
    }
  }

  /** No node has a copy of its own, so it is read from the directory's best replica. */
  private void restoreTopology() throws InterruptedException {
    List<Integer> nodes = List.copyOf(states.keySet());
    SurvivingReplicas directory = survivorsOf(new GroupHosts(ReplicaGroup.DIRECTORY, nodes, null));
    if (!directory.nodes().equals(nodes)) {
      nodes.forEach(node -> ask(node, List.of("OPEN"), List.of()));
    } else if (mayGiveUp()) {
      int from =
          directory
              .best()
              .orElseThrow(
                  () ->
                      new Exit(
                          Exit.FAILED,
                          "the directory's replicas on nodes "
                              + directory.rivals()
                              + " have different histories. Move the folders of one away."))
              .node();
      listener.restoringTopology(from);
      ask(from, List.of("CHART"), List.of());
    }
  }

  /** The topology may name nodes that the survey did not know of, or took for removed. */
  private void requireAccountedFor(RecoveryState newest) {
    for (GroupHosts group : newest.groups()) {
      for (int node : group.hosts()) {
        if (!states.containsKey(node) && !lost.contains(node) && !newest.removed().contains(node)) {
          throw new Exit(
              Exit.INCONCLUSIVE, "the topology has node " + node + " too. Run recover again.");
        }
      }
    }
  }

  /** Once a node is removed, nothing that it says counts. */
  private void requireUnheard(RecoveryState state) {
    for (int node : lost) {
      if (!pastReturn && state.heard().contains(node) && !state.removed().contains(node)) {
        throw new Exit(
            Exit.FAILED,
            "node " + node + " has begun to speak again, so it is not lost. See status.");
      }
    }
  }

  /** Returns whether the directory has taken the declaration. */
  private boolean declare(String verb, List<?> subjects) throws InterruptedException {
    List<?> words = Stream.concat(Stream.of(verb), subjects.stream()).toList();
    ChangeReport changeReport =
        declarations
            .computeIfAbsent(words, _ -> new ChangeSubmission(words, survivors.secret()))
            .put(cluster, ONE_TRY);
    if (changeReport.result() == ChangeReport.State.PENDING) {
      return false;
    }
    ChangeSubmission.requireDone(changeReport);
    declarations.remove(words);
    return true;
  }

  /** An interrupted run may have restarted it without a node that has since come back. */
  private static boolean lacksAMember(SurvivingReplicas directory) {
    return directory.logs().stream()
        .anyMatch(log -> log.leading() && !log.voters().containsAll(directory.nodes()));
  }

  private List<SurvivingReplicas> survivorsIn(RecoveryState newest) {
    return SurvivingReplicas.withTheMissed(
        newest.groups().stream()
            .map(this::survivorsOf)
            .filter(it -> !it.isLeftToItsParent(newest.splits(), newest.removed()))
            .toList(),
        newest.parents());
  }

  private SurvivingReplicas survivorsOf(GroupHosts group) {
    return new SurvivingReplicas(
        group,
        group.hosts().stream()
            .filter(states::containsKey)
            .flatMap(node -> states.get(node).replicas().stream())
            .filter(log -> log.group() == group.group())
            .toList());
  }

  private void trackElections(List<SurvivingReplicas> leaderless) {
    List<Integer> stuck =
        leaderless.stream()
            .filter(group -> !group.mayRecoverByItself())
            .map(group -> group.group().group())
            .toList();
    leaderlessSince.keySet().retainAll(stuck);
    stuck.forEach(group -> leaderlessSince.putIfAbsent(group, Instant.now()));
  }

  /** The directory gives a shard with no survivor new nodes, but cannot do that for itself. */
  private void recoverDirectory(SurvivingReplicas directory, RecoveryState newest)
      throws InterruptedException {
    if (!lost.containsAll(directory.group().hosts())) {
      if (isDue(directory) && mayGiveUp()) {
        force(directory);
        lossDeclared = false;
        declarations.clear();
      }
    } else if (states.values().stream().allMatch(state -> state.epoch() == newest.epoch())) {
      List<Integer> members =
          newest.holders().stream()
              .filter(states::containsKey)
              .limit(cluster.config().wantedReplicas())
              .toList();
      if (members.isEmpty()) {
        throw new Exit(Exit.FAILED, "no surviving node may hold the directory.");
      }
      if (mayGiveUp()) {
        ask(members.getFirst(), List.of("DIRECTORY", newest.epoch()), members);
      }
    }
  }

  /**
   * Returns whether a shard may be forced. It may have forgotten that it gave slots to a child, and
   * would then serve them beside that child. So the child goes first, and if it has the slots,
   * every node's topology must say so before the parent leads again.
   */
  private boolean settleSplitOf(SurvivingReplicas shard, RecoveryState newest) {
    List<Integer> groups = survivorsIn(newest).stream().map(it -> it.group().group()).toList();
    List<OpenSplit> views =
        states.values().stream()
            .flatMap(state -> state.splits().stream())
            .filter(split -> split.parent() == shard.group().group())
            .filter(split -> groups.contains(split.child()))
            .toList();
    if (views.isEmpty()) {
      return true;
    }
    Optional<OpenSplit> done = views.stream().filter(OpenSplit::childServes).findFirst();
    if (done.isPresent()) {
      for (int node : survivorsOf(newest.groups().getFirst()).nodes()) {
        ask(node, List.of("SPLIT", done.get().parent(), done.get().epoch()), List.of());
      }
      return false;
    }
    return views.stream().anyMatch(it -> it.childWaits() || it.otherSlots() != null);
  }

  /** A shard resolves its attempts as soon as it leads, so all that may be lost is listed first. */
  private void recoverShards(List<SurvivingReplicas> leaderless, RecoveryState newest)
      throws InterruptedException {
    List<SurvivingReplicas> intact =
        leaderless.stream()
            .filter(shard -> shard.loss() == Loss.NONE_EXPECTED && shard.awaited().isEmpty())
            .toList();
    // A shard that waits for one of these may go on by itself once that one has been forced.
    List<Integer> first =
        leaderless.stream()
            .filter(it -> it.awaited().isEmpty())
            .map(it -> it.group().group())
            .toList();
    leaderless.stream()
        .filter(shard -> shard.awaited().stream().anyMatch(first::contains))
        .forEach(shard -> leaderlessSince.remove(shard.group().group()));
    if (leaderless.stream().anyMatch(this::isDue) && !mayGiveUp()) {
      return;
    }
    if (!intact.isEmpty()) {
      intact.stream().filter(this::isDue).forEach(this::force);
    } else if (leaderless.stream().noneMatch(SurvivingReplicas::mayRecoverByItself)) {
      List<SurvivingReplicas> due = leaderless.stream().filter(this::isDue).toList();
      List<SurvivingReplicas> all = survivorsIn(newest);
      if (!due.isEmpty() && !haveNotedTheirLoss(all)) {
        return;
      } else if (due.isEmpty() || losses.areListed(all)) {
        if (sendUncertainIds(all)) {
          due.forEach(this::force);
        }
      } else {
        // This may take long, so the shards are looked at again before any is forced.
        losses.list(all, unlisted -> uncertainIds.addAndSend(unlisted, all));
        losses.ids().forEach(uncertainIds::add);
        fences.add(losses.fence());
      }
    }
  }

  /**
   * A shard that has lost writes and still serves is not forced, but must end its old watches. It
   * may have been split since, so all shards do.
   */
  private boolean haveNotedTheirLoss(List<SurvivingReplicas> all) {
    boolean anyServes = all.stream().anyMatch(it -> it.missed() && it.isServing());
    return all.stream()
        .filter(it -> anyServes && it.group().group() != ReplicaGroup.DIRECTORY)
        .flatMap(shard -> shard.logs().stream().filter(ReplicaLog::leading))
        .map(log -> call(log.node(), List.of("LOSS", log.group(), name), ShardRow.LastLoss.class))
        .filter(noted -> noted.name() != name)
        .toList()
        .isEmpty();
  }

  private boolean retract(int node, int shard, AttemptId attemptId) {
    List<?> step =
        List.of("RETRACT", shard, attemptId.stamp(), attemptId.origin(), attemptId.number());
    return call(node, step, AttemptEvidence.Retraction.class).done();
  }

  private boolean isDue(SurvivingReplicas replicas) {
    Instant since = leaderlessSince.get(replicas.group().group());
    return hasHadAFairTry(since) && areAllSeen(replicas) && replicas.best().isPresent();
  }

  private boolean areAllSeen(SurvivingReplicas replicas) {
    return replicas.group().hosts().stream()
        .allMatch(node -> !states.containsKey(node) || replicas.nodes().contains(node));
  }

  private void force(SurvivingReplicas replicas) {
    int group = replicas.group().group();
    ReplicaLog best = replicas.best().orElseThrow();
    listener.forcing(new Forced(group, best.node(), replicas.nodes(), replicas.loss()));
    String step = replicas.needsSalvage() ? "RESTART-SALVAGED" : "RESTART";
    ask(
        best.node(),
        List.of(step, group, best.term(), best.stored(), highestFor(replicas)),
        replicas.nodes());
    leaderlessSince.remove(group);
  }

  /** The clock keeps positions that the lost replicas may have reached from being used again. */
  private long highestFor(SurvivingReplicas replicas) {
    return Math.max(replicas.highestNumber(), lookedAtMillis << CLOCK_SHIFT);
  }

  private RecoveryState ask(int node, List<?> step, List<Integer> nodes) {
    return call(node, Stream.concat(step.stream(), nodes.stream()).toList(), RecoveryState.class);
  }

  private <T> T call(int node, List<?> step, Class<T> answer) {
    return survivors.call(
        node, Stream.concat(Stream.of("RECOVER"), step.stream()).toList(), answer);
  }
}
