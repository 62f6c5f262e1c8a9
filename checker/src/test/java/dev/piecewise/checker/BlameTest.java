package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Require;
import org.junit.jupiter.api.Test;

class BlameTest {
  static final class NothingArrives implements Monitor {
    @Override
    public void observe(Event event) {
      Require.that(!(event instanceof Event.Delivered), "nothing arrives");
    }
  }

  private static String blamedBeside(Piece bob) {
    Piece watched =
        bob.bind(_ -> new Idle(), BOB).start(BOB.at(1)).watchedBy("silence", NothingArrives::new);
    Check check = Check.named("test").of(alice(() -> new Greeter("hello"))).within(watched);
    return violationOf(check.faults(Faults.reordering())).blames();
  }

  @Test
  void aDriversMonitorBlamesTheSenderOfWhatItObjectsTo() {
    assertThat(blamedBeside(Piece.model("any bob"))).isEqualTo("alice");
  }

  @Test
  void aRealPieceAnswersForItsOwnMonitor() {
    assertThat(blamedBeside(Piece.real("bob"))).isEqualTo("bob");
  }
}
