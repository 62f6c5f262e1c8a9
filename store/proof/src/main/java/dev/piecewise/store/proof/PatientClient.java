package dev.piecewise.store.proof;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Sends each of its commands until it has an outcome, and pauses before each resend. A shard that
 * is busy says so at once, so a client that did not pause would leave no time for the timers that
 * free the shard.
 */
final class PatientClient implements Machine<Store.Reply>, Spontaneous {
  private static final int WINDOW = 3;

  private final List<Command> commands;
  private final TreeSet<Integer> unsent = new TreeSet<>();
  private int unanswered;

  private PatientClient(List<Command> commands) {
    this.commands = List.copyOf(commands);
    IntStream.range(0, commands.size()).forEach(unsent::add);
  }

  /** One client on each node from 0 up, with the commands at that index. */
  static Piece onEachNode(List<List<Command>> commands) {
    return Piece.model("patient client")
        .bind(self -> new PatientClient(commands.get(self.node())), Store.CLIENT)
        .start(
            IntStream.range(0, commands.size()).mapToObj(Store.CLIENT::at).toArray(Ref<?>[]::new));
  }

  boolean isAnswered() {
    return unanswered == 0;
  }

  @Override
  public void offer(Actions actions) {
    if (unanswered < WINDOW) {
      unsent.forEach(tag -> actions.may("send #" + tag, context -> send(tag, context)));
    }
  }

  @Override
  public void receive(Store.Reply reply, Context context) {
    switch (reply.answer()) {
      case Answer.TryAgain _, Answer.InDoubt _ ->
          context.setTimer(Math.toIntExact(reply.tag()), Duration.ofMillis(1));
      default -> unanswered--;
    }
  }

  @Override
  public void remind(Object tag, Context context) {
    send((Integer) tag, context);
  }

  private void send(int tag, Context context) {
    if (unsent.remove(tag)) {
      unanswered++;
    }
    var request = new Store.Request(context.self(Store.CLIENT), tag, commands.get(tag));
    context.send(context.self(Store.COORDINATOR), request);
  }
}
