package dev.piecewise.store.server.connection;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ErrorReplies;
import dev.piecewise.store.server.command.RequestLimits;
import dev.piecewise.store.server.command.ResultReplies;
import dev.piecewise.store.server.resp.RespReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Pipelined data commands, run as one transaction: that keeps their order and costs one round trip.
 * The client did not ask for all or nothing, though, so when the transaction fails it is cut into
 * parts, until each failure belongs to a single command.
 *
 * <p>Commands share a batch only if all their keys are in one slot. A transaction that is in doubt
 * cannot be cut, and one across shards would keep its keys locked on all of them while any is away.
 */
final class PipelineBatch implements ConnectionJob {
  /** The commands that are still to run. The first part is the one under way. */
  private final ArrayDeque<List<Call.Data>> parts = new ArrayDeque<>();

  /** Takes {@code first}, and as many data commands from the head of {@code waiting} as fit. */
  PipelineBatch(Call.Data first, Deque<Call> waiting, ConnectionSettings settings) {
    var calls = new ArrayList<>(List.of(first));
    int ops = first.ops().size();
    long bytes = RequestLimits.bytesOf(first.ops());
    int slot = Slots.of(first.ops().getFirst().key());
    boolean mayShare = isWithin(slot, first);
    while (mayShare && waiting.peekFirst() instanceof Call.Data next && isWithin(slot, next)) {
      ops += next.ops().size();
      bytes += RequestLimits.bytesOf(next.ops());
      if (ops > settings.batchOps() || bytes > settings.batchBytes()) {
        break;
      }
      calls.add(next);
      waiting.removeFirst();
    }
    parts.add(List.copyOf(calls));
  }

  private static boolean isWithin(int slot, Call.Data call) {
    return call.ops().stream().allMatch(op -> Slots.of(op.key()) == slot);
  }

  @Override
  public Command request() {
    var ops = new ArrayList<Op>();
    for (Call.Data call : parts.getFirst()) {
      ops.addAll(call.ops());
    }
    return new Command.Run(List.copyOf(ops));
  }

  @Override
  public List<RespReply> take(CommandResult commandResult) {
    List<Call.Data> part = parts.removeFirst();
    return switch (commandResult) {
      case CommandResult.Committed(List<OpResult> results) -> replies(part, results);
      case CommandResult.Declined(int index, OpFailure why) -> cutAtFailure(part, index, why);
      // A shard may have room for each command, and not for all of them at once.
      case CommandResult.TryAgain _ when part.size() > 1 -> runSingly(part);
      default -> Collections.nCopies(part.size(), ResultReplies.unsettled(commandResult));
    };
  }

  @Override
  public boolean goesOn() {
    return !parts.isEmpty();
  }

  private static List<RespReply> replies(List<Call.Data> part, List<OpResult> results) {
    var replies = new ArrayList<RespReply>(part.size());
    int from = 0;
    for (Call.Data call : part) {
      int to = from + call.ops().size();
      replies.add(call.shape().of(results.subList(from, to)));
      from = to;
    }
    return replies;
  }

  /**
   * Only the first command's failure stands. A later one failed in a state that the commands before
   * it would have made, and they did not happen.
   */
  private List<RespReply> cutAtFailure(List<Call.Data> part, int index, OpFailure why) {
    int failed = 0;
    for (int ops = part.getFirst().ops().size(); ops <= index; ) {
      ops += part.get(++failed).ops().size();
    }
    if (failed == 0) {
      runNext(part.subList(1, part.size()));
      return List.of(ErrorReplies.of(why));
    }
    runNext(part.subList(failed, part.size()));
    runNext(part.subList(0, failed));
    return List.of();
  }

  private List<RespReply> runSingly(List<Call.Data> part) {
    part.reversed().forEach(call -> runNext(List.of(call)));
    return List.of();
  }

  private void runNext(List<Call.Data> part) {
    if (!part.isEmpty()) {
      parts.addFirst(List.copyOf(part));
    }
  }
}
