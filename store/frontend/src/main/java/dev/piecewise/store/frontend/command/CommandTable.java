package dev.piecewise.store.frontend.command;

import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.NONE;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.READS_ALL;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.READS_ONE;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.WRITES_ALL;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.WRITES_ONE;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.WRITES_OTHERS;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.WRITES_PAIRS;
import static dev.piecewise.store.frontend.command.CommandDefinition.Keys.WRITES_TWO;
import static dev.piecewise.store.frontend.command.DataCommands.decrement;
import static dev.piecewise.store.frontend.command.DataCommands.eachKey;
import static dev.piecewise.store.frontend.command.DataCommands.increment;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.frontend.command.ExpiryCommands.Form;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Every command that a node understands. Safe to share between threads. */
public final class CommandTable {
  private final Map<String, CommandDefinition> signatures = new LinkedHashMap<>();
  private final CommandInfo commandInfo;

  /** One whose clock stands at 0. */
  public CommandTable(boolean allowFlush) {
    this(allowFlush, Optional::empty, () -> ClusterTime.at(0));
  }

  /**
   * @param outage says why the node cannot serve, if it cannot
   * @param clock is empty while the node cannot tell the time
   */
  public CommandTable(
      boolean allowFlush,
      Supplier<Optional<String>> outage,
      Supplier<Optional<ClusterTime>> clock) {
    var expiry = new ExpiryCommands(clock);
    add("get", 2, READS_ONE, in -> eachKey(in, Op.Get::new, ReplyShape.FIRST_VALUE));
    add("mget", -2, READS_ALL, in -> eachKey(in, Op.GetOrNull::new, ReplyShape.ALL_VALUES));
    add("exists", -2, READS_ALL, in -> eachKey(in, Op.Exists::new, ReplyShape.SUM));
    add("type", 2, READS_ONE, in -> eachKey(in, Op.TypeOf::new, ReplyShape.TYPE_NAME));
    add("strlen", 2, READS_ONE, in -> eachKey(in, Op.Length::new, ReplyShape.SUM));
    add("getrange", 4, READS_ONE, DataCommands::getRange);
    add("substr", 4, READS_ONE, DataCommands::getRange);
    add("set", -3, WRITES_ONE, expiry::set);
    add("setnx", 3, WRITES_ONE, DataCommands::setIfAbsent);
    add("getset", 3, WRITES_ONE, DataCommands::getAndSet);
    add("getdel", 2, WRITES_ONE, DataCommands::getAndDelete);
    add("del", -2, WRITES_ALL, in -> eachKey(in, Op.Delete::new, ReplyShape.SUM));
    add("unlink", -2, WRITES_ALL, in -> eachKey(in, Op.Delete::new, ReplyShape.SUM));
    add("rename", 3, WRITES_TWO, in -> new Call.Rename(in.key(), in.key(), false));
    add("renamenx", 3, WRITES_TWO, in -> new Call.Rename(in.key(), in.key(), true));
    add("append", 3, WRITES_ONE, DataCommands::append);
    add("setrange", 4, WRITES_ONE, DataCommands::setRange);
    add("incr", 2, WRITES_ONE, in -> increment(in.key(), 1));
    add("incrby", 3, WRITES_ONE, in -> increment(in.key(), in.integer()));
    add("incrbyfloat", 3, WRITES_ONE, DataCommands::incrementFloat);
    add("decr", 2, WRITES_ONE, in -> decrement(in.key(), 1));
    add("decrby", 3, WRITES_ONE, in -> decrement(in.key(), in.integer()));
    add("mset", -3, WRITES_PAIRS, DataCommands::setAll);
    add("msetnx", -3, WRITES_PAIRS, DataCommands::setAllIfAbsent);

    add("delifeq", 3, WRITES_ONE, DataCommands::deleteIfEqual);
    add("setex", 4, WRITES_ONE, in -> expiry.setExpiring(in, Form.EX, "setex"));
    add("psetex", 4, WRITES_ONE, in -> expiry.setExpiring(in, Form.PX, "psetex"));
    add("getex", -2, WRITES_ONE, expiry::getExpiring);
    add("expire", -3, WRITES_ONE, in -> expiry.expire(in, Form.EX, "expire"));
    add("pexpire", -3, WRITES_ONE, in -> expiry.expire(in, Form.PX, "pexpire"));
    add("expireat", -3, WRITES_ONE, in -> expiry.expire(in, Form.EXAT, "expireat"));
    add("pexpireat", -3, WRITES_ONE, in -> expiry.expire(in, Form.PXAT, "pexpireat"));
    add("persist", 2, WRITES_ONE, in -> eachKey(in, Op.Persist::new, ReplyShape.SUM));
    add("ttl", 2, READS_ONE, in -> expiry.timeLeft(in, Form.EX));
    add("pttl", 2, READS_ONE, in -> expiry.timeLeft(in, Form.PX));
    add("expiretime", 2, READS_ONE, in -> expiry.timeLeft(in, Form.EXAT));
    add("pexpiretime", 2, READS_ONE, in -> expiry.timeLeft(in, Form.PXAT));

    add("xlen", 2, READS_ONE, in -> eachKey(in, Op.CountEntries::new, ReplyShape.STREAM_LENGTH));
    add("xrange", -4, READS_ONE, in -> StreamCommands.range(in, false));
    add("xrevrange", -4, READS_ONE, in -> StreamCommands.range(in, true));
    add("xtrim", -4, WRITES_ONE, StreamCommands::trim);

    add("multi", 1, NONE, _ -> Call.Control.MULTI);
    add("exec", 1, NONE, _ -> Call.Control.EXEC);
    add("discard", 1, NONE, _ -> Call.Control.DISCARD);
    add("watch", -2, READS_ALL, in -> new Call.Watch(in.each(Arguments::key)));
    add("unwatch", 1, NONE, _ -> Call.Control.UNWATCH);
    add("txn", -4, WRITES_OTHERS, TransactionCommands::run);
    add("txn.status", 2, NONE, TransactionCommands::status);

    add("scan", -2, NONE, KeyspaceCommands::scan);
    add("keys", 2, NONE, KeyspaceCommands::keys);
    add("dbsize", 1, NONE, _ -> KeyspaceCommands.size());
    add("flushdb", -1, WRITES_OTHERS, in -> KeyspaceCommands.flush(in, allowFlush));
    add("flushall", -1, WRITES_OTHERS, in -> KeyspaceCommands.flush(in, allowFlush));

    add("ping", -1, NONE, in -> SessionCommands.ping(in, outage.get()));
    add("time", 1, NONE, _ -> expiry.time());
    add("echo", 2, NONE, SessionCommands::echo);
    add("quit", -1, NONE, _ -> new ParsedRequest.Goodbye(RespReply.OK));
    add("hello", -1, NONE, SessionCommands::hello);
    add("auth", -2, NONE, SessionCommands::auth);
    add("acl", -2, NONE, AclCommands::parse);
    add("select", 2, NONE, SessionCommands::select);
    add("client", -2, NONE, SessionCommands::client);
    add("info", -1, NONE, SessionCommands::info);
    add("command", -1, NONE, this::describe);
    add("config", -3, NONE, NodeCommands::config);
    add("function", -2, NONE, NodeCommands::function);
    add("nodes", 1, NONE, _ -> new ParsedRequest.Report(new NodeRequest.ListNodes()));
    add("slowlog", -2, NONE, NodeCommands::slowLog);
    add("piecewise", -2, NONE, in -> new ParsedRequest.Admin(in.each(Arguments::word)));
    commandInfo = new CommandInfo(signatures.values());
  }

