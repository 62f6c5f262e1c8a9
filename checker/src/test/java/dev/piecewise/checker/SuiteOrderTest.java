package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** The order of a set must not show in one part of a suite when another part made the set. */
class SuiteOrderTest {
  enum Name {
    ANN,
    BOB
  }

  record Names(Set<String> all) {}

  static final class Keeper extends Idle {
    final Set<Name> all = new HashSet<>(List.of(Name.values()));
  }

  static final class Sender extends Idle {
    @Override
    public void start(Context context) {
      context.send(BOB.at(1), new Names(Set.of("ann", "bob")));
    }
  }

  static final class Watcher implements Monitor {
    Object seen;

    @Override
    public void observe(Event event) {
      if (event instanceof Event.Sent sent && sent.message() instanceof Names(Set<String> all)) {
        seen = all.iterator().next();
      }
    }
  }

  record InItsOwnCode() implements Suite {
    @Override
    public List<Check> checks() {
      List<String> names = List.copyOf(Set.of("ann", "bob"));
      return List.of(between(() -> new Greeter(names), Idle::new));
    }
  }

  record BehindNot() implements Suite {
    @Override
    public List<Check> checks() {
      Predicate<View> test = Predicate.not(_ -> Set.of(1, 2).iterator().next() == 0);
      return List.of(between(Idle::new, Idle::new).invariant("none is first", test));
    }
  }

  record FromAMachineToAPredicate() implements Suite {
    @Override
    public List<Check> checks() {
      return List.of(
          between(Idle::new, Keeper::new)
              .invariant(
                  "one is first",
                  view -> view.at(BOB.at(1), Keeper.class).all.iterator().next() != null));
    }
  }

  record FromAMessageToAMonitor() implements Suite {
    @Override
    public List<Check> checks() {
      Check check = between(Sender::new, Idle::new);
      return List.of(check.of(check.subject().watchedBy("watcher", Watcher::new)));
    }
  }

  @Test
  void aSuiteWhoseOwnCodeCanSeeTheOrderIsRefused() {
    assertThatThrownBy(() -> run(new InItsOwnCode()))
        .isInstanceOf(CompositionError.class)
        .hasMessageContaining("can see the order of");
  }

  @TestFactory
  Stream<DynamicTest> soIsACheckOfItThatCan() {
    return DynamicTest.stream(
        Stream.of(new BehindNot(), new FromAMachineToAPredicate(), new FromAMessageToAMonitor()),
        suite -> suite.getClass().getSimpleName(),
        suite ->
            assertThat(run(suite).violation().orElseThrow().headline())
                .startsWith("nondeterminism")
                .contains("can see the order of"));
  }

  record Harmless() implements Suite {
    @Override
    public List<Check> checks() {
      Piece keeper =
          Piece.real("keeper")
              .bind(_ -> new Keeper(), BOB)
              .startOn(BOB.at(1), Map.of(Bytes.of("ann"), 1, Bytes.of("bob"), 2));
      return List.of(
          between(Idle::new, Idle::new)
              .of(keeper)
              .invariant(
                  "ann is kept", view -> view.at(BOB.at(1), Keeper.class).all.contains(Name.ANN)));
    }
  }

  @Test
  void aSuiteMayAskASetAndPutAMapOnADisk() {
    assertThat(run(new Harmless()).verdict()).isEqualTo(Verdict.EXHAUSTED);
  }

  private static Result run(Suite suite) {
    return suite.checks().getFirst().run(OPTIONS.suite(suite.getClass()));
  }
}
