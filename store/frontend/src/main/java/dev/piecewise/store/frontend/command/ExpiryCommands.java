package dev.piecewise.store.frontend.command;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Redis's commands for keys that expire, and the ops EXPIREAT and RETURNAT. A time to live becomes
 * a time here, as its command is read, so every shard and replica is told the same.
 */
final class ExpiryCommands {
  /** How a command gives its time. */
  enum Form {
    EX(1_000, true),
    PX(1, true),
    EXAT(1_000, false),
    PXAT(1, false);

    private final long unitMillis;
    private final boolean isRelative;

    Form(long unitMillis, boolean isRelative) {
      this.unitMillis = unitMillis;
      this.isRelative = isRelative;
    }

    static Optional<Form> named(String option) {
      return Stream.of(values()).filter(it -> it.name().equalsIgnoreCase(option)).findAny();
    }
  }

  /** It is kept in the hold's row, which every op on the hold writes again. */
  private static final int MAX_TEXT_BYTES = 256;

  private static final RespReply.Problem TIME_UNKNOWN =
      new RespReply.Problem("REFUSED this node has yet to compare its clock with others");

  private final Supplier<Optional<ClusterTime>> clock;

  ExpiryCommands(Supplier<Optional<ClusterTime>> clock) {
    this.clock = clock;
  }

  static Op expireAt(Arguments in) {
    return new Op.ExpireAt(in.key(), timeOfOp(in, "EXPIREAT"));
  }

  static Op returnAt(Arguments in, Bytes id) {
    Bytes key = in.key();
    long atMillis = timeOfOp(in, "RETURNAT");
    Bytes to = in.key();
    Optional<Op.AddEntry> entry =
        in.accept("entry")
            ? Optional.of(new Op.AddEntry(in.key(), to, id, in.word()))
            : Optional.empty();
    List<Bytes> keys = entry.isEmpty() ? List.of(key, to) : List.of(key, to, entry.get().key());
    if (Set.copyOf(keys).size() < keys.size()) {
      throw InvalidCommand.failing("a hold, its target and its stream must be different keys");
    } else if (keys.stream().anyMatch(it -> Slots.of(it) != Slots.of(key))) {
      throw InvalidCommand.failing("a hold, its target and its stream need one hash tag");
    } else if (entry.isPresent() && entry.get().text().length() > MAX_TEXT_BYTES) {
      throw InvalidCommand.failing("the text of a hold's entry is longer than 256 bytes");
    } else if (entry.isPresent() && !entry.get().hasBalance()) {
      throw InvalidCommand.failing("the target of a hold with an entry needs a name");
    }
    return new Op.ReturnAt(key, new Expiry(atMillis, Optional.of(to), entry));
  }

  private static long timeOfOp(Arguments in, String op) {
    long millis = TransactionCommands.unixMillis(in, op);
    if (millis < 0) {
      throw InvalidCommand.failing(op + " takes no negative time");
    }
    return millis;
  }

  Call set(Arguments in) {
    Bytes key = in.key();
    Bytes value = in.word();
    var conditions = new HashSet<Op.SetWith.When>();
    var lifetimes = new HashSet<String>();
    Bytes expected = Bytes.EMPTY;
    Bytes time = null;
    boolean get = false;
    while (in.hasMore()) {
      String option = in.name();
      switch (option) {
        case "nx" -> conditions.add(Op.SetWith.When.IF_ABSENT);
        case "xx" -> conditions.add(Op.SetWith.When.IF_PRESENT);
        case "ifeq" -> {
          conditions.add(Op.SetWith.When.IF_EQUAL);
          expected = in.word();
        }
        case "get" -> get = true;
        case "keepttl" -> lifetimes.add(option);
        case "ex", "px", "exat", "pxat" -> {
          lifetimes.add(option);
          time = in.word();
        }
        default -> throw InvalidCommand.failing(ErrorReplies.SYNTAX);
      }
    }
    if (conditions.size() > 1 || lifetimes.size() > 1) {
      throw InvalidCommand.failing(ErrorReplies.SYNTAX);
    }
    long atMillis = lifetimes.isEmpty() ? Expiry.NEVER : Op.SetWith.SAME_EXPIRY;
    if (time != null) {
      atMillis = positiveTime(time, Form.named(lifetimes.iterator().next()).orElseThrow(), "set");
    }
    Op.SetWith.When when =
        conditions.isEmpty() ? Op.SetWith.When.ALWAYS : conditions.iterator().next();
    List<Op> writes = simplest(new Op.SetWith(key, value, when, expected, atMillis));
    return get
        ? afterGet(key, writes)
        : new Call.Data(writes, conditions.isEmpty() ? ReplyShape.OK : ReplyShape.OK_IF_WRITTEN);
  }

  Call setExpiring(Arguments in, Form form, String command) {
    Bytes key = in.key();
    long atMillis = positiveTime(in.word(), form, command);
    return new Call.Data(
        List.of(new Op.Set(key, in.word()), new Op.ExpireAt(key, atMillis)), ReplyShape.OK);
  }

