package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import org.junit.jupiter.api.Test;

/** B473. The original's start is 20, and it is copied at its fifth mark. The next start is 40. */
class CopiedMarksTest {
  private static final DiskMark AFTER_THE_COPY = new DiskMark(0, 20, 1, 9);

  private static MarkHistory loggedAt(long place) {
    return MarkHistory.unmarked(0)
        .reaching(new DiskMark(0, 20, 1, 5))
        .at(place)
        .reaching(new DiskMark(0, 40, 2, 0))
        .logged();
  }

  @Test
  void aCopyThatHasBeenLoggedIsNotBehindTheStartFromWhichItWasCopied() {
    assertThat(loggedAt(7).covers(AFTER_THE_COPY)).isTrue();
  }

  @Test
  void itIsStillBehindItsOwnMarksAndLacksAnUnknownStart() {
    assertThat(loggedAt(7).covers(new DiskMark(0, 40, 2, 1))).isFalse();
    assertThat(loggedAt(7).lacksStart(30)).isTrue();
    assertThat(loggedAt(7).lacksStart(10)).isTrue();
  }

  @Test
  void aSnapshotInTheSamePlaceKeepsItsLogsAndSoStaysBehind() {
    assertThat(loggedAt(0).covers(AFTER_THE_COPY)).isFalse();
  }
}
