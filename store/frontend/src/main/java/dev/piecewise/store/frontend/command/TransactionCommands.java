package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** TXN and TXN.STATUS. */
final class TransactionCommands {
  /** In milliseconds these are times in 1970 and 1973. In seconds they are in 2001 and 5138. */
  private static final long LEAST_SECONDS = 1_000_000_000L;

  private static final long MOST_SECONDS = 100_000_000_000L;

  private TransactionCommands() {}

  static Call run(Arguments in) {
    Bytes id = id(in);
    long untilMillis = in.accept("until") ? unixMillis(in, "UNTIL") : Command.RunOnce.NO_DEADLINE;
    List<Op> sent = in.each(rest -> op(rest, id));
    List<Op> ops = RequestLimits.within(withBalancesHeld(sent), sent.size());
    if (ops.isEmpty()) {
      throw InvalidCommand.failing("TXN needs at least one op");
    }
    return new Call.Concurrent(new Command.RunOnce(id, untilMillis, ops));
  }

  static Call status(Arguments in) {
    return new Call.Concurrent(new Command.Status(id(in)));
  }

  /** An empty id is most likely a variable that was never set, and would be shared by all. */
  private static Bytes id(Arguments in) {
    Bytes id = in.shortWord("id");
    if (id.length() == 0) {
      throw InvalidCommand.failing("the id is empty");
    }
    return id;
  }

  static long unixMillis(Arguments in, String taker) {
    long millis = in.integer();
    if (millis >= LEAST_SECONDS && millis < MOST_SECONDS) {
      throw InvalidCommand.failing(
          taker + " takes Unix milliseconds, and " + millis + " looks like seconds");
    }
    // The greatest number stands for no deadline, and a client that gives one must not get that.
    return Math.min(millis, Command.RunOnce.NO_DEADLINE - 1);
  }

  private static Op op(Arguments in, Bytes id) {
    return switch (in.name()) {
      case "set" -> new Op.Set(in.key(), in.word());
      case "del" -> new Op.Delete(in.key());
      case "add" -> new Op.Add(in.key(), in.integer());
      case "addmin" -> new Op.Add(in.key(), in.integer(), in.integer());
      case "ifeq" -> new Op.IfEquals(in.key(), in.word());
      case "ifabsent" -> new Op.IfAbsent(in.key());
      case "ifexists" -> new Op.IfPresent(in.key());
      case "get" -> new Op.Get(in.key());
      case "xadd" -> StreamCommands.add(in, id);
      case "expireat" -> ExpiryCommands.expireAt(in);
      case "persist" -> new Op.Persist(in.key());
      case "returnat" -> ExpiryCommands.returnAt(in, id);
      default -> throw InvalidCommand.failing("unknown TXN op '" + in.latest() + "'");
    };
  }

  /** An op sees only its own key. So a balance that it names gets an op of its own, or an add. */
  private static List<Op> withBalancesHeld(List<Op> sent) {
    if (!namesABalance(sent)) {
      return sent;
    }
    var ops = new ArrayList<Op>(sent.size());
    var lastOn = new HashMap<Bytes, Op>();
    for (Op op : sent) {
      if (op instanceof Op.AddEntry entry && entry.hasBalance()) {
        hold(entry.balanceKey(), ops, lastOn);
      } else if (op instanceof Op.ReturnAt hold) {
        hold(hold.expiry().returnTo().orElseThrow(), ops, lastOn);
      }
      ops.add(op);
      lastOn.put(op.key(), op);
    }
    return ops;
  }

  private static void hold(Bytes balance, List<Op> ops, Map<Bytes, Op> lastOn) {
    if (!(lastOn.get(balance) instanceof Op.Add || lastOn.get(balance) instanceof Op.IfNumber)) {
      ops.add(new Op.IfNumber(balance));
      lastOn.put(balance, ops.getLast());
    }
  }

  private static boolean namesABalance(List<Op> ops) {
    for (Op op : ops) {
      if (op instanceof Op.AddEntry || op instanceof Op.ReturnAt) {
        return true;
      }
    }
    return false;
  }
}
