package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import org.junit.jupiter.api.Test;

/** In a few runs, more model states explain what has happened than can be listed. */
class LargeModelTest {
  static final class Model extends Idle implements Spontaneous {
    private boolean counting;
    private long count;

    @Override
    public void receive(Object message, Context context) {
      counting |= message.equals("rare");
      context.send(ALICE.at(0), "yes");
    }

    @Override
    public void offer(Actions actions) {
      if (counting) {
        actions.may("count", _ -> count++);
      }
    }
  }

  record Real(String answer) implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {
      Require.that(!message.equals("then") || !answer.isEmpty(), "it has an answer");
      context.send(ALICE.at(0), message.equals("then") ? answer : "yes");
    }
  }

  static final class Client extends Idle {
    private boolean more;

    @Override
    public void start(Context context) {
      more = context.choose(40) == 39;
      context.send(BOB.at(1), more ? "rare" : "usual");
    }

    @Override
    public void receive(Object message, Context context) {
      if (more) {
        context.mark("rare");
        context.send(BOB.at(1), "then");
      }
      more = false;
    }
  }

  private static Check answering(String answer) {
    return Check.named("large")
        .of(Fixtures.bob(() -> new Real(answer)))
        .refines(Piece.model("model").bind(_ -> new Model(), BOB).start(BOB.at(1)))
        .within(Fixtures.alice(Client::new))
        .faults(Faults.reordering())
        .reachesMark("rare")
        .search(Search.deep(Bounds.standard(), 100, 20, Search.Strategy.UNIFORM));
  }

  @Test
  void aRunThatNothingExplainsIsNoPass() {
    Check check = answering("no");
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(check.replay(result.trace().orElseThrow()).outcome())
        .isEqualTo(Replay.Outcome.UNDECIDED);
  }

  @Test
  void anotherViolationInSuchARunIsReportedAndReplays() {
    assertThat(violationOf(answering(""), OPTIONS).headline())
        .isEqualTo("assertion: it has an answer");
  }

  @Test
  void oneExplanationIsEnough() {
    assertThat(answering("yes").run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
  }
}