  Call getExpiring(Arguments in) {
    Bytes key = in.key();
    if (!in.hasMore()) {
      return Call.Data.inOrder(List.of(new Op.Get(key)), ReplyShape.FIRST_VALUE);
    } else if (in.accept("persist")) {
      in.requireEnd();
      return afterGet(key, List.of(new Op.Persist(key)));
    }
    Form form =
        Form.named(in.name()).orElseThrow(() -> InvalidCommand.failing(ErrorReplies.SYNTAX));
    Bytes time = in.word();
    in.requireEnd();
    long atMillis = positiveTime(time, form, "getex");
    return afterGet(key, List.of(new Op.Expire(key, atMillis, Op.Expire.When.ALWAYS)));
  }

  Call expire(Arguments in, Form form, String command) {
    Bytes key = in.key();
    Bytes time = in.word();
    Op.Expire.When when = condition(in);
    long atMillis = time(Arguments.integer(time), form, command);
    return new Call.Data(List.of(new Op.Expire(key, atMillis, when)), ReplyShape.SUM);
  }

  /** TTL and its like. */
  Call timeLeft(Arguments in, Form form) {
    var left = new Op.TimeLeft(in.key(), form.isRelative ? now().latestMillis() : 0);
    return Call.Data.inOrder(
        List.of(left), form.unitMillis == 1 ? ReplyShape.SUM : ReplyShape.SECONDS);
  }

  Call time() {
    long millis = now().latestMillis();
    return new Call.Local(
        RespReply.array(
            RespReply.bulk(Long.toString(millis / 1_000)),
            RespReply.bulk(Long.toString(millis % 1_000 * 1_000))));
  }

  private static Op.Expire.When condition(Arguments in) {
    var options = new HashSet<String>();
    while (in.hasMore()) {
      String option = in.name();
      if (!List.of("nx", "xx", "gt", "lt").contains(option)) {
        // Redis quotes it as a C string, and trims line ends.
        throw InvalidCommand.failing(
            "Unsupported option " + in.latest().replaceFirst("(?s)[\r\n]*(\0.*)?\\z", ""));
      }
      options.add(option);
    }
    if (options.contains("nx") && options.size() > 1) {
      throw InvalidCommand.failing(
          "NX and XX, GT or LT options at the same time are not compatible");
    } else if (options.contains("gt") && options.contains("lt")) {
      throw InvalidCommand.failing("GT and LT options at the same time are not compatible");
    } else if (options.contains("gt")) {
      return Op.Expire.When.IF_LATER;
    } else if (options.contains("lt")) {
      return options.contains("xx") ? Op.Expire.When.IF_ANY_AND_SOONER : Op.Expire.When.IF_SOONER;
    } else if (options.isEmpty()) {
      return Op.Expire.When.ALWAYS;
    }
    return options.contains("nx") ? Op.Expire.When.IF_NONE : Op.Expire.When.IF_ANY;
  }

  /** Readers of the feed know these operations, and they cost least. */
  private static List<Op> simplest(Op.SetWith set) {
    Bytes key = set.key();
    if (set.atMillis() == Expiry.NEVER) {
      return List.of(
          switch (set.when()) {
            case ALWAYS -> new Op.Set(key, set.value());
            case IF_ABSENT -> new Op.SetIfAbsent(key, set.value());
            case IF_PRESENT -> new Op.SetIfPresent(key, set.value());
            case IF_EQUAL -> set;
          });
    }
    return set.when() == Op.SetWith.When.ALWAYS && set.atMillis() != Op.SetWith.SAME_EXPIRY
        ? List.of(new Op.Set(key, set.value()), new Op.ExpireAt(key, set.atMillis()))
        : List.of(set);
  }

  private static Call afterGet(Bytes key, List<Op> writes) {
    return new Call.Data(
        Stream.concat(Stream.of(new Op.Get(key)), writes.stream()).toList(),
        ReplyShape.FIRST_VALUE);
  }

  private long positiveTime(Bytes word, Form form, String command) {
    long number = Arguments.integer(word);
    if (number <= 0) {
      throw invalidTime(command);
    }
    return time(number, form, command);
  }

  /** One that has passed is {@link Expiry#AT_ONCE}, which the same transaction's reads can tell. */
  private long time(long number, Form form, String command) {
    try {
      long millis = Math.multiplyExact(number, form.unitMillis);
      if (millis <= (form.isRelative ? 0 : now().earliestMillis())) {
        return Expiry.AT_ONCE;
      }
      long fromMillis = form.isRelative ? now().latestMillis() : 0;
      return Math.min(Math.addExact(fromMillis, millis), Expiry.NEVER - 1);
    } catch (ArithmeticException _) {
      throw invalidTime(command);
    }
  }

  private ClusterTime now() {
    return clock.get().orElseThrow(() -> InvalidCommand.refusing(TIME_UNKNOWN));
  }

  private static InvalidCommand invalidTime(String command) {
    return InvalidCommand.failing("invalid expire time in '" + command + "' command");
  }
}
