package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Failure;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Result;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.command.Answers;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Problems;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * An EXEC, as one transaction: a condition for each watched key, then the queued commands.
 *
 * <p>Each operation sees only its own key, so an MSETNX cannot be decided while the transaction
 * runs. Instead its outcome is guessed, and the guess becomes a condition. The store names the
 * first false operation, so each decline corrects the earliest wrong guess, and any other decline
 * comes with every guess before it right.
 */
final class Exec implements Job {
  private final List<Op> watched;
  private final List<Call> calls;

  /** The error of a command that cannot run. Then only the watched keys matter. */
  private final Optional<Reply.Problem> failing;

  /** For each MSETNX that is guessed to write nothing, by position: a key thought to be there. */
  private final TreeMap<Integer, Bytes> obstacles = new TreeMap<>();

  private long guessesLeft;
  private boolean guessedWrong;

  Exec(List<Op> watched, List<Call> queued, int spareGuesses) {
    this.watched = watched;
    this.failing =
        queued.stream()
            .filter(Call.Failing.class::isInstance)
            .map(call -> ((Call.Failing) call).problem())
            .findFirst();
    this.calls = failing.isPresent() ? List.of() : queued;
    this.guessesLeft = calls.stream().filter(Call.SetAllIfAbsent.class::isInstance).count();
    this.guessesLeft += spareGuesses;
  }

  @Override
  public Command request() {
    var ops = new ArrayList<>(watched);
    for (int position = 0; position < calls.size(); position++) {
      ops.addAll(opsAt(position));
    }
    return new Command.Run(List.copyOf(ops));
  }

  @Override
  public List<Reply> take(Answer answer) {
    guessedWrong = false;
    return switch (answer) {
      case Answer.Committed _ when failing.isPresent() -> List.of(Problems.aborted(failing.get()));
      case Answer.Committed(List<Result> results) -> List.of(replies(results));
      case Answer.Declined(int index, _) when index < watched.size() -> List.of(Reply.Null.ARRAY);
      case Answer.Declined(int index, Failure why) when why == Failure.CONDITION ->
          guessAgain(index);
      case Answer.Declined(_, Failure why) -> List.of(Problems.aborted(Problems.of(why)));
      default -> List.of(Answers.unsettled(answer));
    };
  }

  @Override
  public boolean goesOn() {
    return guessedWrong;
  }

  private List<Op> opsAt(int position) {
    return switch (calls.get(position)) {
      case Call.Data data -> data.ops();
      case Call.SetAllIfAbsent _ when obstacles.containsKey(position) ->
          List.of(new Op.IfPresent(obstacles.get(position)));
      case Call.SetAllIfAbsent all -> new SingleJobs.SetAllIfAbsent(all).ops();
      default -> List.of();
    };
  }

  private Reply replies(List<Result> results) {
    var replies = new ArrayList<Reply>();
    int from = watched.size();
    for (int position = 0; position < calls.size(); position++) {
      int to = from + opsAt(position).size();
      replies.add(
          switch (calls.get(position)) {
            case Call.Data data -> data.shape().of(results.subList(from, to));
            case Call.Local(Reply reply) -> reply;
            default -> new Reply.Count(obstacles.containsKey(position) ? 0 : 1);
          });
      from = to;
    }
    return new Reply.Array(List.copyOf(replies));
  }

  private List<Reply> guessAgain(int falseIndex) {
    if (guessesLeft == 0) {
      return List.of(Problems.TRY_AGAIN);
    }
    int position = 0;
    int index = falseIndex - watched.size();
    while (index >= opsAt(position).size()) {
      index -= opsAt(position++).size();
    }
    if (opsAt(position).get(index) instanceof Op.IfAbsent(Bytes key)) {
      obstacles.put(position, key);
    } else {
      obstacles.remove(position);
    }
    guessesLeft--;
    guessedWrong = true;
    return List.of();
  }
}
