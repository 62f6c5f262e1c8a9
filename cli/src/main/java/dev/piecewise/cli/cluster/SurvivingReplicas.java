package dev.piecewise.cli.cluster;

import dev.piecewise.store.server.node.RecoveryState.GroupHosts;
import dev.piecewise.store.server.node.RecoveryState.ReplicaLog;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** The replicas of one group on the nodes that are not lost, and what can be made of them. */
record SurvivingReplicas(GroupHosts group, List<ReplicaLog> logs) {
  boolean isServing() {
    return logs.stream().anyMatch(ReplicaLog::leading);
  }

  /** Forcing such a group could discard what it commits between our look and our order. */
  boolean mayRecoverByItself() {
    long trusted =
        logs.stream().filter(log -> log.trusted() && group.members().contains(log.node())).count();
    return 2 * trusted > group.members().size()
        || logs.stream().anyMatch(log -> log.elected() || log.forcing());
  }

  /**
   * The replica that has most. That is the one that Raft would elect, unless a table has outlived
   * its own log and is further on. Empty if every table is lost from under its log.
   */
  Optional<ReplicaLog> best() {
    List<ReplicaLog> whole = logs.stream().filter(ReplicaLog::whole).toList();
    return whole.stream()
        .max(Comparator.comparing(ReplicaLog::lastTerm).thenComparing(ReplicaLog::lastIndex))
        .map(
            byLog ->
                whole.stream()
                    .filter(log -> log.applied() > byLog.stored())
                    .max(Comparator.comparing(ReplicaLog::applied))
                    .orElse(byLog));
  }

  long highestNumber() {
    return logs.stream()
        .flatMapToLong(log -> LongStream.of(log.term(), log.lastIndex(), log.applied()))
        .max()
        .orElse(0);
  }

  List<Integer> nodes() {
    return group.hosts().stream()
        .filter(node -> logs.stream().anyMatch(log -> log.node() == node))
        .toList();
  }

  ForcedRecovery.Loss loss() {
    long withLogs =
        logs.stream()
            .filter(log -> group.members().contains(log.node()))
            .filter(log -> log.whole() && log.lastIndex() > 0)
            .count();
    if (2 * withLogs > group.members().size()) {
      return ForcedRecovery.Loss.NONE_EXPECTED;
    }
    return best().filter(log -> log.lastIndex() > 0 || log.applied() > 0).isPresent()
        ? ForcedRecovery.Loss.LATEST_WRITES
        : ForcedRecovery.Loss.EVERYTHING;
  }
}
