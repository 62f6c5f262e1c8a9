package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.KeyType;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.Glob;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The jobs that are one call. */
final class SingleCallJobs {
  private SingleCallJobs() {}

  record Keyspace(Call.Keyspace call) implements ConnectionJob {
    @Override
    public Command request() {
      return call.command();
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      return List.of(ResultReplies.ofKeyspace(commandResult, call.match()));
    }
  }

  /** A scan for one type. A page names only keys, so their types are read next. */
  static final class TypedScan implements ConnectionJob {
    private final Call.Keyspace call;

    /** Null unless the types of its keys are being read. */
    private CommandResult.Keys page;

    TypedScan(Call.Keyspace call) {
      this.call = call;
    }

    @Override
    public Command request() {
      return page == null
          ? call.command()
          : new Command.Run(page.keys().stream().<Op>map(Op.TypeOf::new).toList());
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      CommandResult answer = commandResult;
      if (commandResult instanceof CommandResult.Keys(long cursor, List<Bytes> keys)) {
        page = new CommandResult.Keys(cursor, keys.stream().filter(call.match()::matches).toList());
        return List.of();
      } else if (commandResult instanceof CommandResult.Committed(List<OpResult> types)) {
        answer =
            new CommandResult.Keys(
                page.cursor(),
                IntStream.range(0, types.size())
                    .filter(index -> KeyType.in(types.get(index)) == call.type().orElseThrow())
                    .mapToObj(page.keys()::get)
                    .toList());
      }
      page = null;
      return List.of(ResultReplies.ofKeyspace(answer, Glob.EVERYTHING));
    }

    @Override
    public boolean goesOn() {
      return page != null;
    }
  }

  static final class AllKeys implements ConnectionJob {
    private final Call.AllKeys call;
    private final List<RespReply> keys = new ArrayList<>();
    private long cursor;
    private long bytes;

    AllKeys(Call.AllKeys call) {
      this.call = call;
    }

    @Override
    public Command request() {
      return new Command.Scan(cursor, call.first().count(), call.first().prefix());
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      cursor = 0;
      if (!(commandResult instanceof CommandResult.Keys page)) {
        return List.of(ResultReplies.unsettled(commandResult));
      }
      if (page.cursor() == KeyRanges.LOST) {
        return List.of(ErrorReplies.REFUSED);
      }
      for (Bytes key : page.keys()) {
        if (call.match().matches(key)) {
          keys.add(new RespReply.Bulk(key));
          bytes += RespReply.weight(keys.getLast());
        }
      }
      if (bytes > RequestLimits.LISTED_KEY_BYTES) {
        return List.of(RespReply.error("KEYS would list more than 8 MiB; use SCAN"));
      }
      cursor = page.cursor();
      return goesOn() ? List.of() : List.of(new RespReply.Array(List.copyOf(keys)));
    }

    @Override
    public boolean goesOn() {
      return cursor != 0;
    }

    @Override
    public long heldBytes() {
      return bytes;
    }
  }

  /** Outside MULTI, nothing else has to commit when a key is there, so a decline is the answer. */
  record SetAllIfAbsent(Call.SetAllIfAbsent call) implements ConnectionJob {
    /** The writes, behind a condition for each key. */
    List<Op> ops() {
      Stream<Op> conditions = call.sets().stream().map(set -> new Op.IfAbsent(set.key()));
      return Stream.concat(conditions, call.sets().stream()).toList();
    }

    @Override
    public Command request() {
      return new Command.Run(ops());
    }

    @Override
    public List<RespReply> take(CommandResult commandResult) {
      return List.of(
          switch (commandResult) {
            case CommandResult.Committed _ -> new RespReply.Count(1);
            case CommandResult.Declined _ -> new RespReply.Count(0);
            default -> ResultReplies.unsettled(commandResult);
          });
    }
  }
}
