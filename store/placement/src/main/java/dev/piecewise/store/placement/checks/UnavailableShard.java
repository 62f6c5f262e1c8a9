package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.shard.Resharding;
import java.util.List;

/**
 * A shard that has no quorum although most of its nodes run, as when one replica is dead and
 * another has restarted. It answers no order, whereas the shard model answers every one in the end.
 */
final class UnavailableShard implements SharedModel<Resharding.Order> {
  static Piece on(List<Integer> nodes, int shard) {
    return Piece.model("unavailable shard")
        .share(
            UnavailableShard::new, nodes.stream().map(node -> Resharding.at(node, shard)).toList());
  }

  @Override
  public void receive(Resharding.Order order, Context context) {}

  @Override
  public void crashed(int node, Crash crash) {}

  @Override
  public void offer(Actions actions) {}
}
