package dev.piecewise.store.server.connection.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.model.SerialStore;
import dev.piecewise.store.server.command.Answers;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Problems;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What calls do to the data, each in one step, as a single Redis would run them. */
final class Effects {
  private final SerialStore store;

  Effects(Map<Bytes, Cell> opening) {
    store = new SerialStore(opening);
  }

  long version(Bytes key) {
    return store.cell(key).version();
  }

  Stage perform(Stage stage) {
    return switch (stage) {
      case Stage.Ready(Call.Concurrent(Command.RunOnce transaction)) -> runOnce(transaction);
      case Stage.Ready(Call.Concurrent(Command.Status(Bytes id))) -> answered(store.status(id));
      case Stage.Declining(Command.RunOnce transaction, Answer decline) ->
          answered(store.refusal(transaction).orElseGet(() -> store.record(transaction, decline)));
      case Stage.Ready(Call call) -> new Stage.Done(runAlone(call), true);
      case Stage.Transaction transaction -> new Stage.Done(exec(transaction), true);
      case Stage.Waiting _, Stage.Done _ -> throw new IllegalStateException(stage.toString());
    };
  }

  private Stage runOnce(Command.RunOnce transaction) {
    Optional<Answer> refusal = store.refusal(transaction);
    if (refusal.isPresent()) {
      return answered(refusal.get());
    }
    Answer answer = store.run(transaction.ops());
    return answer instanceof Answer.Declined
        ? new Stage.Declining(transaction, answer)
        : answered(store.record(transaction, new Answer.Committed(List.of())));
  }

  private static Stage answered(Answer answer) {
    return new Stage.Done(Answers.ofTransaction(answer), true);
  }

  private Reply runAlone(Call call) {
    var draft = new Draft();
    Reply reply = draft.run(call);
    draft.commit();
    return reply;
  }

  private Reply exec(Stage.Transaction transaction) {
    if (transaction.watched().stream().anyMatch(watch -> version(watch.key()) != watch.version())) {
      return Reply.Null.ARRAY;
    }
    for (Call call : transaction.calls()) {
      if (call instanceof Call.Failing(Reply.Problem problem)) {
        return Problems.aborted(problem);
      }
    }
    var draft = new Draft();
    var replies = new ArrayList<Reply>();
    for (Call call : transaction.calls()) {
      replies.add(draft.run(call));
      if (replies.getLast() instanceof Reply.Problem problem) {
        return Problems.aborted(problem);
      }
    }
    draft.commit();
    return new Reply.Array(List.copyOf(replies));
  }

  /** Commands that see each other's writes, before anyone else does. */
  private final class Draft {
    private final TreeMap<Bytes, Cell> written = new TreeMap<>();
    private final List<Op> held = new ArrayList<>();

    Reply run(Call call) {
      return switch (call) {
        case Call.Local(Reply reply) -> reply;
        case Call.Data data ->
            switch (apply(data.ops())) {
              case Meaning.AllHeld all -> data.shape().of(all.results());
              case Meaning.FailedAt failed -> Problems.of(failed.why());
            };
        case Call.SetAllIfAbsent(List<Op.Set> sets) -> {
          if (sets.stream().anyMatch(set -> cell(set.key()).isPresent())) {
            yield new Reply.Count(0);
          }
          apply(sets);
          yield new Reply.Count(1);
        }
        default -> throw new UnexpectedInput("the model leaves out SCAN, DBSIZE and FLUSHALL");
      };
    }

    void commit() {
      store.run(held);
    }

    private Meaning.Run apply(List<? extends Op> ops) {
      Meaning.Run run = Meaning.run(ops, this::cell);
      if (run instanceof Meaning.AllHeld all) {
        written.putAll(all.writes());
        held.addAll(ops);
      }
      return run;
    }

    private Cell cell(Bytes key) {
      return written.getOrDefault(key, store.cell(key));
    }
  }
}
