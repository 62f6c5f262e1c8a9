package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Constants of plain classes, which equal only themselves. */
class ConstantsTest {
  static final class Phase {
    final Set<String> names;

    Phase(String... names) {
      this.names = Set.of(names);
    }
  }

  private static final Phase OPEN = new Phase("open", "selling");

  static final class Till extends Idle {
    final Phase phase;

    Till(Phase phase) {
      this.phase = phase;
    }

    @Override
    public void receive(Object sale, Context context) {
      Require.that(!phase.equals(OPEN), "the till is closed");
    }
  }

  @Test
  void aConstantIsStillItselfInALaterStep() {
    assertThat(violationOf(between(() -> new Greeter(1), () -> new Till(OPEN))).promise())
        .isEqualTo("the till is closed");
  }

  private static final List<Phase> TWINS = List.of(new Phase(), new Phase());

  static final class Picker extends Idle {
    Phase phase;

    @Override
    public void start(Context context) {
      phase = context.choose(TWINS);
    }

    @Override
    public void receive(Object message, Context context) {
      Require.that(!phase.equals(TWINS.getLast()), "it is not the last");
    }
  }

  @Test
  void statesWithConstantsThatLookAlikeAreNotMerged() {
    assertThat(violationOf(between(() -> new Greeter(1), Picker::new)).promise())
        .isEqualTo("it is not the last");
  }

  static final class Renewer extends Idle {
    Phase phase;

    @Override
    public void start(Context context) {
      phase = new Phase("new");
      context.soon("again");
    }

    @Override
    public void remind(Object reminder, Context context) {
      start(context);
    }
  }

  @Test
  void statesWithOtherObjectsThatLookAlikeAre() {
    assertThat(between(Idle::new, Renewer::new).run(OPTIONS).verdict())
        .isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Tariff {
    final int[] prices = {1, 2};
  }

  private static final Tariff CHEAP = new Tariff();

  static final class Biller extends Idle {
    Tariff tariff;

    @Override
    public void start(Context context) {
      tariff = CHEAP;
    }

    @Override
    public void receive(Object message, Context context) {
      Require.that(!tariff.equals(CHEAP), "it is dear");
    }
  }

  @Test
  void aConstantThatWouldHaveToBeCopiedIsRefused() {
    assertThat(violationOf(between(() -> new Greeter(1), Biller::new), OPTIONS).detail())
        .contains("Biller.tariff holds a static Tariff");
  }
}
