package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ErrorReplies;
import dev.piecewise.store.server.command.RequestLimits;
import dev.piecewise.store.server.command.ResultReplies;
import dev.piecewise.store.server.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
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

    long heldBytes() {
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
