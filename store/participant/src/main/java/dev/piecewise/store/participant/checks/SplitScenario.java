package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.model.AnyDirectory;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.model.TableModel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What a director will order in the first shard's lineage, and the children that that needs. */
record SplitScenario(
    List<ShardMap.Owner> children, List<AnyDirectory.Change> changes, AnyDirectory.Habits habits) {
  static final SplitScenario NONE =
      new SplitScenario(List.of(), List.of(), new AnyDirectory.Habits(0, false, false));

  private static final int FIRST_CHILD = 5;
  private static final int FIRST_CHILD_NODE = 50;

  /** A cut above the last splits the last child, and any other splits the founder again. */
  static SplitScenario of(
      ShardMap.Owner founder, AnyDirectory.Habits habits, int replicas, int... cuts) {
    var children = new ArrayList<ShardMap.Owner>();
    var changes = new ArrayList<AnyDirectory.Change>();
    for (int split = 0; split < cuts.length; split++) {
      ShardMap.Owner parent =
          split > 0 && cuts[split] > cuts[split - 1] ? children.getLast() : founder;
      int first = FIRST_CHILD_NODE + split * replicas;
      List<Integer> nodes = IntStream.range(first, first + replicas).boxed().toList();
      children.add(new ShardMap.Owner(FIRST_CHILD + split, nodes, ShardMap.FOUNDING));
      changes.add(new AnyDirectory.Split(parent, cuts[split], children.getLast()));
    }
    return new SplitScenario(children, changes, habits);
  }

  /** The same, with a move before the splits that a move after them undoes. */
  SplitScenario moving(ShardMap.Owner founder) {
    var all = new ArrayList<>(changes);
    all.addFirst(new AnyDirectory.Move(founder, founder.nodes().reversed()));
    all.addLast(new AnyDirectory.Move(founder, founder.nodes()));
    return new SplitScenario(children, all, habits);
  }

  /** Once the last move is reported, the replicas that it left may be erased. */
  boolean noMoveIsUndone(View view) {
    return !(changes.getLast() instanceof AnyDirectory.Move last)
        || !view.only(AnyDirectory.class).answeredWith(Resharding.Moved.class).contains(last)
        || view.all(TableModel.class).stream()
            .flatMap(table -> table.wantedMembers().stream())
            .allMatch(last.members()::equals);
  }
}
