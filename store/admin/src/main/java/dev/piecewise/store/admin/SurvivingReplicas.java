package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.recovery.RecoveryState.GroupHosts;
import dev.piecewise.store.recovery.RecoveryState.OpenSplit;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * The replicas of one group on the nodes that are not lost, and what can be made of them.
 *
 * @param missed whether another shard depends on a write that none of them has shown to have, or
 *     that its parent may have lost before it was split off
 */
record SurvivingReplicas(GroupHosts group, List<ReplicaLog> logs, boolean missed) {
  private static final Comparator<ReplicaLog> BY_LOG =
      Comparator.comparing(ReplicaLog::lastTerm).thenComparing(ReplicaLog::lastIndex);

  private static final Comparator<ReplicaLog> BY_WHAT_IS_KEPT =
      Comparator.comparing(
              (ReplicaLog log) -> Objects.requireNonNullElse(log.beforeCopy(), reach(log)))
          .thenComparing(SurvivingReplicas::isTorn)
          .thenComparing(ReplicaLog::copiedTo);

  SurvivingReplicas(GroupHosts group, List<ReplicaLog> logs) {
    this(group, logs, false);
  }

  /**
   * Marks the groups that others wait for. Such a shard may have served and been split since its
   * loss, so its descendants are marked too. Even one that waits for it may be younger than an
   * earlier loss.
   */
  static List<SurvivingReplicas> withTheMissed(
      List<SurvivingReplicas> groups, Map<Integer, Integer> parents) {
    var missed = new HashSet<Integer>();
    for (int awaited : groups.stream().flatMap(it -> it.awaited().stream()).distinct().toList()) {
      var heirs = new ArrayList<>(List.of(awaited));
      for (int next = 0; next < heirs.size(); next++) {
        for (SurvivingReplicas shard : groups) {
          if (heirs.get(next).equals(parents.get(shard.group.group()))) {
            heirs.add(shard.group.group());
          }
        }
      }
      missed.addAll(heirs);
    }
    return groups.stream()
        .map(it -> new SurvivingReplicas(it.group, it.logs, missed.contains(it.group.group())))
        .toList();
  }

  /**
   * The shards that must corroborate its best log before that can be elected. Its own is among them
   * if others may depend on more, which only its candidate knows.
   */
  List<Integer> awaited() {
    if (isServing()) {
      return List.of();
    }
    return logs.stream().anyMatch(log -> log.uncorroborated().contains(group.group()))
        ? List.of(group.group())
        : best().map(ReplicaLog::uncorroborated).orElse(List.of());
  }

  /**
   * Whether this is a child whose founding is being called off, and of which nothing has survived.
   * It needs no leader: its parent's answer drops it, or makes it a shard like any that is lost.
   */
  boolean isLeftToItsParent(List<OpenSplit> splits, List<Integer> removed) {
    List<Integer> remaining = group.hosts().stream().filter(it -> !removed.contains(it)).toList();
    return splits.stream().anyMatch(it -> it.child() == group.group() && it.founding())
        && remaining.size() < group.hosts().size()
        && nodes().containsAll(remaining)
        && logs.stream().allMatch(SurvivingReplicas::isBlank);
  }

  private static boolean isBlank(ReplicaLog log) {
    return log.lastIndex() == 0 && log.applied() == 0 && log.exactFrom() == 0;
  }

  boolean isServing() {
    return logs.stream().anyMatch(ReplicaLog::leading);
  }

  /** Forcing such a group could discard what it commits between our look and our order. */
  boolean mayRecoverByItself() {
    boolean mayElect =
        isMajority(
                log ->
                    log.trusted()
                        && !log.incomplete()
                        && !log.uncorroborated().contains(group.group()))
            || logs.stream().anyMatch(ReplicaLog::elected);
    return (mayElect && !hasLostItsTables()) || logs.stream().anyMatch(ReplicaLog::forcing);
  }

  /** Whether no replica has the commands that the latest log has forgotten. */
  boolean hasLostItsTables() {
    long forgotten = logs.stream().max(BY_LOG).map(ReplicaLog::forgotten).orElse(0L);
    return !logs.isEmpty() && logs.stream().allMatch(log -> reach(log) < forgotten);
  }

  /** Whether a restart must give up entries that follow a gap. */
  boolean needsSalvage() {
    return hasLostItsTables() || best().filter(log -> !log.whole()).isPresent();
  }

  /** The position up to which a replica has every command. */
  private static long reach(ReplicaLog log) {
    return log.whole() ? Math.max(log.applied(), log.stored()) : log.applied();
  }

