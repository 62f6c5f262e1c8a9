package dev.piecewise.store.server.node;

import java.time.Duration;
import java.util.Objects;

/**
 * The settings that may change from one start to the next. A null takes the default.
 *
 * @param allowFlush whether clients may use {@code FLUSHALL}
 * @param retentionSeconds how long the outcome of an id is remembered
 * @param saveEvery the commands that a replica applies before it saves its table and cuts its log
 * @param threads each node's event loops; 0 for as many as suit its processors
 * @param syncDelayMicros added to each sync, to measure as if on a slower disk
 * @param linkDelayMicros added to each message between nodes, likewise
 */
public record Tuning(
    Boolean allowFlush,
    Integer retentionSeconds,
    Integer saveEvery,
    Integer threads,
    Integer syncDelayMicros,
    Integer linkDelayMicros) {
  public static final Tuning DEFAULT = new Tuning(null, null, null, null, null, null);

  public Tuning {
    allowFlush = Objects.requireNonNullElse(allowFlush, false);
    retentionSeconds = Objects.requireNonNullElse(retentionSeconds, 3_600);
    saveEvery = Objects.requireNonNullElse(saveEvery, 20_000);
    threads = Objects.requireNonNullElse(threads, 0);
    syncDelayMicros = Objects.requireNonNullElse(syncDelayMicros, 0);
    linkDelayMicros = Objects.requireNonNullElse(linkDelayMicros, 0);
    ClusterConfig.require(retentionSeconds > 0, "the retention time must be above zero");
    ClusterConfig.require(saveEvery > 0, "the commands between saves must be above zero");
    ClusterConfig.require(threads >= 0, "the number of threads cannot be negative");
    ClusterConfig.require(
        syncDelayMicros >= 0 && linkDelayMicros >= 0, "a delay cannot be negative");
  }

  Duration retention() {
    return Duration.ofSeconds(retentionSeconds);
  }
}
