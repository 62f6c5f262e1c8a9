package dev.piecewise.store.frontend;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.placement.FullSlots;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.acl.ScreenedRequest;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RespReply.Problem;
import java.util.List;
import java.util.function.UnaryOperator;

/** Refuses what would add data to {@link FullSlots}. Reads and deletions pass. */
final class FullDiskScreen {
  private static final String CAUSE = "disk full: a shard's nodes are nearly out of space";
  private static final Problem REFUSED =
      new Problem("REFUSED " + CAUSE + ", so the request had no effect; delete keys or add space");

  /** An earlier copy of a TXN may have committed. */
  private static final Problem IN_DOUBT =
      new Problem(
          "INDOUBT " + CAUSE + ", so this copy had no effect; TXN.STATUS has any earlier outcome");

  private FullDiskScreen() {}

  static ScreenedRequest screen(ScreenedRequest screened, FullSlots full, boolean isInsideMulti) {
    if (full.isEmpty() || !addsData(screened.request(), full, isInsideMulti)) {
      return screened;
    }
    Problem problem = screened.request() instanceof Call.Concurrent ? IN_DOUBT : REFUSED;
    // A failing call is queued, and EXEC then names its problem.
    Call refusal = isInsideMulti ? new Call.Failing(problem) : new Call.Refused(problem);
    return new ScreenedRequest(
        refusal, UnaryOperator.identity(), screened.mayLogIn(), screened.revocations());
  }

  private static boolean addsData(ParsedRequest request, FullSlots full, boolean isInsideMulti) {
    return switch (request) {
      case Call.Data data -> addsData(data.ops(), full);
      case Call.SetAllIfAbsent all -> addsData(all.sets(), full);
      case Call.Rename rename -> isFull(rename.to(), full);
      // A TXN stores its outcome too, which one that deletes makes up for.
      case Call.Concurrent(Command.RunOnce txn) when !isInsideMulti ->
          addsData(txn.ops(), full)
              || (isFull(txn.id(), full)
                  && txn.ops().stream().noneMatch(Op.Delete.class::isInstance));
      default -> false;
    };
  }

  private static boolean addsData(List<? extends Op> ops, FullSlots full) {
    return ops.stream()
        .anyMatch(
            op ->
                OpEvaluator.mayWrite(op)
                    && !(op instanceof Op.Delete || op instanceof Op.DeleteIfEquals)
                    && isFull(op.key(), full));
  }

  private static boolean isFull(Bytes key, FullSlots full) {
    return full.contains(Slots.of(key));
  }
}
