package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.checks.RaftPieces;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The whole store, in which a member dies for good and loses its vote while its shard is repaired
 * or split. The other members then restart, and must go on without it.
 */
final class ElectorChecks {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final List<Integer> SURVIVORS = List.of(0, 1);
  private static final int VICTIM = 2;
  private static final int SPARE = 3;
  private static final int SHARD = 0;
  private static final int CHILD = 1;
  private static final Bounds BOUNDS = Bounds.standard().inFlight(120);
  private static final Search ONWARDS = Search.deep(BOUNDS, 2_000, 6_000);
  private static final Search DEATH = Search.deep(BOUNDS.crashes(1), 50_000, 4);
  private static final Search RESTARTS = Search.deep(BOUNDS.crashes(2), 60, 30);

  private ElectorChecks() {}

  static List<Check> all() {
    return List.of(
        duringARepair(sites(4, List.of(SPARE))),
        withoutASpare(sites(4, List.of(0))),
        duringASplit(),
        directorysOwnMove(),
        twoDeadNewcomers("two-newcomers", SHARD),
        twoDeadNewcomers("two-newcomers.directory", ReplicaGroup.DIRECTORY),
        aimedAnew());
  }

  private static Check duringARepair(PlacementScenario sites) {
    return check("repair", sites, List.of(), List.of(SHARD), List.of(VICTIM), victimIsDropped());
  }

  /**
   * B285. The directory gives the repair another aim, since it never heard that the first was met.
   */
  private static Check aimedAnew() {
    Predicate<View> isUnrecorded = view -> groupOf(SHARD, view).members().contains(VICTIM);
    Stage aimed =
        victimIsDropped()
            .then("the spare is dead", isUnrecorded.and(view -> dead(view).contains(SPARE)), DEATH)
            .then(
                "the move is aimed anew, and the log has demoted the spare",
                isUnrecorded.and(
                    view ->
                        !groupOf(SHARD, view).destination().contains(SPARE)
                            && survivors(SHARD, view)
                                .allMatch(
                                    it ->
                                        it.members().isDemoted(SPARE) && doesWithoutTheVictim(it))),
                ONWARDS);
    return store("aimed-anew", sites(5, List.of(0)), List.of())
        .finishes(
            "the shard serves on its voters, unless one of them or a third node has died",
            view ->
                !dead(view).equals(List.of(VICTIM, SPARE))
                    || (groupOf(SHARD, view).destination().containsAll(SURVIVORS)
                        ? serves(SHARD, view)
                        : servesOnItsVoters(view))
                    || lacksAVoter(SHARD, view))
        .search(aimed.before(RESTARTS));
  }

  /** B197. Both die while they copy, and the members then restart. */
  private static Check twoDeadNewcomers(String name, int group) {
    List<Integer> newcomers = List.of(SPARE, SPARE + 1);
    Predicate<View> isCopying =
        view ->
            taskOf(group, view) instanceof ReplicaGroup.Moving && groupOf(group, view).epoch() == 1;
    Stage abandoned =
        new Stage("the move has begun", isCopying, ONWARDS)
            .then("a newcomer is dead", isCopying.and(view -> dead(view).contains(SPARE)), DEATH)
            .then("so is the other", isCopying.and(view -> dead(view).equals(newcomers)), DEATH);
    var move = new TopologyChange.Move(group, List.of(0, SPARE, SPARE + 1));
    return store(name, PlacementScenario.of(5, MEMBERS, List.of(MEMBERS)), List.of(move))
        .finishes(
            "the members serve, unless one has died too, or the newcomers had caught up",
            view ->
                !dead(view).equals(newcomers)
                    || (taskOf(group, view) instanceof ReplicaGroup.Moving it
                        && it.orders().isPresent()
                        && newcomers.stream().allMatch(groupOf(group, view)::mayHaveVoted))
                    || members(group, view).filter(ReplicaStatus::trusted).count()
                        == MEMBERS.size())
        .search(abandoned.before(RESTARTS));
  }

