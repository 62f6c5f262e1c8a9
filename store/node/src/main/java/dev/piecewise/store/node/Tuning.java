package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.replication.ReplicationSettings;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;

/**
 * The settings that may change from one start to the next. No promise rests on their being the same
 * on every node. A null takes the default.
 *
 * @param allowFlush whether clients may use {@code FLUSHALL}. It gains one command that empties the
 *     store, and no speed. It is off since any client could then delete every key. Turn it on where
 *     the data may be thrown away, as in tests. See journal/founding-id.md, on why nodes may differ
 *     in it
 * @param retentionSeconds an exception: it is fixed at the {@link ClusterIdentity}. It stays null
 *     if it is not given, and later on it must be null or the cluster's
 * @param saveEvery the commands that a replica applies before it saves its table and cuts its log
 * @param threads each node's event loops; 0 for as many as suit its processors
 * @param syncDelayMicros added to each sync, to measure as if on a slower disk. It is off since it
 *     delays every commit, so turn it on only for a measurement or a test. In single runs of an
 *     earlier version, 1,500 cut the p99 at 20,000 transfers a second from 97 to 37 ms
 *     (journal/speed.md). The log has since come to space its syncs by itself (journal/rounds.md)
 * @param linkDelayMicros added to each message between nodes, likewise. It gains no speed, and is
 *     off and turned on for the same reasons. Its effect alone was not measured. With a round trip
 *     of 1 ms and 2 ms on each sync, the p99 was 32 ms at 10,000 transfers a second
 *     (journal/speed.md)
 * @param suspectAfterMillis how long a ping may go unanswered before its node is taken for dead
 * @param repairAfterSeconds how long a node is silent before its replicas are made elsewhere
 * @param demoteAfterSeconds how long a member of three stays unreachable before it loses its vote,
 *     so that the other two may restart; 0 for never. See journal/local-restarts.md for the cost
 * @param balance whether replicas and leaders are spread evenly without being asked
 * @param balanceAfterSeconds how long the balancer keeps still after a move or a split
 * @param splitAtKeys a shard with more keys is split; 0 for never. It keeps shards small without an
 *     operator; that gain was not measured. It is off since no limit has been measured to suit
 *     every cluster, and a long split delays the repair of its shard. Turn it on if the keys will
 *     outgrow the founding shards. No journal entry covers the switch itself. In
 *     journal/placement.md a split of 100,000 keys took 4.8 s
 * @param replicas how many each shard and the directory have: 3, or 5 to outlast any two nodes.
 *     Like the retention time, it is fixed at the founding and stays null if it is not given
 * @param leadZone the zone in which leaders should be, or null. It saves that zone's clients a
 *     round trip to another; the gain was not measured. It is off since it puts all leads on a part
 *     of the nodes. Turn it on if the zones are far apart and the clients are in one. See
 *     journal/leads-follow-health.md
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
    Integer demoteAfterSeconds,
    Boolean balance,
    Integer balanceAfterSeconds,
    Long splitAtKeys,
    RecordingPlan recording,
    @JsonInclude(JsonInclude.Include.NON_NULL) Integer replicas,
    @JsonInclude(JsonInclude.Include.NON_NULL) String leadZone) {
  public static final Tuning DEFAULT =
      new Tuning(
          null, null, null, null, null, null, null, null, null, null, null, null, null, null, null);

  public Tuning {
    allowFlush = Objects.requireNonNullElse(allowFlush, false);
    saveEvery = Objects.requireNonNullElse(saveEvery, 20_000);
    threads = Objects.requireNonNullElse(threads, 0);
    syncDelayMicros = Objects.requireNonNullElse(syncDelayMicros, 0);
    linkDelayMicros = Objects.requireNonNullElse(linkDelayMicros, 0);
    suspectAfterMillis = Objects.requireNonNullElse(suspectAfterMillis, 50);
    repairAfterSeconds = Objects.requireNonNullElse(repairAfterSeconds, 30);
    demoteAfterSeconds = Objects.requireNonNullElse(demoteAfterSeconds, 10);
    balance = Objects.requireNonNullElse(balance, true);
    balanceAfterSeconds = Objects.requireNonNullElse(balanceAfterSeconds, 30);
    recording = Objects.requireNonNullElse(recording, RecordingPlan.NONE);
    splitAtKeys = Objects.requireNonNullElse(splitAtKeys, 0L);
    ClusterConfig.require(
        repairAfterSeconds >= 2 && repairAfterSeconds <= 1_000_000_000,
        "the wait before a repair is from 2 to a billion seconds");
    ClusterConfig.require(
        demoteAfterSeconds >= 0 && demoteAfterSeconds <= 1_000_000,
        "the wait before a demotion is from 0, for never, to a million seconds");
    ClusterConfig.require(suspectAfterMillis > 0, "the wait before a suspicion must be above zero");
    ClusterConfig.require(balanceAfterSeconds >= 0, "the balancer's wait cannot be negative");
    ClusterConfig.require(splitAtKeys >= 0, "the keys to split at cannot be negative");
    ClusterConfig.require(
        retentionSeconds == null || retentionSeconds > 0, "the retention time must be above zero");
    ClusterConfig.require(
        replicas == null || replicas == 3 || replicas == 5, "a shard has 3 or 5 replicas");
    leadZone = leadZone == null || leadZone.isBlank() ? null : leadZone.strip();
    ClusterConfig.require(saveEvery > 0, "the commands between saves must be above zero");
    ClusterConfig.require(threads >= 0, "the number of threads cannot be negative");
    ClusterConfig.require(
        syncDelayMicros >= 0 && linkDelayMicros >= 0, "a delay cannot be negative");
  }

  /** What a node that joins takes over from its contact. Only an operator allows a flush. */
  public Tuning inherited() {
    return new Tuning(
        false,
        retentionSeconds,
        saveEvery,
        threads,
        syncDelayMicros,
        linkDelayMicros,
        suspectAfterMillis,
        repairAfterSeconds,
        demoteAfterSeconds,
        balance,
        balanceAfterSeconds,
        splitAtKeys,
        recording,
        replicas,
        leadZone);
  }

  ReplicationSettings replication() {
    return ReplicationSettings.standard().demotingAfter(Duration.ofSeconds(demoteAfterSeconds));
  }

  PlacementSettings placement() {
    return PlacementSettings.production(
            repairAfterSeconds, balance ? Optional.of(balanceAfterSeconds) : Optional.empty())
        .leadingIn(Optional.ofNullable(leadZone));
  }
}
