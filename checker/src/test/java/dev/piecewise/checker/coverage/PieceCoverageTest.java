package dev.piecewise.checker.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

class PieceCoverageTest {
  private static final Interface<Message> DOOR = Interface.of("door", Message.class);

  private sealed interface Message {
    record Knock() implements Message {}

    record Kick() implements Message {}
  }

  private enum Reminder {
    KNOCK,
    KICK
  }

  private static final class Door implements Machine<Message> {
    @Override
    public void start(Context context) {
      context.soon(Reminder.KNOCK);
    }

    @Override
    public void remind(Object reminder, Context context) {
      context.send(
          DOOR.at(0), reminder == Reminder.KICK ? new Message.Kick() : new Message.Knock());
    }

    @Override
    public void receive(Message message, Context context) {
      if (message instanceof Message.Kick) {
        context.mark("broken");
      } else {
        context.mark("opened");
      }
    }
  }

  private static final class DoorRules implements StepRules {
    @Override
    public void check(Transition step) {
      step.require(step.machine(Door.class) != null, "it never stops");
      step.forEachSent((_, message) -> checkSent(step, message));
    }

    private static void checkSent(Transition step, Object message) {
      switch (message) {
        case Message.Knock knock ->
            step.require(step.received() == null, "it knocks unasked", knock);
        default -> {}
      }
    }
  }

  @Test
  void whatIsSentAndHasNoStepRuleIsListed() {
    var coverageHits = new CoverageHits();
    Piece door = Piece.real("door").bind(_ -> new Door(), DOOR).obeying(DoorRules::new);
    Check check = Check.named("door").of(door.start(DOOR.at(0)));
    check.observedBy(coverageHits).run(Options.standard().threads(1));
    assertThat(PieceCoverage.of(List.of(check), coverageHits.items()).getFirst().report())
        .endsWith("\n  no step rule for: PieceCoverageTest.Message.Kick");
  }

  @Test
  void whatWasNeverReachedIsListed() {
    var coverageHits = new CoverageHits();
    Check check =
        Check.named("door").of(Piece.real("door").bind(_ -> new Door(), DOOR).start(DOOR.at(0)));
    check.observedBy(coverageHits).run(Options.standard().threads(1));
    assertThat(PieceCoverage.of(List.of(check), coverageHits.items()).getFirst().report())
        .isEqualTo(
            """
            door: 1 of 2 message handlers, 1 of 2 reminder handlers, 1 of 2 messages sent, 1 of 2 marks
              never takes: PieceCoverageTest.Message.Kick
              never wakes for: PieceCoverageTest.Reminder.KICK
              never sends: PieceCoverageTest.Message.Kick
              never marks: "broken\"\
            """);
  }
}
