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
 * between when it is sent and when it is answered. One client's calls do so in order, except that
 * neighbouring TXN calls need not. TRYAGAIN means no effect; INDOUBT, or a crash, means that the
 * step may come at any later time.
 *
 * <p>It knows nothing of batches or guesses. It leaves out the size limits, and what only the
 * store's model has to say: deadlines, forgetting, and the commands on the whole keyspace.
 */
public final class ConnectionModel implements SharedModel<Line.Input> {
  private final Effects effects;
  private final TreeMap<Ref<?>, Conversation> conversations =
      new TreeMap<>(Comparator.comparing(Ref::toString));
  private final List<Stage> inDoubt = new ArrayList<>();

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
    conversations.forEach(
        (address, conversation) -> {
          offerEffects(address, conversation, actions);
          offerOutputs(address, conversation, actions);
        });
    for (Stage stage : inDoubt.stream().distinct().toList()) {
      actions.may(
          "late " + stage,
          _ -> {
            inDoubt.remove(stage);
            abandon(effects.perform(stage));
          });
    }
  }

  /** A crash needs no step of its own: what it leaves in doubt was doubted just before. */
  @Override
  public void crashed(int node, Crash crash) {
    conversations.keySet().removeIf(address -> address.node() == node);
  }

  private void offerEffects(Ref<?> address, Conversation conversation, Actions actions) {
    for (int index = 0; index < conversation.stages.size(); index++) {
      int position = index;
      Stage stage = conversation.stages.get(position);
      if (stage instanceof Stage.Waiting || stage instanceof Stage.Done) {
        continue;
      }
      String name = " call " + position + " at " + address;
      actions.will(
          "perform" + name, _ -> move(conversation, position, perform(conversation, stage)));
      if (!(stage instanceof Stage.Declining)) {
        var refused = new Stage.Done(Problems.TRY_AGAIN);
        actions.mishap("refuse" + name, _ -> move(conversation, position, refused));
      }
      if (!(stage instanceof Stage.Ready(Call.Watch _))) {
        actions.mishap(
            "doubt" + name,
            _ -> {
              abandon(stage);
              move(conversation, position, new Stage.Done(Problems.IN_DOUBT));
            });
      }
    }
  }

  private static void offerOutputs(Ref<?> address, Conversation conversation, Actions actions) {
    var ready = new ArrayList<Reply>();
    for (Stage stage : conversation.stages) {
      if (!(stage instanceof Stage.Done(Reply reply))) {
        break;
      }
      ready.add(reply);
      List<Reply> replies = List.copyOf(ready);
      actions.will(
          "reply to " + replies.size() + " at " + address,
          context -> {
            conversation.stages.subList(0, replies.size()).clear();
            tell(address, new Line.Replies(replies), context);
          });
    }
    if (!conversation.awaitsRoom) {
      actions.may(
          "await room at " + address,
          context -> {
            conversation.awaitsRoom = true;
            tell(address, new Line.AwaitRoom(), context);
          });
    }
  }

  private Stage perform(Conversation conversation, Stage stage) {
    if (stage instanceof Stage.Ready(Call.Watch(List<Bytes> keys))) {
      conversation.watch(keys, effects::version);
      return new Stage.Done(Reply.OK);
    }
    return effects.perform(stage);
  }

  private static void move(Conversation conversation, int position, Stage next) {
    conversation.stages.set(position, next);
    conversation.advance();
  }

  private static void tell(Ref<?> address, Line.Output output, ModelContext context) {
    context.at(address).send(address.as(Line.SOCKET), output);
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