  private static Stage victimIsDropped() {
    return victimIsDead()
        .then(
            "the log has dropped the demoted member, and the topology has not",
            view ->
                isMoving(view)
                    && survivors(SHARD, view).allMatch(ElectorChecks::doesWithoutTheVictim)
                    && survivors(SHARD, view).anyMatch(it -> it.members().includes(SPARE)),
            ONWARDS);
  }

  private static Check withoutASpare(PlacementScenario sites) {
    Predicate<View> isCopying =
        view ->
            isMoving(view)
                && survivors(SHARD, view).allMatch(it -> it.members().everyone().equals(SURVIVORS));
    Stage abandoned =
        victimIsDead()
            .then("a repair has begun", isCopying, ONWARDS)
            .then("the spare is dead", isCopying.and(view -> dead(view).contains(SPARE)), DEATH);
    return check("no-spare", sites, List.of(), List.of(SHARD), List.of(VICTIM, SPARE), abandoned);
  }

  /** The directory dies with the victim, so the topology shows the split for good. */
  private static Check duringASplit() {
    List<Integer> sides = List.of(SHARD, CHILD);
    Stage demoted =
        new Stage(
                "the split has been ordered",
                view -> isSplitting(view) && allAreTrusted(view),
                ONWARDS)
            .then("a member is dead", view -> dead(view).contains(VICTIM), DEATH)
            .then(
                "both sides have demoted it",
                view ->
                    sides.stream()
                        .flatMap(side -> survivors(side, view))
                        .allMatch(ElectorChecks::doesWithoutTheVictim),
                ONWARDS);
    var split = new TopologyChange.Split(SHARD, Optional.of(8192));
    return check(
        "split", sites(3, List.of(VICTIM)), List.of(split), sides, List.of(VICTIM), demoted);
  }

  /** The newcomer dies before the directory's log has it, and the members then restart. */
  private static Check directorysOwnMove() {
    Predicate<View> isCopying =
        view ->
            taskOf(ReplicaGroup.DIRECTORY, view) instanceof ReplicaGroup.Moving
                && directory(view).noneMatch(it -> it.members().includes(SPARE));
    Stage abandoned =
        new Stage("the directory's move has begun", isCopying, ONWARDS)
            .then("the newcomer is dead", isCopying.and(view -> dead(view).contains(SPARE)), DEATH);
    var move = new TopologyChange.Move(ReplicaGroup.DIRECTORY, List.of(0, 1, SPARE));
    return store("directory", sites(4, MEMBERS), List.of(move))
        .finishes(
            "the directory serves, unless a voter has died",
            view ->
                !dead(view).equals(List.of(SPARE))
                    || directory(view).anyMatch(it -> it.members().includes(SPARE))
                    || directory(view).filter(ReplicaStatus::trusted).count() == MEMBERS.size())
        .search(abandoned.before(RESTARTS));
  }

  private static PlacementScenario sites(int nodes, List<Integer> directory) {
    return new PlacementScenario(
        PlacementScenario.of(nodes, directory, List.of(MEMBERS)).founding(), 1, 0);
  }

  private static Check store(String name, PlacementScenario sites, List<TopologyChange> changes) {
    return Check.named("store.electors." + name)
        .of(
            ReshardingChecks.store(
                sites, PlacementScenario.CALM, StackSettings.withLog(RaftPieces.DEMOTING)))
        .within(
            PlacementPieces.anyOperator(sites.nodes(), changes, 1)
                .watchedBy("dead nodes", DeadNodes::new))
        .faults(Faults.lossy().crashing(Crash.INTACT_DISK, Crash.FOR_GOOD))
        .patience(30_000);
  }

