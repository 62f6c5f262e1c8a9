package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Limits;
import dev.piecewise.store.server.command.Problems;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** The commands queued between MULTI and EXEC. */
final class Multi {
  private final ArrayList<Call> calls = new ArrayList<>();
  private final TreeSet<Bytes> keys = new TreeSet<>();
  private int ops;
  private long bytes;

  /** A command was refused, so EXEC will abort and there is no point in keeping the others. */
  private boolean doomed;

  /** Takes any call but EXEC and DISCARD, and returns its reply. */
  Reply queue(Call call) {
    return switch (call) {
      case Call.Data data -> keep(call, data.ops());
      case Call.SetAllIfAbsent all -> keep(call, all.sets());
      case Call.Local(Reply reply) -> keep(call, 1, Reply.weight(reply));
      case Call.Failing(Reply.Problem problem) -> keep(call, 1, Reply.weight(problem));
      case Call.Control.UNWATCH -> queue(new Call.Local(Reply.OK));
      // As in Redis, these two mistakes leave the transaction as it is.
      case Call.Control _ -> Problems.NESTED_MULTI;
      case Call.Watch _ -> Problems.WATCH_IN_MULTI;
      case Call.Concurrent _, Call.Keyspace _ -> doom(Problems.NOT_IN_MULTI);
      case Call.Refused(Reply.Problem problem) -> doom(problem);
      case Call.RefusedWatch(Reply.Problem problem) -> doom(problem);
    };
  }

  boolean isDoomed() {
    return doomed;
  }

  List<Call> calls() {
    return List.copyOf(calls);
  }

  private Reply keep(Call call, List<? extends Op> more) {
    if (!doomed) {
      more.forEach(op -> keys.add(op.key()));
    }
    return keep(call, more.size(), Limits.bytesOf(more));
  }

  private Reply keep(Call call, int moreOps, long moreBytes) {
    if (doomed) {
      return Reply.QUEUED;
    }
    calls.add(call);
    ops += moreOps;
    bytes += moreBytes;
    Optional<Reply.Problem> broken = Limits.brokenBy(keys.size(), ops, bytes);
    return broken.isPresent() ? doom(broken.get()) : Reply.QUEUED;
  }

  private Reply doom(Reply.Problem problem) {
    doomed = true;
    calls.clear();
    keys.clear();
    return problem;
  }
}
