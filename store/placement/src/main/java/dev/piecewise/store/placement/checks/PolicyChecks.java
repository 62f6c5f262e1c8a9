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
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.Placements;
import dev.piecewise.store.contracts.placement.model.TrueCharts;
import dev.piecewise.store.placement.Directory;
import dev.piecewise.store.placement.PlacementSettings.Patience;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Placement could keep all its safety promises by refusing everything and moving nothing. These
 * hold it to what an operator expects as well: sound requests succeed, and the chart ends up right.
 */
final class PolicyChecks {
  /** No run is long enough for it to take a node for down. */
  static final Patience TRUSTING = new Patience(1_000_000, 1_000_000, Optional.of(2));

  /**
   * It stays on these nodes. The table's model knows no members, and would let one that has left
   * lead for ever; a host finds such a leader only by being taken for down.
   */
  static final List<Integer> DIRECTORY = List.of(0, 1);

  private static final Sites UNEVEN =
      Sites.of(4, DIRECTORY, List.of(List.of(2, 3), List.of(2, 3), List.of(2, 0))).growingTo(2);

  /** Too few nodes for whole groups, until one more joins that holds shards. */
  private static final Sites SHORT =
      Sites.of(2, DIRECTORY, List.of(List.of(0, 1), List.of(1, 0))).growingTo(3);

  /** As many as the shards' models have children for. */
  private static final int SPLITS = 3;

  private PolicyChecks() {}

  static List<Check> all() {
    return List.of(
        anything("in-turn", UNEVEN, 1)
            .finishes("a shard is pinned as it was last told", Layouts::keepsPins)
            .reachesMark("balancing move begun", "drain move begun"),
        anything("at-once", UNEVEN, 3).reachesMark("request held up", "drain move begun"),
        anything("short-of-nodes", SHORT, 2),
        prompt(),
        repairs(),
        repairsPastStuckOnes(),
        SplitterCheck.check());
  }

  private static Check anything(String name, Sites sites, int window) {
    return Check.named("placement.anything." + name)
        .of(Sites.showingOnly(Placement.DESK, sites.withModels(TRUSTING, SPLITS, DIRECTORY)))
        .refines(Placements.modelWithoutExcuses(sites.founding(), sites.replicas()))
        .within(Placements.choosingOperator(founders(sites), menus(sites), window))
        .faults(FAULTS)
        .patience(30_000)
        .finishes(
            "every change ends, drained nodes are empty, and the rest are even",
            view -> sites.isSettled(view) && Layouts.isTidy(view))
        .reachesMark("shard split", "shard moved")
        .search(Search.deep(STORM.crashes(2), 40, 1_200));
  }

  /** Hosts' ticks and operators' resends are for faults. */
  private static Check prompt() {
    return Check.named("placement.prompt")
        .of(UNEVEN.withModels(TRUSTING, SPLITS, DIRECTORY))
        .within(Placements.choosingOperator(founders(UNEVEN), menus(UNEVEN), 1))
        .faults(Faults.reordering())
        .promptly(5_000, PolicyChecks::isReady)
        .finishes("every change ends", view -> view.only(AnyOperator.class).unanswered() == 0)
        .reachesMark("shard split", "shard moved")
        .search(Search.deep(Bounds.standard().timers(0).mishaps(0), 100, 800))
        .onRequest();
  }

  private static boolean isReady(View view) {
    return view.inFlight() == 0
        && view.all(Directory.class).stream().anyMatch(Directory::isServing)
        && UNEVEN.isSettled(view);
  }

  private static Check repairs() {
    return Check.named("placement.repairs")
        .of(LARGE.onModels(Sites.RESTLESS, SPLITS))
        .within(
            Placements.choosingOperator(
                List.of(0),
                List.of(
                    List.of(new Change.Split(1, Optional.empty())),
                    List.of(
                        new Change.Move(0, List.of(4, 3, 0)),
                        new Change.Move(Group.DIRECTORY, List.of(4, 3, 0)))),
                2))
        .faults(Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(1, 2, 3, 4))
        .patience(30_000)
        .finishes("every change ends, and a node that is gone is replaced", LARGE::isSettled)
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
    Sites sites = Sites.of(4, directory, Collections.nCopies(3, List.of(3, 1, 2)));
    var patience = new Patience(2, 3, Optional.empty());
    return Check.named("placement.repairs.past-stuck-ones")
        .of(sites.withModels(patience, 0, directory, Set.of(0, 1)))
        .within(Placements.anyOperator(List.of(0), List.of(), 0))
        .faults(Faults.lossy().crashing(Crash.FOR_GOOD).onNodes(3))
        .patience(3_000)
        .finishes(
            "a shard with a quorum is repaired, however many others have none",
            view -> view.crashes() == 0 || hasLeft(3, 2, view))
        .reaches("it is repaired", view -> view.crashes() == 1 && hasLeft(3, 2, view))
        .search(Search.deep(STORM.crashes(1), 40, 600));
  }

  private static boolean hasLeft(int node, int shard, View view) {
    Chart chart = view.only(TrueCharts.class).latest();
    return chart.group(shard).filter(group -> !group.hosts().contains(node)).isPresent();
  }

  private static List<Integer> founders(Sites sites) {
    return sites.founding().members().stream().map(Member::id).toList();
  }

  /** Every kind of change, about every shard and node, and some that do not exist. */
  private static List<List<Change>> menus(Sites sites) {
    int founders = founders(sites).size();
    var splits = new ArrayList<Change>();
    var moves = new ArrayList<Change>();
    var roles = new ArrayList<Change>();
    for (int shard = Group.DIRECTORY; shard <= 3; shard++) {
      splits.add(new Change.Split(shard, Optional.empty()));
      splits.add(new Change.Split(shard, Optional.of(4096)));
      for (int node = 0; shard >= 0 && node <= founders; node++) {
        moves.add(new Change.Move(shard, List.of(node, (node + 3) % founders)));
      }
      moves.add(new Change.Move(shard, IntStream.rangeClosed(0, shard).boxed().toList()));
      roles.add(new Change.Unpin(shard));
    }
    for (int node = DIRECTORY.size(); node <= founders; node++) {
      roles.add(new Change.Drain(node));
      roles.add(new Change.Undrain(node));
      roles.add(new Change.Join(Sites.addressesOf(founders), true));
    }
    roles.add(new Change.Join(Sites.addressesOf(founders), false));
    return List.of(roles, roles, moves, roles, splits, moves, roles, splits, roles, moves, splits);
  }
}
