package dev.piecewise.store.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** B300. A coordinator that gets 5 requests done in each millisecond, with commits of 5 ms. */
class ShedBudgetTest {
  private final ShedBudget budget = new ShedBudget(Rig.SETTINGS);
  private long nowMillis;

  @Test
  void itHoldsWhatIsDoneInAboutAThirdOfAClientsTimeoutHoweverSlowSomeCommitsAre() {
    serve(3_000, 5, 5, 0);
    assertThat(budget.requests()).isBetween(5 * 34, 5 * 35);
  }

  @Test
  void slowSyncsWidenItWithinAMomentAndOnlyWhileTheyLast() {
    serve(3_000, 5, 5, 0);
    serve(210, 5, 35, 0);
    assertThat(budget.requests()).isGreaterThan(5 * 90);
    serve(210, 5, 5, 0);
    assertThat(budget.requests()).isLessThanOrEqualTo(5 * 35);
  }

  @Test
  void itOutlastsAPauseAndASlowSecond() {
    serve(3_000, 5, 5, 0);
    nowMillis += 1_000;
    serve(1_000, 1, 5, 0);
    assertThat(budget.requests()).isGreaterThan(5 * 30);
  }

  @Test
  void itCoversTheWayToAFarShardButNotANewLeadersFirstAnswer() {
    serve(3_000, 5, 5, 0);
    serve(1, 5, 5, 300);
    for (int millis = 0; millis < 300; millis++) {
      serve(1, 5, 5, 0);
      assertThat(budget.requests()).isLessThan(5 * 100);
    }
    serve(2_000, 5, 5, 300);
    assertThat(budget.requests()).isGreaterThan(5 * 280);
  }

  @Test
  void aLightLoadHasRoomForABurst() {
    serve(10_000, 1, 1, 0);
    assertThat(budget.requests()).isEqualTo(80);
  }

  /** Every other commit has also waited for a key. */
  private void serve(int millis, int perMilli, int commitMillis, int distanceMillis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      for (int each = 0; each < perMilli; each++) {
        budget.noteDistance(distanceMillis);
        budget.noteCommit(commitMillis + 200 * (nowMillis % 2));
        budget.noteOutcome(nowMillis);
      }
    }
  }
}
