package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** The commands queued between MULTI and EXEC. */
final class MultiQueue {
  private final ArrayList<Call> calls = new ArrayList<>();
  private final TreeSet<Bytes> keys = new TreeSet<>();
  private int ops;
  private long bytes;

  /** A command was refused, so EXEC will abort and there is no point in keeping the others. */
  private boolean doomed;

  /** Takes any call but EXEC and DISCARD, and returns its reply. */
  RespReply queue(Call call) {
    return switch (call) {
      case Call.Data data -> keep(call, data.ops());
      case Call.SetAllIfAbsent all -> keep(call, all.sets());
      case Call.ReadStream read -> keep(call, List.of(new Op.CountEntries(read.key())));
      case Call.Rename rename -> keep(call, Renames.readsOf(rename));
      // Only the limit on the queue's size bounds the work of weighing replies.
      case Call.Local _ when doomed -> RespReply.QUEUED;
      case Call.Local(RespReply respReply) -> keep(call, 1, RespReply.weight(respReply));
      case Call.Failing(RespReply.Problem problem) -> keep(call, 1, RespReply.weight(problem));
      case Call.Control.UNWATCH -> queue(new Call.Local(RespReply.OK));
      // As in Redis, these two mistakes leave the transaction as it is.
      case Call.Control _ -> ErrorReplies.NESTED_MULTI;
      case Call.Watch _ -> ErrorReplies.WATCH_IN_MULTI;
      case Call.Concurrent _, Call.Keyspace _, Call.AllKeys _, Call.Flush _, Call.TrimStream _ ->
          doom(ErrorReplies.NOT_IN_MULTI);
      case Call.Refused(RespReply.Problem problem) ->
          problem.text().startsWith("REFUSED") ? keep(call, 1, 0) : doom(problem);
      case Call.RefusedWatch(RespReply.Problem problem, _) -> doom(problem);
    };
  }

  boolean isDoomed() {
    return doomed;
  }

  /** Whether the node could not yet take one of the commands, so that all must be sent again. */
  boolean isRefused() {
    return calls.stream().anyMatch(Call.Refused.class::isInstance);
  }

  List<Call> calls() {
    return List.copyOf(calls);
  }

  private RespReply keep(Call call, List<? extends Op> more) {
    if (!doomed) {
      more.forEach(op -> keys.add(op.key()));
    }
    return keep(call, more.size(), RequestLimits.bytesOf(more));
  }

  private RespReply keep(Call call, int moreOps, long moreBytes) {
    if (doomed) {
      return RespReply.QUEUED;
    }
    calls.add(call);
    ops += moreOps;
    bytes += moreBytes;
    Optional<RespReply.Problem> broken = RequestLimits.brokenBy(keys.size(), ops, bytes);
    return broken.isPresent() ? doom(broken.get()) : RespReply.QUEUED;
  }

  private RespReply doom(RespReply.Problem problem) {
    doomed = true;
    calls.clear();
    keys.clear();
    return problem;
  }
}
