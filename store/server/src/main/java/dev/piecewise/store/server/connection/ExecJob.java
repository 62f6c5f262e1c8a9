package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.ErrorReplies;
import dev.piecewise.store.server.command.ResultReplies;
import dev.piecewise.store.server.resp.RespReply;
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
final class ExecJob implements ConnectionJob {
  private final List<Op> watched;
  private final List<Call> calls;

  /** The error of a command that cannot run. Then only the watched keys matter. */
  private final Optional<RespReply.Problem> failing;

  /** For each MSETNX that is guessed to write nothing, by position: a key thought to be there. */
  private final TreeMap<Integer, Bytes> obstacles = new TreeMap<>();

  private long guessesLeft;
  private boolean guessedWrong;

  ExecJob(List<Op> watched, List<Call> queued, int spareGuesses) {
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
  public List<RespReply> take(CommandResult commandResult) {
    guessedWrong = false;
    return switch (commandResult) {
      case CommandResult.Committed _ when failing.isPresent() ->
          List.of(ErrorReplies.aborted(failing.get()));
      case CommandResult.Committed(List<OpResult> results) -> List.of(replies(results));
      case CommandResult.Declined(int index, _) when index < watched.size() ->
          List.of(RespReply.Null.ARRAY);
      case CommandResult.Declined(int index, OpFailure why) when why == OpFailure.CONDITION ->
          guessAgain(index);
      case CommandResult.Declined(_, OpFailure why) ->
          List.of(ErrorReplies.aborted(ErrorReplies.of(why)));
      default -> List.of(ResultReplies.unsettled(commandResult));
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
      case Call.SetAllIfAbsent all -> new SingleCallJobs.SetAllIfAbsent(all).ops();
      default -> List.of();
    };
  }

  private RespReply replies(List<OpResult> results) {
    var replies = new ArrayList<RespReply>();
    int from = watched.size();
    for (int position = 0; position < calls.size(); position++) {
      int to = from + opsAt(position).size();
      replies.add(
          switch (calls.get(position)) {
            case Call.Data data -> data.shape().of(results.subList(from, to));
            case Call.Local(RespReply respReply) -> respReply;
            default -> new RespReply.Count(obstacles.containsKey(position) ? 0 : 1);
          });
      from = to;
    }
    return new RespReply.Array(List.copyOf(replies));
  }

  private List<RespReply> guessAgain(int falseIndex) {
    if (guessesLeft == 0) {
      return List.of(ErrorReplies.REFUSED);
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
