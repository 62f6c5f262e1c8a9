package dev.piecewise.store.server.acl;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.command.Glob;
import dev.piecewise.store.server.resp.RespReply;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Keeps out of the replies to TXN and TXN.STATUS what they tell of keys that a user cannot read.
 */
final class TransactionReplies {
  private static final String DECLINED = "DECLINED ";
  private static final RespReply DECLINED_SOMEWHERE = new RespReply.Status(DECLINED + -1);

  private TransactionReplies() {}

  /** Empty if the user may see the reply as it is. */
  static Optional<UnaryOperator<RespReply>> editOf(
      Command command, Permissions user, UserTable users) {
    if (user.readsAll()) {
      return Optional.empty();
    } else if (command instanceof Command.RunOnce transaction) {
      return editOf(transaction.ops(), user);
    }
    // The record of an id names neither its keys nor its sender, so it may be about any key.
    boolean hidesIndex = users.hasBlindWriterOf(((Command.Status) command).id());
    return Optional.of(reply -> withoutReceipt(hidesIndex ? withoutIndexFrom(0, reply) : reply));
  }

  /**
   * If an op behind a credit to an unreadable key is false, its index would tell that the credit
   * had held, though nothing was written.
   */
  private static Optional<UnaryOperator<RespReply>> editOf(List<Op> ops, Permissions user) {
    int credit = -1;
    for (int index = 0; index < ops.size(); index++) {
      Op op = ops.get(index);
      if (credit >= 0 && !(op instanceof Op.Set || op instanceof Op.Delete)) {
        int first = credit;
        return Optional.of(reply -> withoutIndexFrom(first, reply));
      } else if (op instanceof Op.Add && !Glob.anyMatches(user.readable(), op.key())) {
        credit = index;
      }
    }
    return Optional.empty();
  }

  private static RespReply withoutIndexFrom(int first, RespReply reply) {
    return reply instanceof RespReply.Status(String text)
            && text.startsWith(DECLINED)
            && Integer.parseInt(text.substring(DECLINED.length())) >= first
        ? DECLINED_SOMEWHERE
        : reply;
  }

  private static RespReply withoutReceipt(RespReply reply) {
    return reply instanceof RespReply.Array(List<RespReply> receipt) ? receipt.getFirst() : reply;
  }
}