  private static Check check(
      String name,
      PlacementScenario sites,
      List<TopologyChange> changes,
      List<Integer> shards,
      List<Integer> bearable,
      Stage start) {
    return store(name, sites, changes)
        .finishes(
            "the survivors serve, unless a voter or yet another node has died",
            view ->
                !bearable.containsAll(dead(view))
                    || shards.stream()
                        .filter(
                            shard ->
                                shard == SHARD
                                    || isSplitting(view)
                                    || latest(view).shards().size() > 1)
                        .allMatch(shard -> serves(shard, view) || lacksAVoter(shard, view)))
        .search(start.before(RESTARTS));
  }

  /** A state on the way to the restarts, and the search that finds it. */
  private record Stage(String name, Predicate<View> goal, Search search) {
    Stage then(String nextName, Predicate<View> nextGoal, Search next) {
      return new Stage(nextName, nextGoal, before(next));
    }

    Search before(Search next) {
      return next.from(name, goal, search, 4);
    }
  }

  private static Stage victimIsDead() {
    return new Stage(
            "the shard serves", view -> serves(SHARD, view) && allAreTrusted(view), ONWARDS)
        .then("a member is dead", view -> dead(view).contains(VICTIM), DEATH);
  }

  /** And would after a crash too. */
  private static boolean doesWithoutTheVictim(ReplicaStatus replica) {
    return !replica.members().includes(VICTIM) && replica.durableIndex() == replica.lastIndex();
  }

  private static boolean serves(int shard, View view) {
    return survivors(shard, view).filter(ReplicaStatus::trusted).count() == SURVIVORS.size()
        && survivors(shard, view).anyMatch(ReplicaStatus::leading);
  }

  /** Wherever the shard has moved, it has a leader, and all that leader's voters are trusted. */
  private static boolean servesOnItsVoters(View view) {
    return replicas(SHARD, groupOf(SHARD, view).hosts(), view)
        .filter(ReplicaStatus::leading)
        .map(leader -> leader.members().everyone())
        .anyMatch(
            voters ->
                replicas(SHARD, voters, view).filter(ReplicaStatus::trusted).count()
                    == voters.size());
  }

  private static boolean lacksAVoter(int shard, View view) {
    return survivors(shard, view)
        .anyMatch(it -> dead(view).stream().anyMatch(it.members()::includes));
  }

  private static boolean allAreTrusted(View view) {
    return view.all(Replica.class).stream()
        .allMatch(
            it ->
                it.hasStarted()
                    && it.status().trusted()
                    && it.status().members().requested().isEmpty());
  }

  private static Stream<ReplicaStatus> survivors(int shard, View view) {
    return replicas(shard, SURVIVORS, view);
  }

  private static Stream<ReplicaStatus> directory(View view) {
    return members(ReplicaGroup.DIRECTORY, view);
  }

  private static Stream<ReplicaStatus> members(int group, View view) {
    return replicas(group, MEMBERS, view);
  }

  private static Stream<ReplicaStatus> replicas(int group, List<Integer> nodes, View view) {
    return StoreScenario.started(view, ReplicaGroup.nameOf(group), nodes).stream()
        .map(Replica::status);
  }

  private static boolean isSplitting(View view) {
    return taskOf(CHILD, view) instanceof ReplicaGroup.Receiving;
  }

  private static boolean isMoving(View view) {
    return taskOf(SHARD, view) instanceof ReplicaGroup.Moving;
  }

  private static ReplicaGroup.Task taskOf(int group, View view) {
    return latest(view).group(group).flatMap(ReplicaGroup::task).orElse(null);
  }

  private static ReplicaGroup groupOf(int group, View view) {
    return latest(view).group(group).orElseThrow();
  }

  private static Topology latest(View view) {
    return view.only(TopologyAgreementMonitor.class).latest();
  }

  private static List<Integer> dead(View view) {
    return List.copyOf(view.only(DeadNodes.class).nodes);
  }

  private static final class DeadNodes implements Monitor {
    private final TreeSet<Integer> nodes = new TreeSet<>();

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Crashed(int node, var crash) && crash == Crash.FOR_GOOD) {
        nodes.add(node);
      }
    }
  }
}
