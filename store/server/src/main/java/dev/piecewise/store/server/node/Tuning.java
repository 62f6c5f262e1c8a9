package dev.piecewise.store.server.node;

import dev.piecewise.store.placement.PlacementSettings;
import java.util.Objects;
import java.util.Optional;

/**
 * The settings that may change from one start to the next. No promise rests on their being the same
 * on every node. A null takes the default.
 *
 * @param allowFlush whether clients may use {@code FLUSHALL}
 * @param retentionSeconds the one exception: it is fixed at the {@link Founding}. It stays null if
 *     it is not given, and later on it must be null or the cluster's
 * @param saveEvery the commands that a replica applies before it saves its table and cuts its log
 * @param threads each node's event loops; 0 for as many as suit its processors
 * @param syncDelayMicros added to each sync, to measure as if on a slower disk
 * @param linkDelayMicros added to each message between nodes, likewise
 * @param suspectAfterMillis how long a ping may go unanswered before its node is taken for dead
 * @param repairAfterSeconds how long a node is silent before its replicas are made elsewhere
 * @param balance whether replicas and leaders are spread evenly without being asked
 * @param balanceAfterSeconds how long the balancer keeps still after a move or a split
 * @param splitAtKeys a shard with more keys is split; 0 for never
 */
public record Tuning(
    Boolean allowFlush,
    Integer retentionSeconds,
    Integer saveEvery,
    Integer threads,
    Integer syncDelayMicros,
    Integer linkDelayMicros,
    Integer suspectAfterMillis,
    Integer repairAfterSeconds,
    Boolean balance,
    Integer balanceAfterSeconds,
    Long splitAtKeys,
    RecordingPlan recording) {
  public static final Tuning DEFAULT =
      new Tuning(null, null, null, null, null, null, null, null, null, null, null, null);

  public Tuning {
    allowFlush = Objects.requireNonNullElse(allowFlush, false);
    saveEvery = Objects.requireNonNullElse(saveEvery, 20_000);
    threads = Objects.requireNonNullElse(threads, 0);
    syncDelayMicros = Objects.requireNonNullElse(syncDelayMicros, 0);
    linkDelayMicros = Objects.requireNonNullElse(linkDelayMicros, 0);
    suspectAfterMillis = Objects.requireNonNullElse(suspectAfterMillis, 50);
    repairAfterSeconds = Objects.requireNonNullElse(repairAfterSeconds, 30);
    balance = Objects.requireNonNullElse(balance, true);
    balanceAfterSeconds = Objects.requireNonNullElse(balanceAfterSeconds, 30);
    recording = Objects.requireNonNullElse(recording, RecordingPlan.NONE);
    splitAtKeys = Objects.requireNonNullElse(splitAtKeys, 0L);
    ClusterConfig.require(
        repairAfterSeconds >= 2 && repairAfterSeconds <= 1_000_000_000,
        "the wait before a repair is from 2 to a billion seconds");
    ClusterConfig.require(suspectAfterMillis > 0, "the wait before a suspicion must be above zero");
    ClusterConfig.require(balanceAfterSeconds >= 0, "the balancer's wait cannot be negative");
    ClusterConfig.require(splitAtKeys >= 0, "the keys to split at cannot be negative");
    ClusterConfig.require(
        retentionSeconds == null || retentionSeconds > 0, "the retention time must be above zero");
    ClusterConfig.require(saveEvery > 0, "the commands between saves must be above zero");
    ClusterConfig.require(threads >= 0, "the number of threads cannot be negative");
    ClusterConfig.require(
        syncDelayMicros >= 0 && linkDelayMicros >= 0, "a delay cannot be negative");
  }

  PlacementSettings placement() {
    return PlacementSettings.production(
        repairAfterSeconds, balance ? Optional.of(balanceAfterSeconds) : Optional.empty());
  }
}
