package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.DirectoryRows;
import dev.piecewise.store.placement.checks.PlacementScenario;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The whole store, after a shard and the directory have both moved to three other nodes. The three
 * former nodes then come back on older disks, on which they still are the members of both groups.
 * One of the new nodes may lose its disk too.
 */
final class FormerReplicaChecks {
  private static final List<Integer> FORMER = List.of(0, 1, 2);
  private static final List<Integer> CURRENT = List.of(3, 4, 5);
  private static final List<Integer> GROUPS = List.of(0, ReplicaGroup.DIRECTORY);
  private static final PlacementScenario SITES = PlacementScenario.of(6, FORMER, List.of(FORMER));
  private static final PlacementScenario GROWING =
      new PlacementScenario(
          PlacementScenario.of(2, List.of(1), List.of(List.of(0))).founding(), 2, 0);
  private static final Bounds BOUNDS = Bounds.standard().duplicates(20).inFlight(120);

  private FormerReplicaChecks() {}

  static List<Check> all() {
    return List.of(
        afterAMove(SITES),
        duringAMoveBack(SITES),
        duringGrowth(GROWING),
        afterGrowth("store.former-sole-member", FORMER, "three"),
        afterGrowth("store.former-sole-member.pair", List.of(0, 1), "two"));
  }

  /** The store, where a disk goes back by so little that the witnesses take it for current. */
  private static Piece unnoticed(PlacementScenario sites) {
    return ReshardingChecks.store(sites.witnessedBy(Witnesses.BLIND), PlacementScenario.CALM);
  }

