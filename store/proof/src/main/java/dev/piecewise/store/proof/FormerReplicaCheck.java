package dev.piecewise.store.proof;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Event;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.Placements;
import dev.piecewise.store.contracts.placement.model.TrueCharts;
import dev.piecewise.store.placement.Post;
import dev.piecewise.store.placement.Rows;
import dev.piecewise.store.placement.checks.Sites;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The whole store, after a shard and the directory have both moved to three other nodes. The three
 * former nodes then come back on older disks, on which they still are the members of both groups.
 * One of the new nodes may lose its disk too.
 */
final class FormerReplicaCheck {
  private static final List<Integer> FORMER = List.of(0, 1, 2);
  private static final List<Integer> CURRENT = List.of(3, 4, 5);
  private static final List<Integer> GROUPS = List.of(0, Group.DIRECTORY);
  private static final Sites SITES = Sites.of(6, FORMER, List.of(FORMER));
  private static final Bounds BOUNDS = Bounds.standard().duplicates(20).inFlight(120);

  private FormerReplicaCheck() {}

  static Check check() {
    List<Change> moves = GROUPS.stream().<Change>map(id -> new Change.Move(id, CURRENT)).toList();
    Search restoring =
        Search.deep(BOUNDS.crashes(5).damagedDisks(5), 20_000, 12)
            .from(
                "both groups have moved",
                FormerReplicaCheck::hasMoved,
                Search.deep(BOUNDS, 200, 6_000),
                2);
    return Check.named("store.former-replicas")
        .of(Resharded.store(SITES, Sites.CALM))
        .within(
            Placements.anyOperator(SITES.nodes(), moves, 1)
                .watchedBy("restored nodes", RestoredNodes::new))
        .faults(Faults.lossy().crashing(Crash.OLDER_DISK).onNodes(0, 1, 2, 3))
        .damageOnlyWhen("both groups have moved", FormerReplicaCheck::hasMoved)
        .invariant("a restored former replica is never elected", FormerReplicaCheck::noneIsElected)
        .reachesMark("replica erased")
        .search(
            Search.deep(BOUNDS.crashes(1).damagedDisks(1), 200, 600)
                .from(
                    "all three former nodes are back on old disks",
                    FormerReplicaCheck::areRestored,
                    restoring,
                    4));
  }

  private static final class RestoredNodes implements Monitor {
    private final TreeSet<Integer> nodes = new TreeSet<>();

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Crashed(int node, _) && FORMER.contains(node)) {
        nodes.add(node);
      }
    }
  }

  /** The moves are over once the two disks that are never damaged hold the final topology. */
  private static boolean hasMoved(View view) {
    Chart latest = view.only(TrueCharts.class).latest();
    return view.only(AnyOperator.class).outcomes().size() == GROUPS.size()
        && latest.groups().stream().allMatch(group -> group.hosts().equals(CURRENT))
        && Stream.of(4, 5).allMatch(node -> stored(node, view).equals(latest));
  }

  private static boolean areRestored(View view) {
    return hasMoved(view)
        && FORMER.stream().allMatch(node -> stored(node, view).equals(SITES.founding()))
        && view.only(RestoredNodes.class).nodes.size() == FORMER.size();
  }

  private static boolean noneIsElected(View view) {
    List<Integer> restored = List.copyOf(view.only(RestoredNodes.class).nodes);
    return GROUPS.stream()
        .flatMap(id -> Cluster.started(view, Group.nameOf(id), restored).stream())
        .noneMatch(replica -> replica.status().elected());
  }

  private static Chart stored(int node, View view) {
    List<Disk.Row> rows =
        view.durableDisk(Post.HOST.at(node)).entrySet().stream()
            .map(row -> new Disk.Row(row.getKey(), row.getValue()))
            .toList();
    return Rows.chartIn(rows, Chart.NONE);
  }
}
