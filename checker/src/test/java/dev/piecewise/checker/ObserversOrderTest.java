package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Predicates, monitors and offers see hash sets in two orders, as handlers do. */
class ObserversOrderTest {
  static class Replica extends Idle {
    final Set<Integer> members = new HashSet<>(List.of(1, 17));

    int leader() {
      return members.iterator().next();
    }
  }

  @Test
  void equalSetsNeedNotHaveOneOrder() {
    Check check =
        between(Replica::new, Replica::new)
            .invariant(
                "one leader",
                view ->
                    view.all(Replica.class).stream().map(Replica::leader).distinct().count() == 1);
    assertSeesOrder(check, "the predicate \"one leader\"");
  }

  @Test
  void aPredicateMayIterateIfTheOrderDoesNotShow() {
    Check check =
        between(Replica::new, Replica::new)
            .invariant(
                "a leader",
                view -> view.all(Replica.class).stream().allMatch(it -> it.leader() > 0));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  static final class Judge implements Monitor {
    final Replica known = new Replica();

    @Override
    public void observe(Event event) {
      Require.that(known.leader() == 1, "the least leads");
    }
  }

  @Test
  void aMonitorIsTriedBothWays() {
    assertSeesOrder(
        Check.named("test")
            .of(alice(() -> new Greeter(1)).and(bob(Idle::new)).watchedBy("judge", Judge::new)),
        "a monitor");
  }

  static final class Usurper extends Replica implements Spontaneous {
    @Override
    public void offer(Actions actions) {
      if (leader() != 1) {
        actions.may("usurp", _ -> {});
      }
    }
  }

  @Test
  void soIsAnOffer() {
    assertSeesOrder(
        Check.named("test")
            .of(Piece.model("usurper").bind(_ -> new Usurper(), BOB).start(BOB.at(0))),
        "Usurper.offer");
  }

  private static void assertSeesOrder(Check check, String code) {
    Violation violation = violationOf(check, OPTIONS);
    assertThat(violation.promise()).isEqualTo(code + " is not deterministic");
    assertThat(violation.detail()).contains("depends on the order");
  }
}