  /** One old disk is enough if it names its own node as the only member. */
  private static Check afterGrowth(String name, List<Integer> members, String count) {
    int size = members.size();
    String grown = "both groups have " + count + " members";
    var placementScenario =
        new PlacementScenario(
            PlacementScenario.of(size, List.of(0), List.of(List.of(0))).founding(), size, 0);
    Predicate<View> hasGrown = view -> hasSettled(members, members.subList(1, size), view);
    return Check.named(name)
        .of(unnoticed(placementScenario))
        .within(
            PlacementPieces.anyOperator(placementScenario.nodes(), List.of(), 0)
                .watchedBy("restored nodes", RestoredNodes::new))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK).onNodes(0))
        .damageOnlyWhen(grown, hasGrown)
        .invariant(
            "a restored replica never elects itself alone",
            view -> elected(view).noneMatch(it -> it.members().everyone().size() == 1))
        .reachesMark("log below a floor")
        .search(
            Search.deep(BOUNDS.crashes(1).damagedDisks(1), 300, 300)
                .from(grown, hasGrown, Search.deep(BOUNDS, 200, 4_000), 2));
  }

  private static Check afterAMove(PlacementScenario sites) {
    List<TopologyChange> moves =
        GROUPS.stream().<TopologyChange>map(id -> new TopologyChange.Move(id, CURRENT)).toList();
    Search restoring =
        Search.deep(BOUNDS.crashes(5).damagedDisks(5), 20_000, 12)
            .from(
                "both groups have moved",
                FormerReplicaChecks::hasMoved,
                Search.deep(BOUNDS, 200, 6_000),
                2);
    return Check.named("store.former-replicas")
        .of(ReshardingChecks.store(sites, PlacementScenario.CALM))
        .within(
            PlacementPieces.anyOperator(SITES.nodes(), moves, 1)
                .watchedBy("restored nodes", RestoredNodes::new))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK).onNodes(0, 1, 2, 3))
        .damageOnlyWhen("both groups have moved", FormerReplicaChecks::hasMoved)
        .invariant(
            "a restored former replica is never elected", view -> elected(view).findAny().isEmpty())
        .reachesMark("replica erased")
        .search(
            Search.deep(BOUNDS.crashes(1).damagedDisks(1), 200, 600)
                .from(
                    "all three former nodes are back on old disks",
                    FormerReplicaChecks::areRestored,
                    restoring,
                    4));
  }

  /**
   * The topology lists the former nodes again, so only its epoch tells their logs from new ones.
   */
  private static Check duringAMoveBack(PlacementScenario sites) {
    List<TopologyChange> moves =
        List.of(
            new TopologyChange.Move(ReplicaGroup.DIRECTORY, CURRENT),
            new TopologyChange.Move(0, CURRENT),
            new TopologyChange.Move(0, FORMER));
    String begun = "the shard has begun to move back";
    Search restoring =
        Search.deep(BOUNDS.crashes(5).damagedDisks(5), 20_000, 12)
            .from(begun, FormerReplicaChecks::isMovingBack, Search.deep(BOUNDS, 200, 6_000), 2);
    return Check.named("store.former-replicas.moved-back")
        .of(unnoticed(sites))
        .within(
            PlacementPieces.anyOperator(SITES.nodes(), moves, 1)
                .watchedBy("restored nodes", RestoredNodes::new))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK).onNodes(0, 1, 2))
        .damageOnlyWhen(begun, FormerReplicaChecks::isMovingBack)
        .invariant(
            "no log from before a move is elected after it",
            view -> elected(view).noneMatch(it -> it.members().epoch() == 0))
        .reachesMark("log below a floor")
        .search(
            Search.deep(BOUNDS, 100, 600)
                .from(
                    "all three former nodes are back on old disks",
                    view -> isMovingBack(view) && areOnFoundingDisks(view),
                    restoring,
                    4));
  }

  /** The topology has the former nodes as joiners, and no log has them as members yet. */
  private static boolean isMovingBack(View view) {
    Topology latest = view.only(TopologyAgreementMonitor.class).latest();
    return view.only(AnyOperator.class).outcomes().size() == GROUPS.size()
        && latest.group(0).orElseThrow().hosts().size() == SITES.nodes().size()
        && CURRENT.stream().allMatch(node -> stored(node, view).equals(latest))
        && StoreScenario.started(view, ReplicaGroup.nameOf(0), CURRENT).stream()
            .allMatch(it -> it.status().members().everyone().equals(CURRENT));
  }

  /** The shard's log has grown, and the topology may not say so yet. */
  private static Check duringGrowth(PlacementScenario placementScenario) {
    String grown = "the shard's log has two members, and the topology one";
    Predicate<View> hasGrown =
        view ->
            StoreScenario.started(view, ReplicaGroup.nameOf(0), List.of(1)).stream()
                    .anyMatch(
                        it ->
                            it.status().members().everyone().size() == 2
                                && !it.status().members().isChanging())
                && view.only(TopologyAgreementMonitor.class)
                    .latest()
                    .group(0)
                    .orElseThrow()
                    .task()
                    .isPresent();
    return Check.named("store.former-sole-member.mid-move")
        .of(unnoticed(placementScenario))
        .within(
            PlacementPieces.anyOperator(placementScenario.nodes(), List.of(), 0)
                .watchedBy("restored nodes", RestoredNodes::new))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK).onNodes(0))
        .damageOnlyWhen(grown, hasGrown)
        .invariant(
            "a restored replica never elects itself alone",
            view -> elected(view).noneMatch(it -> it.members().everyone().size() == 1))
        .reachesMark("restarted members wait for their guests")
        .search(
            Search.deep(BOUNDS.crashes(1).damagedDisks(1), 300, 300)
                .from(grown, hasGrown, Search.deep(BOUNDS, 200, 4_000), 2));
  }

  private static final class RestoredNodes implements Monitor {
    private final TreeSet<Integer> nodes = new TreeSet<>();

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Crashed(int node, Crash crash)
          && crash == Crash.OLDER_DISK
          && FORMER.contains(node)) {
        nodes.add(node);
      }
    }
  }

  /** The moves are over once the two disks that are never damaged hold the final topology. */
  private static boolean hasMoved(View view) {
    return view.only(AnyOperator.class).outcomes().size() == GROUPS.size()
        && hasSettled(CURRENT, List.of(4, 5), view);
  }

  private static boolean hasSettled(List<Integer> members, List<Integer> informed, View view) {
    Topology latest = view.only(TopologyAgreementMonitor.class).latest();
    return !latest.equals(Topology.NONE)
        && latest.groups().stream()
            .allMatch(
                replicaGroup ->
                    replicaGroup.task().isEmpty() && replicaGroup.members().containsAll(members))
        && informed.stream().allMatch(node -> stored(node, view).equals(latest));
  }

  private static boolean areRestored(View view) {
    return hasMoved(view) && areOnFoundingDisks(view);
  }

  private static boolean areOnFoundingDisks(View view) {
    return FORMER.stream().allMatch(node -> stored(node, view).equals(SITES.founding()))
        && view.only(RestoredNodes.class).nodes.size() == FORMER.size();
  }

  private static Stream<ReplicaStatus> elected(View view) {
    List<Integer> restored = List.copyOf(view.only(RestoredNodes.class).nodes);
    return GROUPS.stream()
        .flatMap(id -> StoreScenario.started(view, ReplicaGroup.nameOf(id), restored).stream())
        .map(Replica::status)
        .filter(ReplicaStatus::elected);
  }

  private static Topology stored(int node, View view) {
    List<Disk.Row> rows =
        view.durableDisk(DirectoryProtocol.HOST.at(node)).entrySet().stream()
            .map(row -> new Disk.Row(row.getKey(), row.getValue()))
            .toList();
    return DirectoryRows.topologyIn(rows, Topology.NONE);
  }
}
