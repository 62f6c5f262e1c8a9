package dev.piecewise.cli.bugs.schedule;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;

/** Stands in for the directory. It can split shard 0, so that keys b and c leave and f stays. */
final class Director implements Machine<Resharding.Report>, Spontaneous {
  private static final long EPOCH = ShardMap.FOUNDING + 1;
  private static final int SLOT_OF_B = 3300;

  static final Ref<Resharding.Report> ADDRESS = Resharding.DIRECTOR.at(9);
  static final ShardMap.Owner CHILD = new ShardMap.Owner(2, List.of(6, 7, 8), EPOCH);

  private Resharding.Report outcome;

  @Override
  public void offer(Actions actions) {
    actions.may(
        "split", step -> tell(new Resharding.Split(EPOCH, SLOT_OF_B, CHILD, ADDRESS), step));
    actions.may(
        "call the split off",
        step -> tell(new Resharding.CancelSplit(EPOCH, CHILD.shard(), ADDRESS), step));
  }

  @Override
  public void receive(Resharding.Report report, Context context) {
    Require.ofSender(outcome == null || outcome.equals(report), "a split has one outcome");
    outcome = report;
  }

  private static void tell(Resharding.Order order, Context context) {
    List.of(0, 1, 2).forEach(node -> context.send(Resharding.at(node, 0), order));
  }
}
