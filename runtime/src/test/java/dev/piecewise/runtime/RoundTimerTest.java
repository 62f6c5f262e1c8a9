package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTimerTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private double processorLoad;
  private long nowNanos;
  private final RoundTimer timer =
      new RoundTimer(1, RoundTimer.Extension.ON_SEVERAL, () -> processorLoad, nowNanos);

  /** Returns the length of the rounds that follow, in microseconds. */
  private long afterASecondOf(int messages, double handlerShare, double load) {
    processorLoad = load;
    timer.count(messages, (long) (handlerShare * SECOND_NANOS));
    nowNanos += SECOND_NANOS;
    timer.beginRound(nowNanos);
    long startNanos = timer.nextRoundNanos();
    timer.beginRound(startNanos);
    return (timer.nextRoundNanos() - startNanos) / 1_000;
  }

  @Test
  void aQuietLoopNeverWaitsEvenOnAFullMachine() {
    assertThat(afterASecondOf(800, 0.1, 1)).isZero();
    assertThat(afterASecondOf(3_000, 0.1, 0.5)).isZero();
  }

  @Test
  void aBusyLoopsRoundsLengthenAsTheProcessorsFill() {
    assertThat(afterASecondOf(30_000, 0.1, 0.3)).isEqualTo(1_000);
    assertThat(afterASecondOf(30_000, 0.1, 0.85)).isStrictlyBetween(1_000L, 4_000L);
    assertThat(afterASecondOf(30_000, 0.1, 1)).isEqualTo(4_000);
    assertThat(afterASecondOf(3_000, 0.1, 1)).isEqualTo(3_000);
  }

  @Test
  void aLoopWaitsForItsWorkersUnlessTheProcessorsAreCrowded() {
    afterASecondOf(30_000, 0.7, 0.6);
    assertThat(timer.areWorkersCrowdedOut()).isFalse();
    afterASecondOf(30_000, 0.7, 0.9);
    assertThat(timer.areWorkersCrowdedOut()).isTrue();
  }

  @Test
  void workersHelpUntilTheLoadIsWellBelowWhereTheyBegan() {
    afterASecondOf(30_000, 0.4, 0);
    assertThat(timer.needsWorkers()).isFalse();
    afterASecondOf(30_000, 0.7, 0);
    afterASecondOf(30_000, 0.4, 0);
    assertThat(timer.needsWorkers()).isTrue();
    afterASecondOf(30_000, 0.1, 0);
    assertThat(timer.needsWorkers()).isFalse();
  }
}
