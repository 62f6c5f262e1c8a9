package dev.piecewise.store.frontend.acl;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.command.Glob;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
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
    return Optional.of(
        reply -> withoutReceipt(hidesIndex ? withoutIndexIf(_ -> true, reply) : reply));
  }

  /**
   * If an op behind a credit to an unreadable key is false, its index would tell that the credit
   * had held, though nothing was written. So would that of an earlier GET, since a receipt is too
   * large only if every op has held. Any op can be false of some key, a SET too.
   */
  private static Optional<UnaryOperator<RespReply>> editOf(List<Op> ops, Permissions user) {
    var hidden = new BitSet();
    boolean hasBlindCredit = false;
    int fallible = 0;
    int number = 0;
    for (Op op : ops) {
      hasBlindCredit |= op instanceof Op.Add && !Glob.anyMatches(user.readable(), op.key());
      if (hasBlindCredit || op instanceof Op.Get) {
        hidden.set(number);
        fallible++;
      }
      number += op instanceof Op.IfNumber ? 0 : 1;
    }
    return hasBlindCredit && fallible > 1
        ? Optional.of(reply -> withoutIndexIf(hidden::get, reply))
        : Optional.empty();
  }

  private static RespReply withoutIndexIf(IntPredicate isHidden, RespReply reply) {
    return reply instanceof RespReply.Status(String text)
            && text.startsWith(DECLINED)
            && isHidden.test(Integer.parseInt(text.substring(DECLINED.length())))
        ? DECLINED_SOMEWHERE
        : reply;
  }

  private static RespReply withoutReceipt(RespReply reply) {
    return reply instanceof RespReply.Array(List<RespReply> receipt) ? receipt.getFirst() : reply;
  }
}
