package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Floats;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import java.util.List;
import java.util.function.Function;

/** The commands that read and write keys, as operations of the store. */
final class DataCommands {
  private DataCommands() {}

  /** A command that does the same to each of its keys. */
  static Call eachKey(Arguments in, Function<Bytes, Op> op, ReplyShape replyShape) {
    return new Call.Data(RequestLimits.within(in.each(rest -> op.apply(rest.key()))), replyShape);
  }

  static Call setIfAbsent(Arguments in) {
    return one(new Op.SetIfAbsent(in.key(), in.word()), ReplyShape.SUM);
  }

  static Call getAndSet(Arguments in) {
    return afterGet(new Op.Set(in.key(), in.word()));
  }

  static Call getAndDelete(Arguments in) {
    return afterGet(new Op.Delete(in.key()));
  }

  static Call deleteIfEqual(Arguments in) {
    return one(new Op.DeleteIfEquals(in.key(), in.word()), ReplyShape.SUM);
  }

  static Call append(Arguments in) {
    return one(new Op.Append(in.key(), in.word()), ReplyShape.SUM);
  }

  static Call getRange(Arguments in) {
    return one(new Op.GetRange(in.key(), in.integer(), in.integer()), ReplyShape.FIRST_VALUE);
  }

  /** With no bytes it writes nothing, and does not even create its key. */
  static Call setRange(Arguments in) {
    Bytes key = in.key();
    long offset = in.integer();
    Bytes value = in.word();
    if (offset < 0) {
      throw InvalidCommand.failing("offset is out of range");
    }
    if (value.length() == 0) {
      return Call.Data.inOrder(List.of(new Op.Length(key)), ReplyShape.SUM);
    }
    if (offset > OpEvaluator.MAX_VALUE_BYTES - value.length()) {
      throw InvalidCommand.failing("string exceeds maximum allowed size (1 MiB)");
    }
    return one(new Op.SetRange(key, (int) offset, value), ReplyShape.SUM);
  }

  static Call incrementFloat(Arguments in) {
    var increment = new Op.IncrementFloat(in.key(), in.word());
    if (!Floats.isNumber(increment.delta())) {
      boolean infinite = in.latest().matches("(?i)[+-]?inf(inity)?");
      throw InvalidCommand.failing(
          ErrorReplies.of(infinite ? OpFailure.FLOAT_OVERFLOW : OpFailure.NOT_A_FLOAT));
    }
    return one(increment, ReplyShape.FIRST_VALUE);
  }

  static Call increment(Bytes key, long delta) {
    return one(new Op.Increment(key, delta), ReplyShape.SUM);
  }

  static Call decrement(Bytes key, long delta) {
    if (delta == Long.MIN_VALUE) {
      throw InvalidCommand.failing("decrement would overflow");
    }
    return increment(key, -delta);
  }

  static Call setAll(Arguments in) {
    return new Call.Data(List.copyOf(pairs(in, "mset")), ReplyShape.OK);
  }

  static Call setAllIfAbsent(Arguments in) {
    return new Call.SetAllIfAbsent(pairs(in, "msetnx"));
  }

  private static List<Op.Set> pairs(Arguments in, String command) {
    if (in.left() % 2 != 0) {
      throw InvalidCommand.failing(ErrorReplies.wrongArity(command));
    }
    return RequestLimits.within(in.each(rest -> new Op.Set(rest.key(), rest.word())));
  }

  private static Call one(Op op, ReplyShape replyShape) {
    return new Call.Data(List.of(op), replyShape);
  }

  private static Call afterGet(Op write) {
    return new Call.Data(List.of(new Op.Get(write.key()), write), ReplyShape.FIRST_VALUE);
  }
}
