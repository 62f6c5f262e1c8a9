package dev.piecewise.store.contracts.store.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Sends any of its commands, in any order and at any time, to the coordinator of its name. */
public final class AnyStoreClient implements Machine<Store.Reply>, Spontaneous {
  private enum Stage {
    UNSENT,
    OPEN,
    TO_RESEND,
    ANSWERED
  }

  private final List<Command> commands;
  private final int window;
  private final boolean insists;
  private final List<Stage> stages;
  private RandomCommandSource randomCommandSource = RandomCommandSource.NONE;
  private int improvised;
  private List<Long> deadlines = List.of(Store.Request.NO_DEADLINE);

  /**
   * @param window how many commands may be unanswered at once
   * @param insists whether it sends a command again, a while after {@code TryAgain} or {@code
   *     InDoubt}
   */
  public AnyStoreClient(List<Command> commands, int window, boolean insists) {
    this.commands = new ArrayList<>(commands);
    this.window = window;
    this.insists = insists;
    this.stages = new ArrayList<>(Collections.nCopies(commands.size(), Stage.UNSENT));
  }

  /** The same client, which also makes up commands as it goes. */
  AnyStoreClient improvising(RandomCommandSource how) {
    randomCommandSource = how;
    return this;
  }

  /** The same client, which gives each request any of these deadlines. */
  AnyStoreClient withDeadlines(List<Long> millis) {
    deadlines = millis;
    return this;
  }

  public int unanswered() {
    return Collections.frequency(stages, Stage.OPEN)
        + Collections.frequency(stages, Stage.TO_RESEND);
  }

  public boolean isFinished() {
    return stages.stream().allMatch(Stage.ANSWERED::equals);
  }

  @Override
  public void offer(Actions actions) {
    if (improvised < randomCommandSource.commands() && unanswered() < window) {
      actions.may("improvise", this::improvise);
    }
    for (int index = 0; index < commands.size(); index++) {
      int tag = index;
      if (stages.get(tag) == Stage.UNSENT && unanswered() < window) {
        actions.may("send #" + tag, context -> send(tag, context));
      }
    }
  }

  @Override
  public void remind(Object tag, Context context) {
    send((Integer) tag, context);
  }

  private void improvise(Context context) {
    improvised++;
    commands.add(randomCommandSource.draw(commands, context));
    stages.add(Stage.UNSENT);
    send(commands.size() - 1, context);
  }

  private void send(int tag, Context context) {
    stages.set(tag, Stage.OPEN);
    long deadline = deadlines.size() == 1 ? deadlines.getFirst() : context.choose(deadlines);
    var request =
        new Store.Request(
            context.self(Store.CLIENT), tag, commands.get(tag), tag % 2 == 1, deadline);
    context.send(context.self(Store.COORDINATOR), request);
  }

  @Override
  public void receive(Store.Reply reply, Context context) {
    int tag = Math.toIntExact(reply.tag());
    Require.ofSender(stages.get(tag) == Stage.OPEN, "a request is answered once");
    boolean unsure =
        reply.answer() instanceof CommandResult.TryAgain
            || reply.answer() instanceof CommandResult.InDoubt;
    stages.set(tag, unsure && insists ? Stage.TO_RESEND : Stage.ANSWERED);
    if (stages.get(tag) == Stage.TO_RESEND) {
      context.setTimer(tag, Duration.ofMillis(100));
    }
    context.mark("answered " + reply.answer().getClass().getSimpleName());
  }
}