  public List<String> names() {
    return List.copyOf(signatures.keySet());
  }

  /** Never fails: a request that makes no sense becomes a call that is answered with an error. */
  public ParsedRequest parse(List<Bytes> words) {
    var in = new Arguments(words);
    CommandDefinition commandDefinition = signatures.get(in.name());
    if (commandDefinition == null) {
      return new Call.Refused(
          in.latest().equalsIgnoreCase("xadd") ? StreamCommands.PLAIN_ADD : in.unknownCommand());
    }
    if (!commandDefinition.admits(words.size())) {
      return new Call.Refused(ErrorReplies.wrongArity(commandDefinition.name()));
    }
    try {
      return commandDefinition.parser().apply(in);
    } catch (InvalidCommand invalidCommand) {
      return invalidCommand.call() instanceof Call.Refused(RespReply.Problem problem)
          ? refuse(words.getFirst(), problem)
          : invalidCommand.call();
    }
  }

  /** What takes the place of a command that is refused. */
  public static Call refuse(Bytes name, RespReply.Problem problem) {
    return Arguments.text(name).equalsIgnoreCase("watch")
        ? new Call.RefusedWatch(problem, List.of())
        : new Call.Refused(problem);
  }

  private void add(
      String name,
      int arity,
      CommandDefinition.Keys keys,
      Function<Arguments, ParsedRequest> parser) {
    signatures.put(name, new CommandDefinition(name, arity, keys, parser));
  }

  private Call describe(Arguments in) {
    return new Call.Local(
        in.accept("getkeys") ? keysOf(in.each(Arguments::word)) : commandInfo.answer(in));
  }

  private RespReply keysOf(List<Bytes> words) {
    if (words.isEmpty()) {
      throw InvalidCommand.refusing(ErrorReplies.wrongArity("command|getkeys"));
    }
    // COMMAND itself has none, and could be nested without end.
    boolean isNested = Arguments.text(words.getFirst()).equalsIgnoreCase("command");
    List<KeyUse> uses =
        switch (isNested ? Call.Control.UNWATCH : parse(words)) {
          case Call.Refused(RespReply.Problem problem) -> throw InvalidCommand.failing(problem);
          case Call.Failing(RespReply.Problem problem) -> throw InvalidCommand.failing(problem);
          case Call call -> KeyUse.allIn(call);
          default -> List.of();
        };
    if (uses.isEmpty()) {
      throw InvalidCommand.failing("The command has no key arguments");
    }
    return new RespReply.Array(
        uses.stream().map(KeyUse::key).distinct().<RespReply>map(RespReply.Bulk::new).toList());
  }
}
