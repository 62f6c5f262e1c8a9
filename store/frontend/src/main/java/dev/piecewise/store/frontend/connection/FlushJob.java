package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.List;

/**
 * FLUSHALL: lists a page of keys, and deletes them in an ordinary transaction, so locks and watches
 * are respected. Each step is a request of its own, so none begins once the client has lost the
 * right to it.
 */
final class FlushJob implements ConnectionJob {
  /** Of the next page. It is 0 before the first and after the last. */
  private long cursor;

  /** Empty unless a page is being deleted. */
  private List<Op> deletes = List.of();

  private boolean hasDeleted;
  private boolean goesOn;

  @Override
  public Command request() {
    return deletes.isEmpty()
        ? new Command.Scan(cursor, RequestLimits.TRANSACTION_KEYS)
        : new Command.Run(deletes);
  }

  @Override
  public List<RespReply> take(CommandResult commandResult) {
    switch (commandResult) {
      case CommandResult.Keys(long next, List<Bytes> keys) -> {
        cursor = next;
        deletes = keys.stream().<Op>map(Op.Erase::new).toList();
      }
      case CommandResult.Committed _ -> {
        deletes = List.of();
        hasDeleted = true;
      }
      default -> {
        goesOn = false;
        return List.of(hasDeleted ? ErrorReplies.IN_DOUBT : ResultReplies.unsettled(commandResult));
      }
    }
    goesOn = cursor != 0 || !deletes.isEmpty();
    return goesOn ? List.of() : List.of(RespReply.OK);
  }

  @Override
  public boolean goesOn() {
    return goesOn;
  }
}
