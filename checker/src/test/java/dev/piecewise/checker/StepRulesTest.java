package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Require;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Step rules and drawn settings. */
public class StepRulesTest {
  private static final Search DEEP = Search.deep(Bounds.standard().crashes(2), 400, 20);
  private static final Bytes KEY = Bytes.of("key");

  /** Stores a number, and tells Bob of it. */
  static final class Writer extends Idle {
    private final boolean waits;

    Writer(boolean waits) {
      this.waits = waits;
    }

    @Override
    public void start(Context context) {
      context.disk().put(KEY, 7);
      if (waits) {
        context.disk().sync("synced");
      } else {
        context.soon("not synced");
      }
    }

    @Override
    public void remind(Object reminder, Context context) {
      context.send(BOB.at(1), 7);
    }
  }

  static final class WriterRules implements StepRules {
    private int told;

    @Override
    public void check(Transition step) {
      for (Integer number : step.sent(Integer.class)) {
        step.require(++told == 1, "each start tells once");
        step.require(number.equals(step.durableDisk().get(KEY)), "durable first", number);
      }
    }
  }

  private static Check checkOf(Piece alice) {
    return Check.named("test")
        .of(alice.and(bob(Idle::new)))
        .faults(Faults.reordering().crashing(Crash.INTACT_DISK))
        .search(DEEP);
  }

  private static Check writing(boolean waits) {
    return checkOf(alice(() -> new Writer(waits)).obeying(WriterRules::new));
  }

  @Test
  void aWrongStepThatDoesNoHarmIsBlamedOnItsMachine() {
    Violation found = violationOf(writing(false), OPTIONS);
    assertThat(found.headline()).isEqualTo("rule: durable first");
    assertThat(found.blames()).isEqualTo("alice");
    assertThat(found.detail()).contains("alice@0", "7");
    assertThat(writing(false).withoutStepRules().run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
  }

  @Test
  void eachStartHasRulesOfItsOwn() {
    Result result = writing(true).reaches("two crashes", it -> it.crashes() == 2).run(OPTIONS);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.SAMPLED);
  }

  /** Each of the samples below has a batch that fits. */
  public record Sizes(int batch, int window) {}

  static final class Sender extends Idle {
    private final Sizes sizes;

    Sender(Sizes sizes) {
      this.sizes = sizes;
    }

    @Override
    public void start(Context context) {
      Require.that(sizes.batch() <= sizes.window(), "a batch fits");
      Require.that(sizes.batch() > 0 || context.tryToReserve("pool", 1), "there is room");
    }
  }

  private static Check sending(List<Sizes> samples) {
    return checkOf(
        alice(() -> new Sender(samples.getFirst()))
            .drawnAs(draw -> new Blueprint(List.of(ALICE), _ -> new Sender(draw.mixOf(samples)))));
  }

  @Test
  void settingsThatNoSampleCombinesAreDrawnAndReplayed() {
    Check check = sending(List.of(new Sizes(1, 1), new Sizes(8, 8)));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
    assertThat(violationOf(check.drawingSettings(), OPTIONS).promise()).isEqualTo("a batch fits");
  }

  @Test
  void memoryRunsShortOnlyWhereSettingsAreDrawn() {
    Check check = sending(List.of(new Sizes(0, 1)));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
    assertThat(violationOf(check.drawingSettings(), OPTIONS).promise()).isEqualTo("there is room");
  }
}
