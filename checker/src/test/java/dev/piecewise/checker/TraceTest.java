package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceTest {
  /** Objects to hearing "late" after "early". */
  static final class Listener extends Idle {
    private final boolean fixed;
    private boolean heardEarly;

    Listener(boolean fixed) {
      this.fixed = fixed;
    }

    @Override
    public void receive(Object message, Context context) {
      heardEarly |= message.equals("early");
      Require.that(fixed || !heardEarly || !message.equals("late"), "nothing is late");
    }
  }

  private static Check check(boolean fixed, Object... messages) {
    return between(() -> new Greeter(messages), () -> new Listener(fixed))
        .search(Search.deep(Bounds.standard(), 100, 50));
  }

  private static final Object[] MESSAGES = {"a", "b", "early", "c", "d", "late", "e"};

  private final Path trace = check(false, MESSAGES).run(OPTIONS).trace().orElseThrow();

  @Test
  void aTraceKeepsOnlyTheStepsThatMatter() {
    assertThat(TraceFile.read(trace).entries())
        .extracting(Trace.Entry::input)
        .containsExactly(
            "start alice@0", "deliver \"early\" to bob@1", "deliver \"late\" to bob@1");
  }

  @Test
  void afterAFixTheSameStepsHold() {
    assertThat(check(true, MESSAGES).replay(trace).outcome()).isEqualTo(Replay.Outcome.HELD);
  }

  @Test
  void afterAChangeReplaySaysWhereItDivergesAndStillLooksForTheBug() {
    Replay replay = check(false, "early", "late").replay(trace);
    assertThat(replay.outcome()).isEqualTo(Replay.Outcome.DIVERGED);
    assertThat(replay.step()).isEqualTo(1);
    assertThat(replay.report()).contains("diverges at step 1");
    assertThat(replay.violation()).isPresent();
  }

  @Test
  void everyCutAndEveryChangedByteIsAClearError(@TempDir Path folder) throws IOException {
    byte[] whole = Files.readAllBytes(trace);
    Path damaged = folder.resolve("damaged.trace");
    for (int at = 0; at < whole.length - 1; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      for (byte[] bytes : List.of(Arrays.copyOf(whole, at), flipped)) {
        Files.write(damaged, bytes);
        assertThatThrownBy(() -> TraceFile.read(damaged))
            .isInstanceOf(DamagedTrace.class)
            .hasMessageContaining("cannot be replayed");
      }
    }
    assertThatThrownBy(() -> TraceFile.read(folder.resolve("absent")))
        .hasMessageContaining("missing");
  }
}
