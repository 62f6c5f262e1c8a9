package dev.piecewise.store.server.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import java.util.List;

/** TXN and TXN.STATUS. */
final class TransactionCommands {
  private TransactionCommands() {}

  static Call run(Arguments in) {
    Bytes id = id(in);
    // The greatest number stands for no deadline, and a client that gives one must not get that.
    long none = Command.RunOnce.NO_DEADLINE;
    long untilMillis = in.accept("until") ? Math.min(in.integer(), none - 1) : none;
    List<Op> ops = RequestLimits.within(in.each(TransactionCommands::op));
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

  private static Op op(Arguments in) {
    return switch (in.name()) {
      case "set" -> new Op.Set(in.key(), in.word());
      case "del" -> new Op.Delete(in.key());
      case "add" -> new Op.Add(in.key(), in.integer());
      case "addmin" -> new Op.Add(in.key(), in.integer(), in.integer());
      case "ifeq" -> new Op.IfEquals(in.key(), in.word());
      case "ifabsent" -> new Op.IfAbsent(in.key());
      default -> throw InvalidCommand.failing("unknown TXN op '" + in.latest() + "'");
    };
  }
}
