package dev.piecewise.store.server.connection;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ResultReplies;
import dev.piecewise.store.server.resp.RespReply;
import java.util.List;
import java.util.stream.Stream;

/** The jobs that are one call and one request. */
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