  /** By the latest log's own members: during a move, the topology cannot say who votes. */
  private boolean isMajority(Predicate<ReplicaLog> condition) {
    List<Integer> nodes = logs.stream().filter(condition).map(ReplicaLog::node).toList();
    Predicate<List<Integer>> mostOf =
        voters -> 2 * voters.stream().filter(nodes::contains).count() > voters.size();
    return logs.stream()
        .max(BY_LOG)
        .filter(it -> mostOf.test(it.voters()))
        .filter(it -> it.outgoing().isEmpty() || mostOf.test(it.outgoing()))
        .isPresent();
  }

  /**
   * The replica that has most. That is the one that Raft would elect, unless a table has outlived
   * its own log and is further on, or shows that the end of that log never committed. If the latest
   * tables are lost, it is the one that reaches furthest without a gap.
   */
  Optional<ReplicaLog> best() {
    return new SurvivingReplicas(group, logs.stream().filter(log -> !isOutdone(log)).toList())
        .bestOfOneHistory();
  }

  /**
   * The nodes whose replicas have committed different histories, of which only an operator can
   * choose.
   */
  List<List<Integer>> rivals() {
    for (ReplicaLog log : logs) {
      List<Integer> others =
          logs.stream()
              .filter(other -> log.isOutdoneBy(other) && other.isOutdoneBy(log))
              .map(ReplicaLog::node)
              .toList();
      if (!others.isEmpty()) {
        return List.of(List.of(log.node()), others);
      }
    }
    return List.of();
  }

  private boolean isOutdone(ReplicaLog log) {
    return logs.stream().anyMatch(log::isOutdoneBy);
  }

  private Optional<ReplicaLog> bestOfOneHistory() {
    List<ReplicaLog> exact = logs.stream().filter(log -> !isTorn(log)).toList();
    Optional<ReplicaLog> furthest = furthest();
    return exact.size() == logs.size()
            || furthest.filter(log -> !isTorn(log) && reach(log) > 0).isPresent()
        ? furthest
        : new SurvivingReplicas(group, exact)
            .furthest()
            .filter(log -> reach(log) > 0)
            .or(() -> logs.stream().max(BY_WHAT_IS_KEPT));
  }

  /** If it has no exact replica to go on from, those whose copies can be either undone or kept. */
  List<ReplicaLog> unfinishedCopies() {
    boolean holdsData = group.slots() != null || group.group() == ReplicaGroup.DIRECTORY;
    return holdsData && best().filter(SurvivingReplicas::isTorn).isPresent()
        ? logs.stream().filter(log -> isTorn(log) && log.beforeCopy() != null).toList()
        : List.of();
  }

  /** Whether it has copied rows that its log does not reach. Only the last resort may be such. */
  private static boolean isTorn(ReplicaLog log) {
    return reach(log) < log.exactFrom();
  }

  private boolean isOnAFormerFolder(ReplicaLog log) {
    return log.places() != null
        && log.places().isFormer(log.node(), logs.stream().map(ReplicaLog::places));
  }

  private Optional<ReplicaLog> furthest() {
    if (hasLostItsTables() || logs.stream().noneMatch(ReplicaLog::whole)) {
      return logs.stream().max(Comparator.comparing(SurvivingReplicas::reach));
    }
    List<ReplicaLog> whole = logs.stream().filter(ReplicaLog::whole).toList();
    return whole.stream()
        .max(BY_LOG)
        .map(
            byLog ->
                whole.stream()
                    .filter(
                        log ->
                            log.applied()
                                > (byLog.contradicted() ? byLog.applied() : byLog.stored()))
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
    if (best().filter(SurvivingReplicas::isTorn).isPresent()) {
      Long beforeCopy = best().orElseThrow().beforeCopy();
      if (beforeCopy == null) {
        return ForcedRecovery.Loss.PARTS_OF_WRITES;
      }
      return beforeCopy > 0
          ? ForcedRecovery.Loss.WRITES_SINCE_COPY
          : ForcedRecovery.Loss.EVERYTHING;
    } else if (!missed
        && !hasLostItsTables()
        && isMajority(
            log ->
                log.whole()
                    && !isTorn(log)
                    && !log.incomplete()
                    && !isOnAFormerFolder(log)
                    && log.lastIndex() > 0)) {
      return ForcedRecovery.Loss.NONE_EXPECTED;
    }
    return best()
            .filter(log -> (log.whole() && log.lastIndex() > 0) || log.applied() > 0)
            .isPresent()
        ? ForcedRecovery.Loss.LATEST_WRITES
        : ForcedRecovery.Loss.EVERYTHING;
  }
}
