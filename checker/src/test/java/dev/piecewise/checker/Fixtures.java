package dev.piecewise.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** The smallest systems that a test can be written around. */
final class Fixtures {
  static final Interface<Object> ALICE = Interface.of("alice", Object.class);
  static final Interface<Object> BOB = Interface.of("bob", Object.class);
  static final Options OPTIONS = Options.standard().threads(2).traces(Path.of("target", "traces"));

  private Fixtures() {}

  /** A machine that takes anything and does nothing. */
  static class Idle implements Machine<Object> {
    @Override
    public void receive(Object message, Context context) {}
  }

  /** Sends Bob some messages when it starts. */
  static final class Greeter extends Idle {
    private final List<Object> messages;

    Greeter(Object... messages) {
      this.messages = List.of(messages);
    }

    @Override
    public void start(Context context) {
      messages.forEach(message -> context.send(BOB.at(1), message));
    }
  }

  static Piece alice(Supplier<Machine<Object>> machine) {
    return Piece.real("alice").bind(_ -> machine.get(), ALICE).start(ALICE.at(0));
  }

  static Piece bob(Supplier<Machine<Object>> machine) {
    return Piece.real("bob").bind(_ -> machine.get(), BOB).start(BOB.at(1));
  }

  static Check between(Supplier<Machine<Object>> alice, Supplier<Machine<Object>> bob) {
    return Check.named("test").of(alice(alice).and(bob(bob))).faults(Faults.reordering());
  }

  /** Runs a check that must fail with a trace that replays, and returns the violation. */
  static Violation violationOf(Check check, Options options) {
    Result result = check.run(options);
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.VIOLATED);
    Replay replay = check.replay(result.trace().orElseThrow(), options);
    assertThat(replay.outcome()).as(replay.report()).isEqualTo(Replay.Outcome.RECURRED);
    return result.violation().orElseThrow();
  }

  /** The same under both kinds of search, which must agree. */
  static Violation violationOf(Check check) {
    Violation exhaustive = violationOf(check, OPTIONS);
    Violation deep =
        violationOf(check.search(Search.deep(check.search().bounds(), 500, 50)), OPTIONS);
    assertThat(deep.headline()).isEqualTo(exhaustive.headline());
    return exhaustive;
  }
}
