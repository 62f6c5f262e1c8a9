package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.BOB;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.between;
import static dev.piecewise.checker.Fixtures.bob;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A plan or a replay passes only on work that was done. */
class UnrunWorkTest {
  static final class Echo extends Idle {
    final int error;

    Echo(int error) {
      this.error = error;
    }

    @Override
    public void receive(Object number, Context context) {
      context.send(ALICE.at(0), (Integer) number + error);
    }
  }

  static final class Client extends Idle {
    final int sent;

    Client(int sent) {
      this.sent = sent;
    }

    @Override
    public void start(Context context) {
      context.send(BOB.at(1), sent);
    }

    @Override
    public void receive(Object number, Context context) {
      Require.that(number.equals(7), "the echo is right");
    }
  }

  private static final Piece MODEL =
      Piece.model("model").bind(_ -> new Echo(0), BOB).start(BOB.at(1));

  static final class Forgetful implements Suite {
    final Piece server = bob(() -> new Echo(1));
    final Piece client = alice(() -> new Client(7));
    final Check uses = Check.named("client").of(client).within(MODEL);

    @Override
    public List<Check> checks() {
      return List.of(uses);
    }

    @Override
    public Optional<Check> find(String name) {
      return Optional.of(uses).filter(it -> it.name().equals(name));
    }

    @Override
    public List<Plan> plans() {
      return List.of(
          Plan.named("echo")
              .about(server, client)
              .by(uses, Check.named("server").of(server).refines(MODEL).within(client)));
    }
  }

  @Test
  void aCheckThatOnlyAPlanListsIsRun() {
    List<DynamicTest> tests = CheckTests.of(new Forgetful(), OPTIONS).toList();
    assertThat(tests)
        .extracting(DynamicTest::getDisplayName)
        .containsExactly("plan echo", "client", "server");
    assertThatThrownBy(tests.getLast().getExecutable()::execute).hasMessageStartingWith("violated");
  }

  static final class WrongClient implements Suite {
    @Override
    public List<Check> checks() {
      Piece client = alice(() -> new Client(8));
      return List.of(
          Check.named("client").of(client).within(MODEL),
          Check.named("server").of(bob(() -> new Echo(0))).refines(MODEL).within(client));
    }
  }

  @Test
  void aTraceOnRealNeighboursIsReplayedUnderJUnit(@TempDir Path folder) {
    var suite = new WrongClient();
    Options options = OPTIONS.suite(WrongClient.class);
    Result found = suite.checks().getFirst().run(options);
    Path trace =
        new Drift(List.of(suite))
            .diagnose(found, options.traces(folder))
            .neighbours()
            .orElseThrow()
            .trace()
            .orElseThrow();
    System.setProperty("piecewise.replay", trace.toString());
    try {
      assertThatThrownBy(CheckTests.of(suite).toList().getFirst().getExecutable()::execute)
          .hasMessageContaining("the echo is right");
    } finally {
      System.clearProperty("piecewise.replay");
    }
    assertThatThrownBy(
            CheckTests.staysFixed(suite, folder).toList().getFirst().getExecutable()::execute)
        .hasMessageContaining("The violation recurs");
  }

  static final class Chooser extends Idle {
    final boolean jitters;
    final boolean fixed;

    Chooser(boolean jitters, boolean fixed) {
      this.jitters = jitters;
      this.fixed = fixed;
    }

    @Override
    public void start(Context context) {
      if (jitters) {
        var _ = context.choose(10);
      }
      Require.that(!context.chooseBoolean() || fixed, "either way is right");
    }
  }

  static final class Shirker extends Idle {
    @Override
    public void start(Context context) {
      if (!context.chooseBoolean()) {
        new Chooser(false, false).start(context);
      }
    }
  }

  @Test
  void aNewChoiceThatLeadsPastTheBugDoesNotHideIt(@TempDir Path folder) {
    Path trace =
        between(() -> new Chooser(false, false), Idle::new)
            .run(OPTIONS.traces(folder))
            .trace()
            .orElseThrow();
    assertThat(between(Shirker::new, Idle::new).replay(trace).violation()).isPresent();
  }

  @Test
  void aLastStepWithOtherChoicesShowsNoFix(@TempDir Path folder) {
    Path trace =
        between(() -> new Chooser(false, false), Idle::new)
            .run(OPTIONS.traces(folder))
            .trace()
            .orElseThrow();
    assertThat(between(() -> new Chooser(true, false), Idle::new).replay(trace).holds()).isFalse();
    assertThat(between(() -> new Chooser(false, true), Idle::new).replay(trace).holds()).isTrue();
  }
}
