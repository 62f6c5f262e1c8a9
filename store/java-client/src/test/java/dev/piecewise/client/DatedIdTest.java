package dev.piecewise.client;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DatedIdTest {
  private static final Instant NOW = Instant.ofEpochMilli(1_800_000_000_123L);
  private static final Duration HOUR = Duration.ofHours(1);

  private static DatedId lasting(Duration lifetime) {
    return DatedId.parse(DatedId.create("{a}0f", NOW, lifetime)).orElseThrow();
  }

  /** Its retention time is an hour. */
  private static ClusterIdentity clusterWith(String fields) {
    return ClusterIdentity.in(
        "{\"founding\":{\"id\":\"1\",\"retention_seconds\":3600" + fields + "}}");
  }

  @Test
  void aNewIdSaysWhenItWasCreated() {
    assertThat(lasting(HOUR)).isEqualTo(new DatedId(Optional.of(NOW), NOW.plus(HOUR)));
    assertThat(DatedId.create("", NOW, HOUR)).isNotEqualTo(DatedId.create("", NOW, HOUR));
    assertThat(DatedId.parse("order@180000000000")).isEmpty();
    assertThat(DatedId.parse("order@1800000000000\n")).isEmpty();
  }

  @Test
  void anOutcomeIsSurelyKeptForTheRetentionTimeFromTheCreationLessTheSkewOfTwoClocks() {
    DatedId id = lasting(ofMinutes(50));
    assertThat(id.isSurelyRetained(NOW.plus(ofMinutes(57)), clusterWith(""))).isTrue();
    assertThat(id.isSurelyRetained(NOW.plus(ofMinutes(58)), clusterWith(""))).isFalse();
  }

  /** B2015. */
  @Test
  void theRetentionTimeDoesNotCoverWhatWasForgottenBeforeARestore() {
    Instant forgotten = NOW.plus(ofMinutes(1));
    ClusterIdentity restored =
        clusterWith(",\"forgotten_below_millis\":" + (forgotten.toEpochMilli() + 1));
    Instant later = NOW.plus(ofMinutes(5));
    assertThat(lasting(ofMinutes(1)).isSurelyRetained(later, restored)).isFalse();
    assertThat(lasting(ofMinutes(1).plusMillis(1)).isSurelyRetained(later, restored)).isTrue();
  }

  @Test
  void anIdOfUnknownAgeMayBeForgottenAtItsDeadline() {
    DatedId id = DatedId.parse(UUID.randomUUID() + "@" + NOW.toEpochMilli()).orElseThrow();
    assertThat(id.isSurelyRetained(NOW, clusterWith(""))).isFalse();
  }
}
