package dev.piecewise.store.coordinator;

import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import java.util.List;

/** A request's dealings with the {@link Gate}: what it weighs, and where it has its seats. */
final class Pass {
  private static final int OPS_IN_A_SEAT = 4;
  private static final int BYTES_IN_A_SEAT = 4 << 10;

  final Store.Request request;
  final int seats;

  /** How long it has waited to be let in. */
  int ticks;

  /** Where it still has a place. Null before it is let in, and after it has left. */
  List<Turnstile> places;

  /** Whether it should look its id up before it claims it. */
  boolean wary;

  /** Whether it is let in only to look its id up, and so needs no shard but that one. */
  boolean looking;

  /** Null until it is first let in. */
  Job job;

  Pass(Store.Request request) {
    this.request = request;
    long bytes = 0;
    for (Op op : ops()) {
      bytes += op.bytes();
    }
    seats = 1 + ops().size() / OPS_IN_A_SEAT + (int) (bytes / BYTES_IN_A_SEAT);
  }

  boolean isRead() {
    return request.command() instanceof Command.Run(List<Op> ops)
        && ops.stream().noneMatch(Meaning::mayWrite);
  }

  List<Op> ops() {
    return switch (request.command()) {
      case Command.Run run -> run.ops();
      case Command.RunOnce once -> once.ops();
      default -> List.of();
    };
  }
}
