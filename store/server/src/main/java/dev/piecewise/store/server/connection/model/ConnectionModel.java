package dev.piecewise.store.server.connection.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Problems;
import dev.piecewise.store.server.connection.Line;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What clients are promised, behind every connection's address. Each call takes effect in one step,
 * between when it is sent and when it is answered. One client's calls do so in order, except that a
 * TXN call may pass earlier TXN calls and reads, and a read may pass those of them that share no
 * key with it. TRYAGAIN means no effect; INDOUBT, or a crash, means that the step may come at any
 * later time.
 *
 * <p>It knows nothing of batches or guesses. It leaves out the size limits, and what only the
 * store's model has to say: deadlines, forgetting, and the commands on the whole keyspace.
 */
public final class ConnectionModel implements SharedModel<Line.Input> {
  private final Effects effects;
  private final TreeMap<Ref<?>, Conversation> conversations =
      new TreeMap<>((one, other) -> one.toString().compareTo(other.toString()));
  private final List<Stage> inDoubt = new ArrayList<>();

  /** After a crash a client's calls may go on taking effect, still in their order. */
  private final List<Conversation> cutOff = new ArrayList<>();

  public ConnectionModel(Map<Bytes, Cell> opening) {
    effects = new Effects(opening);
  }

  @Override
  public void receive(Line.Input input, Context context) {
    Conversation conversation =
        conversations.computeIfAbsent(context.self(), _ -> new Conversation());
    switch (input) {
      case Line.Calls(List<Call> calls) -> {
        calls.forEach(call -> conversation.stages.add(new Stage.Waiting(call)));
        conversation.advance();
      }
      case Line.Room _ -> {
        Require.ofSender(conversation.awaitsRoom, "room is given only when it is awaited");
        conversation.awaitsRoom = false;
      }
    }
  }

  @Override
  public void offer(Actions actions) {
    conversations.forEach((address, conversation) -> offer(address, conversation, actions));
    for (Conversation conversation : cutOff) {
      for (int position : conversation.positionsThatMayTakeEffect()) {
        actions.may(
            "perform " + position + " of those cut off by crash " + cutOff.indexOf(conversation),
            _ -> {
              perform(conversation, position);
              forgetWhatNobodyHears();
            });
      }
    }
    for (Stage stage : inDoubt.stream().distinct().toList()) {
      actions.may(
          "late " + stage,
          _ -> {
            inDoubt.remove(stage);
            abandon(effects.perform(stage));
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
    cutOff.forEach(conversation -> conversation.stages.removeIf(Stage.Done.class::isInstance));
    cutOff.removeIf(conversation -> conversation.stages.isEmpty());
  }

  private void offer(Ref<?> address, Conversation conversation, Actions actions) {
    for (int position : conversation.positionsThatMayTakeEffect()) {
      actions.will("perform " + position + " at " + address, _ -> perform(conversation, position));
    }
    for (int position : conversation.positionsAheadOfARead()) {
      offerEarlyFailures(address, conversation, position, actions);
    }
    if (!conversation.stages.isEmpty()) {
      offerReplies(address, conversation, actions);
    }
    if (!conversation.awaitsRoom) {
      actions.may(
          "await room at " + address,
          context -> {
            conversation.awaitsRoom = true;
            context.at(address).send(address.as(Line.SOCKET), new Line.AwaitRoom());
          });
    }
  }

  private void perform(Conversation conversation, int position) {
    Stage stage = conversation.stages.get(position);
    if (stage instanceof Stage.Ready(Call.Watch(List<Bytes> keys))) {
      conversation.watch(keys, effects::version);
      conversation.stages.set(position, new Stage.Done(Reply.OK));
    } else {
      conversation.stages.set(position, effects.perform(stage));
    }
    conversation.advance();
  }

  /** A call may fail before its reply is due, which shows in what a later read can see. */
  private void offerEarlyFailures(
      Ref<?> address, Conversation conversation, int position, Actions actions) {
    Stage stage = conversation.stages.get(position);
    if (!(stage instanceof Stage.Declining)) {
      actions.mishap(
          "refuse " + position + " at " + address,
          _ -> {
            conversation.stages.set(position, new Stage.Done(Problems.TRY_AGAIN));
            conversation.advance();
          });
    }
    actions.mishap(
        "doubt " + position + " at " + address,
        _ -> {
          abandon(stage);
          conversation.stages.set(position, new Stage.Done(Problems.IN_DOUBT));
          conversation.advance();
        });
  }

  /**
   * Other failures are chosen only here, where they show, which keeps the model's hidden states
   * few.
   */
  private void offerReplies(Ref<?> address, Conversation conversation, Actions actions) {
    Stage oldest = conversation.stages.getFirst();
    if (oldest instanceof Stage.Done done) {
      actions.will("reply at " + address, context -> reply(address, done.reply(), context));
    } else if (!(oldest instanceof Stage.Declining)) {
      actions.mishap(
          "refuse at " + address, context -> reply(address, Problems.TRY_AGAIN, context));
    }
    boolean doubtable =
        oldest instanceof Stage.Done done
            ? done.doubtable()
            : !(oldest instanceof Stage.Ready(Call.Watch _));
    if (doubtable) {
      actions.mishap(
          "doubt at " + address,
          context -> {
            abandon(oldest);
            reply(address, Problems.IN_DOUBT, context);
          });
    }
  }

  private void reply(Ref<?> address, Reply reply, ModelContext context) {
    Conversation conversation = conversations.get(address);
    conversation.stages.removeFirst();
    conversation.advance();
    context.at(address).send(address.as(Line.SOCKET), new Line.Replied(reply));
  }

  private void abandon(Stage stage) {
    boolean mayWrite =
        switch (stage) {
          case Stage.Done _, Stage.Ready(Call.Concurrent(Command.Status _)) -> false;
          case Stage.Ready(Call.Data data) -> data.ops().stream().anyMatch(Meaning::mayWrite);
          default -> true;
        };
    if (mayWrite) {
      inDoubt.add(stage);
      inDoubt.sort(Comparator.comparing(Stage::toString));
    }
  }
}
