package dev.piecewise.checker.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.step.CpuScheduler;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The time ends at an exact point of the search, which no clock could be trusted to hit. */
class StoppedEarlyTest {
  private static final Interface<Object> FACE = Interface.of("ticker", Object.class);
  private static final Search DEEP = Search.deep(Bounds.standard(), 1, 5, Search.Strategy.UNIFORM);

  private final CpuScheduler cpuScheduler = new CpuScheduler(1);

  static final class Ticker implements Machine<Object> {
    private long ticks;

    @Override
    public void start(Context context) {
      context.soon("tick");
    }

    @Override
    public void remind(Object reminder, Context context) {
      ticks++;
      start(context);
    }

    @Override
    public void receive(Object message, Context context) {}
  }

  private Check stoppedAtMachine(int last) {
    var made = new AtomicInteger();
    return Check.named("test")
        .of(
            Piece.real("ticker")
                .bind(
                    _ -> {
                      if (made.incrementAndGet() == last) {
                        cpuScheduler.stop();
                      }
                      return new Ticker();
                    },
                    FACE)
                .start(FACE.at(0)));
  }

  private Result run(Check check) {
    Options options = Options.standard().threads(1).time(Duration.ofMinutes(5));
    return new Checker(check, options, cpuScheduler.new Share(1), () -> {}).run();
  }

  @Test
  void anExhaustiveSearchThatTookNoStepHasNotPassed() {
    assertThat(run(stoppedAtMachine(1)).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aDeepSearchThatTookNoStepHasNotPassed() {
    assertThat(run(stoppedAtMachine(1).search(DEEP)).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aSearchThatOnlyFoundItsStartsHasNotPassed() {
    Search staged =
        DEEP.from(
            "the time is up",
            _ -> {
              cpuScheduler.stop();
              return true;
            },
            DEEP,
            1);
    assertThat(run(stoppedAtMachine(0).search(staged)).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aSearchThatMissedOneOfItsGoalsHasNotPassed() {
    Check check =
        stoppedAtMachine(20)
            .reaches("a tick", view -> view.only(Ticker.class).ticks > 0)
            .reachesMark("the moon");
    assertThat(run(check.search(DEEP)).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void aSearchThatFinishedRunsAndReachedItsGoalsIsASample() {
    assertThat(run(stoppedAtMachine(20).search(DEEP)).verdict()).isEqualTo(Verdict.SAMPLED);
  }
}
