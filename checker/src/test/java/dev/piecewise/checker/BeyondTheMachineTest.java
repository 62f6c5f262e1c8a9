package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A handler that reaches past its own state, to static fields or to the JVM, never passes. */
class BeyondTheMachineTest {
  static final class Replica extends Idle {
    static final Map<String, String> TABLE = new TreeMap<>();

    @Override
    public void start(Context context) {
      TABLE.put("k", "v");
    }
  }

  static final class Follower extends Idle {
    static int leader;

    static void follow(int node) {
      leader = node;
    }

    @Override
    public void start(Context context) {
      follow(1);
    }
  }

  @Test
  void aStaticTableIsNamedInEverySearch() {
    for (int search = 0; search < 2; search++) {
      assertNamed(between(Replica::new, Replica::new), "Replica.TABLE");
    }
  }

  @Test
  void soIsAStaticNumber() {
    assertNamed(between(Follower::new, Follower::new), "Follower.leader");
  }

  private static void assertNamed(Check check, String field) {
    Result result = check.run(OPTIONS);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.summary()).contains("static state has changed", field);
  }

  static final class Quitter extends Idle {
    @Override
    @SuppressWarnings("SystemExitOutsideMain") // That is its bug.
    public void start(Context context) {
      System.exit(0);
    }
  }

  @Test
  void anExitIsAViolation() {
    assertThat(violationOf(between(Quitter::new, Idle::new)).promise()).contains("System.exit");
  }
}
