package dev.piecewise.store.proof;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.placement.DirectoryProtocol;
import java.util.List;

/** Tells its node's agent, at each start, that the disk has room. */
final class DiskGauge implements Machine<Boolean> {
  private static final Interface<Boolean> FACE = Interface.of("disk gauge", Boolean.class);

  static Piece on(List<Integer> nodes) {
    Piece gauges = Piece.model("disk gauges").bind(_ -> new DiskGauge(), FACE);
    for (int node : nodes) {
      gauges = gauges.start(FACE.at(node));
    }
    return gauges;
  }

  @Override
  public void start(Context context) {
    context.send(
        DirectoryProtocol.HOST.at(context.self().node()),
        new DirectoryProtocol.DiskSpace(1 << 30, 1, List.of()));
  }

  @Override
  public void receive(Boolean message, Context context) {
    throw new UnexpectedInput("a disk gauge takes nothing");
  }
}
