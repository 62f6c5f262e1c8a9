package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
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
 */
public record ClusterIdentity(
    String id,
    int retentionSeconds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String zones,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int copysets) {
  private static final int DEFAULT_RETENTION_SECONDS = 3_600;

  public ClusterIdentity {
    ClusterConfig.require(
        id != null && id.matches("[0-9a-f]{16}"), "a founding's id has 16 hexadecimal digits");
    ClusterConfig.require(retentionSeconds > 0, "the retention time must be above zero");
    ClusterConfig.require(
        copysets == 0 || copysets == 3 || copysets == 5,
        "a founding's copysets must be left as they were written");
    zones = Objects.requireNonNullElse(zones, ZoneLayout.NONE);
    ClusterConfig.require(
        zones.equals(ZoneLayout.NONE)
            || (zones.length() <= ZoneLayout.LONGEST && zones.matches(ZoneLayout.PATTERN)),
        "a founding's zones must be left as they were written");
  }

  public ClusterIdentity(String id, int retentionSeconds) {
    this(id, retentionSeconds, ZoneLayout.NONE, 0);
  }

  int replicas() {
    return copysets == 0 ? InitialPlacement.REPLICAS : copysets;
  }

  /** A founding with a new id, and the settings and zones of a description. */
  public static ClusterIdentity draw(ClusterConfig config) {
    return new ClusterIdentity(
        randomId(), retentionSecondsOf(config.tuning()), config.foundingZones(), config.copysets());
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
    return new ClusterIdentity(randomId(), retentionSeconds, zones, copysets);
  }

  private static String randomId() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }
}
