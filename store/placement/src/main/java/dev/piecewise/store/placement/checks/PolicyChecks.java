package dev.piecewise.store.placement.checks;

import static dev.piecewise.store.placement.checks.PlacementChecks.FAULTS;
import static dev.piecewise.store.placement.checks.PlacementChecks.LARGE;
import static dev.piecewise.store.placement.checks.PlacementChecks.STORM;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.placement.PlacementSettings.Patience;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Placement could keep all its safety promises by refusing everything and moving nothing. These
 * hold it to what an operator expects as well: sound requests succeed, and the topology ends up
 * right.
 */
final class PolicyChecks {
  /** No run is long enough for it to take a node for down. */
  static final Patience TRUSTING = new Patience(1_000_000, 1_000_000, Optional.of(2));

  /**
   * It stays on these nodes. The table's model knows no members, and would let one that has left
   * lead for ever; a host finds such a leader only by being taken for down.
   */
  static final List<Integer> DIRECTORY = List.of(0, 1);

  private static final PlacementScenario UNEVEN =
      PlacementScenario.of(4, DIRECTORY, List.of(List.of(2, 3), List.of(2, 3), List.of(2, 0)))
          .growingTo(2);

  /** Too few nodes for whole groups, until one more joins that holds shards. */
  private static final PlacementScenario SHORT =
      PlacementScenario.of(2, DIRECTORY, List.of(List.of(0, 1), List.of(1, 0))).growingTo(3);

  /** As many as the shards' models have children for. */
  private static final int SPLITS = 3;

  private PolicyChecks() {}

  static List<Check> all() {
    return List.of(
        anything("in-turn", UNEVEN, 1)
            .finishes("a shard is pinned as it was last told", TopologyGoals::keepsPins)
            .reachesMark("balancing move begun", "drain move begun"),
        anything("at-once", UNEVEN, 3).reachesMark("request held up", "drain move begun"),
        anything("short-of-nodes", SHORT, 2),
        prompt(),
        repairs(LARGE).reachesMark("newcomers caught up"),
        repairsPastStuckOnes(),
        AutoSplitterCheck.check());
  }

  private static Check anything(String name, PlacementScenario placementScenario, int window) {
    return Check.named("placement.anything." + name)
        .of(
            PlacementScenario.showingOnly(
                Placement.DESK, placementScenario.withModels(TRUSTING, SPLITS, DIRECTORY)))
        .refines(
            PlacementPieces.modelWithoutExcuses(
                placementScenario.founding(), placementScenario.replicas()))
        .within(
            PlacementPieces.choosingOperator(
                founders(placementScenario), menus(placementScenario), window))
        .faults(FAULTS)
        .patience(30_000)
        .finishes(
            "every change ends, drained nodes are empty, and the rest are even",
            view -> placementScenario.isSettled(view) && TopologyGoals.isTidy(view))
        .reachesMark("shard split", "shard moved")
        .search(Search.deep(STORM.crashes(2), 40, 1_200));
  }

  /** Hosts' ticks and operators' resends are for faults. */
  private static Check prompt() {
    return Check.named("placement.prompt")
        .of(UNEVEN.withModels(TRUSTING, SPLITS, DIRECTORY))
        .within(PlacementPieces.choosingOperator(founders(UNEVEN), menus(UNEVEN), 1))
        .faults(Faults.reordering())
        .promptly(5_000, PolicyChecks::isReady)
        .finishes("every change ends", view -> view.only(AnyOperator.class).unanswered() == 0)
        .reachesMark("shard split", "shard moved")
        .search(Search.deep(Bounds.standard().timers(0).mishaps(0), 100, 800))
        .onRequest();
  }

  private static boolean isReady(View view) {
    return view.inFlight() == 0
        && view.all(PlacementDirectory.class).stream().anyMatch(PlacementDirectory::isServing)
        && UNEVEN.isSettled(view);
  }

  private static Check repairs(PlacementScenario sites) {
    return Check.named("placement.repairs")
        .of(sites.onModels(PlacementScenario.RESTLESS, SPLITS))
        .within(
            PlacementPieces.choosingOperator(
                List.of(0),
                List.of(
                    List.of(new TopologyChange.Split(1, Optional.empty())),
                    List.of(
                        new TopologyChange.Move(0, List.of(4, 3, 0)),
                        new TopologyChange.Move(ReplicaGroup.DIRECTORY, List.of(4, 3, 0)))),
                2))
        .faults(Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(1, 2, 3, 4))
        .patience(30_000)
        .finishes("every change ends, and a node that is gone is replaced", sites::isSettled)
        .reaches("a node is gone", view -> view.crashes() == 1)
        .reachesMark("repair begun")
        .search(Search.deep(STORM.crashes(1), 40, 500));
  }

  /**
   * The repairs of shards 0 and 1 never end. They are as many as the planner runs at once, and as
   * many as may arrive at node 0, which is the only spare.
   */
  private static Check repairsPastStuckOnes() {
    List<Integer> directory = List.of(0, 1, 2);
    PlacementScenario placementScenario =
        PlacementScenario.of(4, directory, Collections.nCopies(3, List.of(3, 1, 2)));
    var patience = new Patience(2, 3, Optional.empty());
    return Check.named("placement.repairs.past-stuck-ones")
        .of(placementScenario.withModels(patience, 0, directory, Set.of(0, 1)))
        .within(PlacementPieces.anyOperator(List.of(0), List.of(), 0))
        .faults(Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(3))
        .patience(3_000)
        .finishes(
            "a shard with a quorum is repaired, however many others have none",
            view -> view.crashes() == 0 || hasLeft(3, 2, view))
        .reaches("it is repaired", view -> view.crashes() == 1 && hasLeft(3, 2, view))
        .search(Search.deep(STORM.crashes(1), 40, 1_200));
  }

  private static boolean hasLeft(int node, int shard, View view) {
    Topology topology = view.only(TopologyAgreementMonitor.class).latest();
    return topology
        .group(shard)
        .filter(replicaGroup -> !replicaGroup.hosts().contains(node))
        .isPresent();
  }

  private static List<Integer> founders(PlacementScenario placementScenario) {
    return placementScenario.founding().members().stream().map(ClusterMember::id).toList();
  }

  /** Every kind of change, about every shard and node, and some that do not exist. */
  private static List<List<TopologyChange>> menus(PlacementScenario placementScenario) {
    int founders = founders(placementScenario).size();
    var splits = new ArrayList<TopologyChange>();
    var moves = new ArrayList<TopologyChange>();
    var roles = new ArrayList<TopologyChange>();
    for (int shard = ReplicaGroup.DIRECTORY; shard <= 3; shard++) {
      splits.add(new TopologyChange.Split(shard, Optional.empty()));
      splits.add(new TopologyChange.Split(shard, Optional.of(4096)));
      for (int node = 0; shard >= 0 && node <= founders; node++) {
        moves.add(new TopologyChange.Move(shard, List.of(node, (node + 3) % founders)));
      }
      moves.add(new TopologyChange.Move(shard, IntStream.rangeClosed(0, shard).boxed().toList()));
      roles.add(new TopologyChange.Unpin(shard));
    }
    for (int node = DIRECTORY.size(); node <= founders; node++) {
      roles.add(new TopologyChange.Drain(node));
      roles.add(new TopologyChange.Undrain(node));
      roles.add(new TopologyChange.Join(PlacementScenario.addressesOf(founders), true));
    }
    roles.add(new TopologyChange.Join(PlacementScenario.addressesOf(founders), false));
    return List.of(roles, roles, moves, roles, splits, moves, roles, splits, roles, moves, splits);
  }
}
