package dev.piecewise.store.frontend.connection;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Pipelined data commands, run as one transaction: that keeps their order and costs one round trip.
 * The client did not ask for all or nothing, though, so when the transaction fails the commands run
 * in parts. The first part is one command, and each success doubles the next. So every failure
 * comes to belong to a single command, and none waits for more than one failed part.
 *
 * <p>A transaction that is in doubt cannot be cut, and one across shards keeps its keys locked on
 * all of them while any is away. So the store may refuse a {@link Command.Batch}, and commands of
 * different slots share one only if the pipeline is long and they read few values.
 */
final class PipelineBatch implements ConnectionJob {
  /** The commands that have no reply. */
  private final List<Call.Data> calls = new ArrayList<>();

  /** How many of them are under way. */
  private int partSize;

  /** Takes {@code first}, and as many data commands from the head of {@code waiting} as fit. */
  PipelineBatch(Call.Data first, Deque<Call> waiting, ConnectionSettings settings) {
    boolean isLong = 1 + waiting.size() >= settings.longPipeline();
    int slot = Slots.of(first.ops().getFirst().key());
    boolean oneSlot = isWithin(slot, first);
    int ops = first.ops().size();
    long bytes = RequestLimits.bytesOf(first.ops());
    long values = valuesReadBy(first);
    calls.add(first);
    while (waiting.peekFirst() instanceof Call.Data next) {
      oneSlot = oneSlot && isWithin(slot, next);
      ops += next.ops().size();
      bytes += RequestLimits.bytesOf(next.ops());
      values += valuesReadBy(next);
      boolean mayShare = oneSlot || (isLong && values <= settings.batchValues());
      if (!mayShare || ops > settings.batchOps() || bytes > settings.batchBytes()) {
        break;
      }
      calls.add(next);
      waiting.removeFirst();
    }
    partSize = calls.size();
  }

  private static boolean isWithin(int slot, Call.Data call) {
    return call.ops().stream().allMatch(op -> Slots.of(op.key()) == slot);
  }

  private static long valuesReadBy(Call.Data call) {
    return call.ops().stream()
        .filter(
            op -> op instanceof Op.Get || op instanceof Op.GetOrNull || op instanceof Op.GetRange)
        .count();
  }

  @Override
  public Command request() {
    if (partSize == 1) {
      return new Command.Run(calls.getFirst().ops());
    }
    var ops = new ArrayList<Op>();
    calls.subList(0, partSize).forEach(call -> ops.addAll(call.ops()));
    return new Command.Batch(List.copyOf(ops));
  }

  @Override
  public List<RespReply> take(CommandResult commandResult) {
    return switch (commandResult) {
      case CommandResult.Committed(List<OpResult> results) -> goOn(replies(results), 2 * partSize);
      case CommandResult.Declined(int index, OpFailure why) -> cutAtFailure(index, why);
      case CommandResult.TryAgain _ when partSize > 1 -> goOn(List.of(), 1);
      default -> goOn(Collections.nCopies(partSize, ResultReplies.unsettled(commandResult)), 1);
    };
  }

  @Override
  public boolean goesOn() {
    return !calls.isEmpty();
  }

  private List<RespReply> replies(List<OpResult> results) {
    var replies = new ArrayList<RespReply>(partSize);
    int from = 0;
    for (Call.Data call : calls.subList(0, partSize)) {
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
  private List<RespReply> cutAtFailure(int index, OpFailure why) {
    int failed = 0;
    for (int ops = calls.getFirst().ops().size(); ops <= index; ) {
      ops += calls.get(++failed).ops().size();
    }
    if (failed == 0) {
      return goOn(List.of(ErrorReplies.of(why)), 1);
    }
    // A part that writes too much is declined at its end, however early it passed the limit.
    return goOn(List.of(), why == OpFailure.TOO_LONG ? Math.min(failed, partSize / 2) : failed);
  }

  private List<RespReply> goOn(List<RespReply> replies, int nextPartSize) {
    calls.subList(0, replies.size()).clear();
    partSize = Math.min(nextPartSize, calls.size());
    return replies;
  }
}
