package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.store.backup.KeySource;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;

/**
 * What is decided once, when a cluster is founded, and is the same on all its nodes ever after.
 *
 * @param id random, so that two clusters founded from one description are told apart
 * @param retentionSeconds how long the outcome of a transaction id is remembered
 * @param zones see {@link ZoneLayout}
 * @param copysets the number of replicas, if the shards were dealt to {@link Copysets}. With 0 they
 *     have three, and were dealt as by {@link InitialPlacement}
 * @param forgottenBelowMillis a dated id with an earlier deadline may have committed, and been
 *     forgotten, before the backup that the cluster was restored from. The retention time does not
 *     cover it, since the backup's may have been shorter. It is 0 if there is no such id
 */
public record ClusterIdentity(
    String id,
    int retentionSeconds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String zones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int copysets,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long forgottenBelowMillis) {
  private static final int DEFAULT_RETENTION_SECONDS = 3_600;

  /** The date of an id has 13 digits. */
  private static final long LAST_DATE = 9_999_999_999_999L;

  public ClusterIdentity {
    ClusterConfig.require(
        id != null && id.matches("[0-9a-f]{16}"), "a founding's id has 16 hexadecimal digits");
    ClusterConfig.require(retentionSeconds > 0, "the retention time must be above zero");
    ClusterConfig.require(
        copysets == 0 || copysets == 3 || copysets == 5,
        "a founding's copysets must be left as they were written");
    ClusterConfig.require(
        forgottenBelowMillis >= 0 && forgottenBelowMillis <= LAST_DATE,
        "a founding's forgotten_below_millis must be left as it was written");
    zones = Objects.requireNonNullElse(zones, ZoneLayout.NONE);
    ClusterConfig.require(
        zones.equals(ZoneLayout.NONE)
            || (zones.length() <= ZoneLayout.LONGEST && zones.matches(ZoneLayout.PATTERN)),
        "a founding's zones must be left as they were written");
  }

  public ClusterIdentity(String id, int retentionSeconds) {
    this(id, retentionSeconds, ZoneLayout.NONE, 0, 0);
  }

  int replicas() {
    return copysets == 0 ? InitialPlacement.REPLICAS : copysets;
  }

  /** A founding with a new id, and the settings and zones of a description. */
  public static ClusterIdentity draw(ClusterConfig config) {
    return new ClusterIdentity(
        randomId(),
        retentionSecondsOf(config.tuning()),
        config.foundingZones(),
        config.copysets(),
        0);
  }

  /** A founding with a new id, the settings that are asked for, and no zones. */
  public static ClusterIdentity draw(Tuning tuning) {
    return new ClusterIdentity(randomId(), retentionSecondsOf(tuning));
  }

  static int retentionSecondsOf(Tuning tuning) {
    return tuning.retentionSeconds() == null
        ? DEFAULT_RETENTION_SECONDS
        : tuning.retentionSeconds();
  }

  /** The same settings with a new id. */
  ClusterIdentity redrawn() {
    return withId(randomId());
  }

  public ClusterIdentity withId(String other) {
    return new ClusterIdentity(other, retentionSeconds, zones, copysets, forgottenBelowMillis);
  }

  /**
   * The same for a cluster that is founded with a source's {@link KeySource#expiredBelowMillis}.
   */
  public ClusterIdentity forgettingBelow(long expiredBelowMillis) {
    long forgottenBelow = Math.clamp(expiredBelowMillis, 0, LAST_DATE);
    return new ClusterIdentity(id, retentionSeconds, zones, copysets, forgottenBelow);
  }

  private static String randomId() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }
}
