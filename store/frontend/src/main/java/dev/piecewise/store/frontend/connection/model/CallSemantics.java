package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.model.SerialStore;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.command.ResultReplies;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What calls do to the data, each in one step, as a single Redis would run them. */
final class CallSemantics {
  private final SerialStore store;

  CallSemantics(Map<Bytes, VersionedValue> opening) {
    store = new SerialStore(opening);
  }

  long version(Bytes key) {
    return store.cell(key).version();
  }

  CallStage perform(CallStage callStage) {
    return switch (callStage) {
      case CallStage.Ready(Call.Concurrent(Command.RunOnce transaction)) -> runOnce(transaction);
      case CallStage.Ready(Call.Concurrent(Command.Status(Bytes id))) -> answered(store.status(id));
      case CallStage.Declining(Command.RunOnce transaction, CommandResult decline) ->
          answered(store.refusal(transaction).orElseGet(() -> store.record(transaction, decline)));
      case CallStage.Ready(Call call) -> new CallStage.Done(runAlone(call), true);
      case CallStage.Transaction transaction -> new CallStage.Done(exec(transaction), true);
      case CallStage.Waiting _, CallStage.Done _ ->
          throw new IllegalStateException(callStage.toString());
    };
  }

  private CallStage runOnce(Command.RunOnce transaction) {
    Optional<CommandResult> refusal = store.refusal(transaction);
    if (refusal.isPresent()) {
      return answered(refusal.get());
    }
    CommandResult commandResult = store.runWithReceipt(transaction.ops());
    return commandResult instanceof CommandResult.Declined
        ? new CallStage.Declining(transaction, commandResult)
        : answered(store.record(transaction, commandResult));
  }

  private static CallStage answered(CommandResult commandResult) {
    return new CallStage.Done(ResultReplies.ofTransaction(commandResult), true);
  }

  private RespReply runAlone(Call call) {
    var draft = new Draft();
    RespReply respReply = draft.run(call);
    draft.commit();
    return respReply;
  }

  private RespReply exec(CallStage.Transaction transaction) {
    if (transaction.watched().stream().anyMatch(watch -> version(watch.key()) != watch.version())) {
      return RespReply.Null.ARRAY;
    }
    for (Call call : transaction.calls()) {
      if (call instanceof Call.Failing(RespReply.Problem problem)) {
        return ErrorReplies.aborted(problem);
      }
    }
    var draft = new Draft();
    var replies = new ArrayList<RespReply>();
    for (Call call : transaction.calls()) {
      replies.add(draft.run(call));
      if (replies.getLast() instanceof RespReply.Problem problem) {
        return ErrorReplies.aborted(problem);
      }
    }
    draft.commit();
    return new RespReply.Array(List.copyOf(replies));
  }

  /** Commands that see each other's writes, before anyone else does. */
  private final class Draft {
    private final TreeMap<Bytes, VersionedValue> written = new TreeMap<>();
    private final List<Op> held = new ArrayList<>();

    RespReply run(Call call) {
      return switch (call) {
        case Call.Local(RespReply respReply) -> respReply;
        case Call.Data data ->
            switch (apply(data.ops())) {
              case OpEvaluator.AllHeld all -> data.shape().of(all.results());
              case OpEvaluator.FailedAt failed -> ErrorReplies.of(failed.why());
            };
        case Call.SetAllIfAbsent(List<Op.Set> sets) -> {
          if (sets.stream().anyMatch(set -> cell(set.key()).isPresent())) {
            yield new RespReply.Count(0);
          }
          apply(sets);
          yield new RespReply.Count(1);
        }
        case Call.Rename rename -> rename(rename);
        default -> throw new UnexpectedInput("the model leaves out SCAN, DBSIZE and FLUSHALL");
      };
    }

    private RespReply rename(Call.Rename rename) {
      Optional<Bytes> value = cell(rename.from()).value();
      if (value.isEmpty()) {
        return ErrorReplies.NO_SUCH_KEY;
      }
      if (rename.ifAbsent() && cell(rename.to()).isPresent()) {
        return new RespReply.Count(0);
      }
      if (!rename.from().equals(rename.to())) {
        Optional<Expiry> expiry = cell(rename.from()).expiry();
        apply(List.of(new Op.Set(rename.to(), value.get()), new Op.Delete(rename.from())));
        expiry.ifPresent(it -> apply(List.of(new Op.ExpireAt(rename.to(), it.atMillis()))));
      }
      return rename.ifAbsent() ? new RespReply.Count(1) : RespReply.OK;
    }

    void commit() {
      store.run(held);
    }

    private OpEvaluator.Run apply(List<? extends Op> ops) {
      OpEvaluator.Run run = OpEvaluator.run(ops, this::cell);
      if (run instanceof OpEvaluator.AllHeld all) {
        written.putAll(all.writes());
        held.addAll(ops);
      }
      return run;
    }

    private VersionedValue cell(Bytes key) {
      return written.getOrDefault(key, store.cell(key));
    }
  }
}
