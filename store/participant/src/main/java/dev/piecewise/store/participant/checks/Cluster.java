package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.model.AnyCoordinator;
import dev.piecewise.store.contracts.shard.model.Errand;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.shard.model.Shards;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.Contents;
import dev.piecewise.store.contracts.table.model.Tables;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The shards of a check. Each replica has a node to itself, and so have the coordinators. */
record Cluster(ShardMap map, Settings settings, ShardModel.Aging aging) {
  private static final int COORDINATORS_NODE = 99;

  /** As many shards as there are numbers, each with that many replicas. */
  static Cluster of(Settings settings, int... replicas) {
    var nodes = new ArrayList<List<Integer>>();
    for (int count : replicas) {
      int first = 10 * nodes.size();
      nodes.add(IntStream.range(first, first + count).boxed().toList());
    }
    return new Cluster(ShardMap.even(nodes), settings, ShardModel.Aging.NONE);
  }

  /** The same while time passes, up to a generation. */
  Cluster agingUpTo(int generation) {
    return new Cluster(map, Participants.aging(settings), new ShardModel.Aging(1, generation));
  }

  /** The first shard is real, and must refine the model that stands in for the others. */
  Check refinement(String name, List<Errand> errands, AnyCoordinator.Habits habits) {
    return refinement(
        name, coordinators(errands, habits), fellow -> model(fellow, ShardModel.Aging.NONE));
  }

  /**
   * The same beside real shards, which have far fewer states than a model that may ask any time.
   */
  Check refinementBesideReal(String name, List<Errand> errands, AnyCoordinator.Habits habits) {
    return refinement(name, coordinators(errands, habits), this::real);
  }

  /** Every shard is real. Progress is checked this way, since it cannot be assumed in a circle. */
  Check allReal(String name, List<Errand> errands, AnyCoordinator.Habits habits) {
    Piece shards = map.owners().stream().map(this::real).reduce(Piece::and).orElseThrow();
    return Check.named(name)
        .of(Shards.promising(shards, Workloads.OPENING))
        .within(coordinators(errands, habits))
        .invariant("nobody waits for nothing", Books::nobodyWaitsForNothing)
        .faults(faults(map.owners().stream().flatMap(it -> it.nodes().stream()).toList()));
  }

  private Check refinement(
      String name, Piece coordinators, Function<ShardMap.Owner, Piece> fellow) {
    ShardMap.Owner first = map.owners().getFirst();
    return Check.named(name)
        .of(real(first))
        .refines(model(first, aging))
        .within(map.owners().stream().skip(1).map(fellow).reduce(coordinators, Piece::and))
        .invariant("nobody waits for nothing", Books::nobodyWaitsForNothing)
        .faults(faults(first.nodes()));
  }

  private Piece model(ShardMap.Owner owner, ShardModel.Aging time) {
    return Shards.model(map, owner.shard(), Workloads.OPENING, time);
  }

  private Piece real(ShardMap.Owner owner) {
    var cells = new TreeMap<>(Workloads.OPENING);
    cells.keySet().removeIf(key -> !map.ownerOf(Slots.of(key)).equals(owner));
    return Participants.real(map, owner.shard(), settings)
        .and(Tables.model(owner.name(), owner.nodes(), Contents.of(Participant.rowsOf(cells))))
        .hide(Table.REPLICA, Table.CLIENT);
  }

  private Piece coordinators(List<Errand> errands, AnyCoordinator.Habits habits) {
    return Shards.anyCoordinator(COORDINATORS_NODE, map, errands, habits);
  }

  private static Faults faults(List<Integer> nodes) {
    return Faults.lossy()
        .crashing(Crash.INTACT_DISK, Crash.EMPTY_DISK, Crash.OLDER_DISK)
        .onNodes(nodes.toArray(Integer[]::new));
  }
}
