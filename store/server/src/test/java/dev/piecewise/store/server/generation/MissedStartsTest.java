package dev.piecewise.store.server.generation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.MarkHistory.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B399. The disk has been through start 20, a clone has had 30, and this start is 40. */
class MissedStartsTest {
  private long nowMillis;
  private final MissedStarts missed = new MissedStarts(() -> nowMillis);

  private static MarkHistory disk(Standing standing) {
    return new MarkHistory(List.of(new DiskMark(0, 20, 1, 0)), 11, 0, standing, 0, false);
  }

  @Test
  void startsThatTheDiskKnowsOrHasForgottenAreNotMissedAndNorAreLaterOnes() {
    List.of(10L, 20L, 40L, 50L).forEach(missed::onStartOnRecord);
    assertThat(missed.isEmpty()).isFalse();

    missed.onDiskRead(disk(Standing.ORIGINAL));
    missed.onOwnSerial(40);
    assertThat(missed.isEmpty()).isTrue();
  }

  @Test
  void aStartInTheWitnessIsMissedUntilTheDiskIsFoundOld() {
    missed.onDiskRead(disk(Standing.ORIGINAL));
    missed.onOwnSerial(40);
    missed.onStartOnRecord(30);
    missed.onConfirmed(++nowMillis);
    assertThat(missed.unrefuted()).containsExactly(30L);

    missed.onDiskRead(disk(Standing.OLD));
    assertThat(missed.isEmpty()).isTrue();
  }

  @Test
  void aReportFencesAtOnceAndStandsUnlessALaterReadRefutesIt() {
    missed.onDiskRead(disk(Standing.ORIGINAL));
    nowMillis = 1;
    missed.onOwnSerial(40);
    missed.onStartReported(30);
    missed.onConfirmed(0);
    assertThat(missed.isEmpty()).isFalse();
    assertThat(missed.unrefuted()).isEmpty();

    nowMillis += NodeLease.VALIDITY.toMillis();
    assertThat(missed.unrefuted()).containsExactly(30L);
    missed.onConfirmed(nowMillis);
    assertThat(missed.isEmpty()).isTrue();
  }

  /**
   * The clone may have gone on record since, or the peer's folder is from a copy of the cluster.
   */
  @Test
  void aProcessThatTheWitnessHasConfirmedPutsEachReportToItOnce() {
    missed.onOwnSerial(40);
    missed.onConfirmed(nowMillis++);
    missed.onStartReported(30);
    nowMillis += NodeLease.VALIDITY.toMillis();
    assertThat(missed.isEmpty()).isFalse();
    assertThat(missed.isContradicted()).isTrue();
    assertThat(missed.unrefuted()).isEmpty();

    missed.onConfirmed(nowMillis++);
    missed.onStartReported(30);
    assertThat(missed.isEmpty()).isTrue();
  }
}
