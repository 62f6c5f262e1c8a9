package dev.piecewise.store.server.connection;

import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.command.Answers;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.resp.Reply;
import java.util.List;
import java.util.stream.Stream;

/** The jobs that are one call and one request. */
final class SingleJobs {
  private SingleJobs() {}

  record Keyspace(Call.Keyspace call) implements Job {
    @Override
    public Command request() {
      return call.command();
    }

    @Override
    public List<Reply> take(Answer answer) {
      return List.of(Answers.ofKeyspace(answer, call.match()));
    }
  }

  /** Outside MULTI, nothing else has to commit when a key is there, so a decline is the answer. */
  record SetAllIfAbsent(Call.SetAllIfAbsent call) implements Job {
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
    public List<Reply> take(Answer answer) {
      return List.of(
          switch (answer) {
            case Answer.Committed _ -> new Reply.Count(1);
            case Answer.Declined _ -> new Reply.Count(0);
            default -> Answers.unsettled(answer);
          });
    }
  }
}
