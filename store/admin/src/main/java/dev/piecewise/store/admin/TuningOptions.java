package dev.piecewise.store.admin;

import static java.util.Objects.requireNonNullElse;

import dev.piecewise.store.node.RecordingPlan;
import dev.piecewise.store.node.Tuning;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The flags for a {@link Tuning}. One that is not given leaves its setting as it was. */
final class TuningOptions {
  /** Off by default: see {@link Tuning#allowFlush}, and journal/founding-id.md. */
  @Option(names = "--allow-flush", negatable = true, description = "Lets clients use FLUSHALL.")
  private Boolean allowFlush;

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description =
          "How long the outcome of an id is remembered. It is fixed when the cluster is founded."
              + " Default: 3600.")
  private Integer retentionSeconds;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "Of each shard and of the directory: 3, or 5 to outlast any two nodes. It is fixed when"
              + " the cluster is founded. Default: 3.")
  private Integer replicas;

  /** Off by default: see {@link Tuning#leadZone}, and journal/leads-follow-health.md. */
  @Option(
      names = "--lead-zone",
      paramLabel = "ZONE",
      description = "Keeps the leads in this zone, as far as its nodes are well. Empty for none.")
  private String leadZone;

  @Option(
      names = "--save-every",
      paramLabel = "COMMANDS",
      description = "How much a replica applies before it saves its table and cuts its log.")
  private Integer saveEvery;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops in each node. Default: as many as suit its processors.")
  private Integer threads;

  /** Off by default: see {@link Tuning#syncDelayMicros}, and journal/speed.md. */
  @Option(
      names = "--sync-delay",
      paramLabel = "MICROS",
      description = "Added to each sync, to measure as if on a slower disk.")
  private Integer syncDelayMicros;

  /** Off by default: see {@link Tuning#linkDelayMicros}, and journal/speed.md. */
  @Option(
      names = "--link-delay",
      paramLabel = "MICROS",
      description = "Added each way between nodes, to measure as if on a slower network.")
  private Integer linkDelayMicros;

  @Option(
      names = "--suspect-after",
      paramLabel = "MILLIS",
      description =
          "How long a ping may go unanswered before its node is taken for dead. Default: 50.")
  private Integer suspectAfterMillis;

  @Option(
      names = "--repair-after",
      paramLabel = "SECONDS",
      description =
          "How long a node is silent before its replicas are made elsewhere. Default: 30.")
  private Integer repairAfterSeconds;

  @Option(
      names = "--demote-after",
      paramLabel = "SECONDS",
      description =
          "How long a replica is unreachable before the other two go on without its vote. Default:"
              + " 10. With 0, never.")
  private Integer demoteAfterSeconds;

  @Option(
      names = "--balance",
      negatable = true,
      description = "Spreads replicas and leaders evenly. On by default.")
  private Boolean balance;

  @Option(
      names = "--balance-after",
      paramLabel = "SECONDS",
      description = "How long the balancer keeps still after a move or a split. Default: 30.")
  private Integer balanceAfterSeconds;

  /** Off by default: see {@link Tuning#splitAtKeys}, and journal/placement.md. */
  @Option(
      names = "--split-at-keys",
      paramLabel = "N",
      description = "Splits any shard that has more keys. Default: 0, for never.")
  private Long splitAtKeys;

  /** Off by default: see {@link RecordingPlan#shards}, and journal/conformance.md. */
  @Option(
      names = "--record",
      paramLabel = "SHARDS",
      description = "Records for conform: all, a share such as 10%%, a list such as 3,7, or none.")
  private String recordedShards;

  @Option(
      names = "--record-to",
      paramLabel = "D",
      description = "Gets a recording for each node. Default: beside each node's data folder.")
  private Path recordingFolder;

  @Option(
      names = "--record-limit",
      paramLabel = "MIB",
      description = "A node stops recording after this much. Default: 16384.")
  private Integer recordingLimitMib;

  Tuning applyTo(Tuning before) {
    RecordingPlan recording = before.recording();
    return new Tuning(
        requireNonNullElse(allowFlush, before.allowFlush()),
        retentionSeconds == null ? before.retentionSeconds() : retentionSeconds,
        requireNonNullElse(saveEvery, before.saveEvery()),
        requireNonNullElse(threads, before.threads()),
        requireNonNullElse(syncDelayMicros, before.syncDelayMicros()),
        requireNonNullElse(linkDelayMicros, before.linkDelayMicros()),
        requireNonNullElse(suspectAfterMillis, before.suspectAfterMillis()),
        requireNonNullElse(repairAfterSeconds, before.repairAfterSeconds()),
        requireNonNullElse(demoteAfterSeconds, before.demoteAfterSeconds()),
        requireNonNullElse(balance, before.balance()),
        requireNonNullElse(balanceAfterSeconds, before.balanceAfterSeconds()),
        requireNonNullElse(splitAtKeys, before.splitAtKeys()),
        new RecordingPlan(
            requireNonNullElse(recordedShards, recording.shards()),
            recordingFolder == null
                ? recording.folder()
                : recordingFolder.toAbsolutePath().toString(),
            requireNonNullElse(recordingLimitMib, recording.limitMib())),
        replicas == null ? before.replicas() : replicas,
        leadZone == null ? before.leadZone() : leadZone);
  }

  void defaultRetentionTo(int seconds) {
    retentionSeconds = requireNonNullElse(retentionSeconds, seconds);
  }
}
