package dev.piecewise.store.frontend.connection.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.ErrorReplies;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What clients are promised, behind every connection's address. Each call takes effect in one step,
 * between when it is sent and when it is answered. One client's calls do so in order, except that a
 * TXN call may pass earlier TXN calls and reads, and a read may pass those of them that share no
 * key with it. REFUSED, or TRYAGAIN for a TXN call, means no effect; INDOUBT, or a crash, means
 * that the step may come at any later time.
 *
 * <p>It knows nothing of batches or guesses. It leaves out the size limits, and what only the
 * store's model has to say: deadlines, forgetting, and the commands on the whole keyspace.
 */
public final class ConnectionModel implements SharedModel<SocketProtocol.Input> {
  private final CallSemantics callSemantics;
  private final TreeMap<Ref<?>, ModelSession> conversations =
      new TreeMap<>((one, other) -> one.toString().compareTo(other.toString()));
  private final List<CallStage> inDoubt = new ArrayList<>();

  /** After a crash a client's calls may go on taking effect, still in their order. */
  private final List<ModelSession> cutOff = new ArrayList<>();

  public ConnectionModel(Map<Bytes, VersionedValue> opening) {
    callSemantics = new CallSemantics(opening);
  }

  @Override
  public void receive(SocketProtocol.Input input, Context context) {
    ModelSession modelSession =
        conversations.computeIfAbsent(context.self(), _ -> new ModelSession());
    switch (input) {
      case SocketProtocol.Calls(List<Call> calls, _, _) -> {
        calls.forEach(call -> modelSession.stages.add(new CallStage.Waiting(call)));
        modelSession.advance();
      }
      // Any call may be refused. PauseMonitor says which must be.
      case SocketProtocol.Paused _ -> {}
      case SocketProtocol.Room _ -> {
        Require.ofSender(modelSession.awaitsRoom, "room is given only when it is awaited");
        modelSession.awaitsRoom = false;
      }
    }
  }

  @Override
  public void offer(Actions actions) {
    conversations.forEach((address, modelSession) -> offer(address, modelSession, actions));
    for (ModelSession modelSession : cutOff) {
      for (int position : modelSession.positionsThatMayTakeEffect()) {
        actions.may(
            "perform " + position + " of those cut off by crash " + cutOff.indexOf(modelSession),
            _ -> {
              perform(modelSession, position);
              forgetWhatNobodyHears();
            });
      }
    }
    for (CallStage callStage : inDoubt.stream().distinct().toList()) {
      actions.may(
          "late " + callStage,
          _ -> {
            inDoubt.remove(callStage);
            abandon(callSemantics.perform(callStage));
          });
    }
  }

  @Override
  public void crashed(int node, Crash crash) {
    for (Ref<?> address : List.copyOf(conversations.keySet())) {
      if (address.node() == node) {
        cutOff.add(conversations.remove(address));
      }
    }
    forgetWhatNobodyHears();
  }

  private void forgetWhatNobodyHears() {
    cutOff.forEach(modelSession -> modelSession.stages.removeIf(CallStage.Done.class::isInstance));
    cutOff.removeIf(modelSession -> modelSession.stages.isEmpty());
  }

  private void offer(Ref<?> address, ModelSession modelSession, Actions actions) {
    for (int position : modelSession.positionsThatMayTakeEffect()) {
      actions.will("perform " + position + " at " + address, _ -> perform(modelSession, position));
    }
    for (int position : modelSession.positionsAheadOfARead()) {
      offerEarlyFailures(address, modelSession, position, actions);
    }
    if (!modelSession.stages.isEmpty()) {
      offerReplies(address, modelSession, actions);
    }
    if (!modelSession.awaitsRoom) {
      actions.may(
          "await room at " + address,
          context -> {
            modelSession.awaitsRoom = true;
            context
                .at(address)
                .send(address.as(SocketProtocol.SOCKET), new SocketProtocol.AwaitRoom());
          });
    }
  }

  private void perform(ModelSession modelSession, int position) {
    CallStage callStage = modelSession.stages.get(position);
    if (callStage instanceof CallStage.Ready(Call.Watch(List<Bytes> keys))) {
      modelSession.watch(keys, callSemantics::version);
      modelSession.stages.set(position, new CallStage.Done(RespReply.OK));
    } else {
      modelSession.stages.set(position, callSemantics.perform(callStage));
    }
    modelSession.advance();
  }

  /** A call may fail before its reply is due, which shows in what a later read can see. */
  private void offerEarlyFailures(
      Ref<?> address, ModelSession modelSession, int position, Actions actions) {
    CallStage callStage = modelSession.stages.get(position);
    if (!(callStage instanceof CallStage.Declining)) {
      actions.mishap(
          "refuse " + position + " at " + address,
          _ -> {
            modelSession.stages.set(position, new CallStage.Done(refusalOf(callStage)));
            modelSession.advance();
          });
    }
    actions.mishap(
        "doubt " + position + " at " + address,
        _ -> {
          abandon(callStage);
          modelSession.stages.set(position, new CallStage.Done(ErrorReplies.IN_DOUBT));
          modelSession.advance();
        });
  }

  /**
   * Other failures are chosen only here, where they show, which keeps the model's hidden states
   * few.
   */
  private void offerReplies(Ref<?> address, ModelSession modelSession, Actions actions) {
    CallStage oldest = modelSession.stages.getFirst();
    if (oldest instanceof CallStage.Done done) {
      actions.will("reply at " + address, context -> reply(address, done.reply(), context));
    } else if (!(oldest instanceof CallStage.Declining)) {
      actions.mishap("refuse at " + address, context -> reply(address, refusalOf(oldest), context));
    }
    boolean doubtable =
        oldest instanceof CallStage.Done done
            ? done.doubtable()
            : !(oldest instanceof CallStage.Ready(Call.Watch _));
    if (doubtable) {
      actions.mishap(
          "doubt at " + address,
          context -> {
            abandon(oldest);
            reply(address, ErrorReplies.IN_DOUBT, context);
          });
    }
  }

  private static RespReply refusalOf(CallStage callStage) {
    return callStage instanceof CallStage.Ready(Call.Concurrent _)
        ? ErrorReplies.TRY_AGAIN
        : ErrorReplies.REFUSED;
  }

  private void reply(Ref<?> address, RespReply respReply, ModelContext context) {
    ModelSession modelSession = conversations.get(address);
    modelSession.stages.removeFirst();
    modelSession.advance();
    context
        .at(address)
        .send(address.as(SocketProtocol.SOCKET), new SocketProtocol.Replied(respReply));
  }

  private void abandon(CallStage callStage) {
    boolean mayWrite =
        switch (callStage) {
          case CallStage.Done _, CallStage.Ready(Call.Concurrent(Command.Status _)) -> false;
          case CallStage.Ready(Call.Data data) ->
              data.ops().stream().anyMatch(OpEvaluator::mayWrite);
          default -> true;
        };
    if (mayWrite) {
      inDoubt.add(callStage);
      inDoubt.sort(Comparator.comparing(CallStage::toString));
    }
  }
}
