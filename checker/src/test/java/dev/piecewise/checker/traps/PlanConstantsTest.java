package dev.piecewise.checker.traps;

import static dev.piecewise.checker.traps.Toy.A;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import org.junit.jupiter.api.Test;

/** No search reads these constants, so a plan has to tell them apart by itself. */
class PlanConstantsTest extends Trap {
  static final class Mode {
    static final Mode SAFE = new Mode();
    static final Mode FAST = new Mode();
  }

  private static final Mode SLOW = new Mode();

  record Till(Mode mode) implements Machine<String> {
    @Override
    public void receive(String word, Context context) {}
  }

  private static Piece till(Mode mode) {
    return Piece.real("till").bind(_ -> new Till(mode), A).start(A.at(0));
  }

  private void verify(Mode about, Mode checked) {
    Plan.named("plan").about(till(about)).by(check(till(checked))).verify();
  }

  @Test
  void piecesWithConstantsThatLookAlikeAreNotTheSame() {
    assertThatThrownBy(() -> verify(Mode.FAST, Mode.SAFE)).hasMessageContaining("till");
    assertThatThrownBy(() -> verify(new Mode(), SLOW)).hasMessageContaining("till");
    verify(Mode.FAST, Mode.FAST);
    verify(new Mode(), new Mode());
  }
}
