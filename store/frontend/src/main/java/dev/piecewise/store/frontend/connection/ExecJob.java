package dev.piecewise.store.frontend.connection;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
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
 * comes with every guess before it right. {@link Renames} read their keys first.
 */
final class ExecJob implements ConnectionJob {
  /** Each wrong guess costs a whole attempt, so after this many the keys are read. */
  private static final int WRONG_GUESSES_BEFORE_READING = 4;

  private final List<Op> watched;
  private List<Call> calls;
  private Renames renames;

  /** The error of a command that cannot run. Then only the watched keys matter. */
  private Optional<RespReply.Problem> failing;

  /** For each MSETNX that is guessed to write nothing, by position: a key thought to be there. */
  private final TreeMap<Integer, Bytes> obstacles = new TreeMap<>();

  /** Whether it is one command outside MULTI, whose reply is that command's own. */
  private boolean alone;

  private long guessesLeft;
  private int wrongGuesses;
  private boolean hasReadObstacles;

  /** The position of the guess that was last corrected. Those before it were right. */
  private int corrected = -1;

  private boolean goesOn;

  ExecJob(List<Op> watched, List<Call> queued, int spareGuesses) {
    this.watched = watched;
    this.failing =
        queued.stream()
            .filter(Call.Failing.class::isInstance)
            .map(call -> ((Call.Failing) call).problem())
            .findFirst();
    this.calls = failing.isPresent() ? List.of() : queued;
    this.renames = new Renames(calls);
    this.guessesLeft = guesses() + spareGuesses;
  }

  private long guesses() {
    return calls.stream().filter(Call.SetAllIfAbsent.class::isInstance).count();
  }

  static ExecJob alone(Call.Rename rename) {
    var job = new ExecJob(List.of(), List.of(rename), 0);
    job.alone = true;
    return job;
  }

  /** At most how many bytes its requests have that the client did not send, nor the store. */
  long builtBytes() {
    return renames.reads().isEmpty() ? 0 : Renames.builtBytes(calls);
  }

  @Override
  public Command request() {
    if (mustReadObstacles()) {
      return new Command.Run(Obstacles.readsFor(calls));
    }
    if (renames.mustRead()) {
      return new Command.Run(renames.reads());
    }
    var ops = new ArrayList<>(watched);
    ops.addAll(renames.conditions());
    plan().forEach(call -> ops.addAll(call.ops()));
    return new Command.Run(List.copyOf(ops));
  }

  @Override
  public List<RespReply> take(CommandResult commandResult) {
    List<RespReply> replies = answer(commandResult);
    goesOn = replies.isEmpty();
    return replies;
  }

  private List<RespReply> answer(CommandResult commandResult) {
    return switch (commandResult) {
      case CommandResult.Committed(List<OpResult> results) when mustReadObstacles() ->
          guessAll(results);
      case CommandResult.Committed(List<OpResult> results) when renames.mustRead() ->
          learn(results);
      case CommandResult.Committed _ when failing.isPresent() -> abort(failing.get());
      case CommandResult.Committed(List<OpResult> results) -> List.of(replies(results));
      case CommandResult.Declined _ when mustReadObstacles() -> {
        // The values are too large to read together, so it goes on guessing one by one.
        wrongGuesses++;
        yield List.of();
      }
      case CommandResult.Declined(_, OpFailure why) when renames.mustRead() ->
          failUnlessTouched(ErrorReplies.of(why));
      case CommandResult.Declined(int index, _) when index < watched.size() ->
          List.of(RespReply.Null.ARRAY);
      case CommandResult.Declined(int index, OpFailure why) when why == OpFailure.CONDITION ->
          guessAgain(index);
      case CommandResult.Declined(_, OpFailure why) -> abort(ErrorReplies.of(why));
      default -> List.of(ResultReplies.unsettled(commandResult));
    };
  }

  @Override
  public boolean goesOn() {
    return goesOn;
  }

  private boolean mustReadObstacles() {
    return wrongGuesses == WRONG_GUESSES_BEFORE_READING;
  }

  private List<RespReply> guessAll(List<OpResult> results) {
    wrongGuesses = 0;
    // A guess that names the wrong key takes two corrections.
    guessesLeft += hasReadObstacles ? 0 : guesses();
    hasReadObstacles = true;
    Obstacles.guessBehind(corrected, results, calls, obstacles);
    return abortIfTooLarge();
  }

  private List<RespReply> learn(List<OpResult> results) {
    renames.learn(results);
    return abortIfTooLarge();
  }

  /** The queue has counted all but the values that renames move. */
  private List<RespReply> abortIfTooLarge() {
    long bytes =
        renames.reads().isEmpty()
            ? 0
            : plan().stream().mapToLong(call -> RequestLimits.bytesOf(call.ops())).sum();
    return RequestLimits.brokenBy(0, 0, bytes).map(this::failUnlessTouched).orElse(List.of());
  }

  /** For a failure that was found without the watched keys, which come first. */
  private List<RespReply> failUnlessTouched(RespReply.Problem cause) {
    if (watched.isEmpty()) {
      return abort(cause);
    }
    failing = Optional.of(cause);
    calls = List.of();
    renames = new Renames(calls);
    wrongGuesses = 0;
    return List.of();
  }

  private List<RespReply> abort(RespReply.Problem cause) {
    return List.of(alone ? cause : ErrorReplies.aborted(cause));
  }

  private List<Renames.Planned> plan() {
    return renames.plan(calls, this::plannedAt);
  }

  private Renames.Planned plannedAt(int position) {
    return switch (calls.get(position)) {
      case Call.Data data -> new Renames.Planned(data.ops(), null);
      case Call.SetAllIfAbsent _ when obstacles.containsKey(position) ->
          new Renames.Planned(
              List.of(new Op.IfPresent(obstacles.get(position))), new RespReply.Count(0));
      case Call.SetAllIfAbsent all ->
          new Renames.Planned(new SingleCallJobs.SetAllIfAbsent(all).ops(), new RespReply.Count(1));
      case Call call -> new Renames.Planned(List.of(), ((Call.Local) call).reply());
    };
  }

  private RespReply replies(List<OpResult> results) {
    var replies = new ArrayList<RespReply>();
    int from = watched.size() + renames.conditions().size();
    for (Renames.Planned planned : plan()) {
      int to = from + planned.ops().size();
      replies.add(
          calls.get(replies.size()) instanceof Call.Data data
              ? data.shape().of(results.subList(from, to))
              : planned.reply());
      from = to;
    }
    return alone ? replies.getFirst() : new RespReply.Array(List.copyOf(replies));
  }

  /** Renames read again as often as it takes, until the request's time is up. */
  private List<RespReply> guessAgain(int falseIndex) {
    int index = falseIndex - watched.size() - renames.conditions().size();
    if (index < 0) {
      renames.forget();
      return List.of();
    }
    List<Renames.Planned> plan = plan();
    int position = 0;
    while (index >= plan.get(position).ops().size()) {
      index -= plan.get(position++).ops().size();
    }
    if (plan.get(position).reply() instanceof RespReply.Problem problem) {
      return abort(problem);
    }
    if (guessesLeft == 0) {
      return List.of(ErrorReplies.REFUSED);
    }
    if (plan.get(position).ops().get(index) instanceof Op.IfAbsent(Bytes key)) {
      obstacles.put(position, key);
    } else {
      obstacles.remove(position);
    }
    corrected = position;
    guessesLeft--;
    wrongGuesses++;
    return abortIfTooLarge();
  }
}
