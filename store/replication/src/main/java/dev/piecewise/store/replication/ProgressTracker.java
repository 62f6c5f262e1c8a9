package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;

/** All the replicas that a leader sends to, members or learners, and what they add up to. */
final class ProgressTracker {
  private final ReplicationSettings settings;
  private final ReplicaState self;
  private final StoredLog log;
  private final LogBudget budget;

  /** In order of node. */
  private final List<FollowerProgress> all = new ArrayList<>();

  ProgressTracker(
      ReplicationSettings settings, ReplicaState self, StoredLog log, LogBudget budget) {
    this.settings = settings;
    this.self = self;
    this.log = log;
    this.budget = budget;
  }

  /** The peer on a node, or null. */
  FollowerProgress at(int node) {
    for (int index = 0; index < all.size(); index++) {
      if (all.get(index).node() == node) {
        return all.get(index);
      }
    }
    return null;
  }

  List<FollowerProgress> all() {
    return all;
  }

  /** Tracks just the members and these learners, which get entries but count for nothing. */
  void track(List<Integer> learners, Context context) {
    for (FollowerProgress followerProgress : List.copyOf(all())) {
      if (!log.members().includes(followerProgress.node())
          && !log.members().isDemoted(followerProgress.node())
          && !learners.contains(followerProgress.node())) {
        all.remove(followerProgress);
        followerProgress.unwatch(context);
      }
    }
    log.members().everyone().forEach(node -> add(node, context));
    log.members().requested().forEach(node -> add(node, context));
    learners.forEach(node -> add(node, context));
  }

  /** The highest index that a quorum durably holds, or 0 if that is plainly committed already. */
  long heldByQuorum() {
    boolean isNews = log.durableIndex() > log.commitIndex() && log.members().voters().size() == 1;
    for (int index = 0; index < all.size(); index++) {
      isNews |= all.get(index).matched() > log.commitIndex();
    }
    return isNews ? reachedByQuorum(log.durableIndex(), FollowerProgress::matched) : 0;
  }

  /** The highest number that a quorum has reached, where the leader itself has reached one. */
  long reachedByQuorum(long own, ToLongFunction<FollowerProgress> reached) {
    return log.members()
        .reachedByQuorum(
            node ->
                isExcluded(node) ? 0 : node == self.node() ? own : reached.applyAsLong(at(node)),
            node -> node == self.node() ? self.isTrusted() : at(node).isTrusted());
  }

  /** Whether no quorum may include a member, not even that of all the members. */
  private boolean isExcluded(int node) {
    if (isRefilling(node) && !self.isForced() && log.members().hasMajority(this::isRefilling)) {
      return true;
    }
    return node == self.node()
        ? self.isUnlisted() || self.isFenced() || !self.floor().isReachedByMembersOf(log)
        : at(node).isExcluded();
  }

  /** If most are, a later leader may have committed on the logs that they lost. */
  private boolean isRefilling(int node) {
    return node == self.node() ? self.countsAsLost() : at(node).isRefilling();
  }

  /** Whether every member but one counts, and durably holds the log up to an index. */
  boolean allButOneHold(int spared, long index) {
    return allButOne(
        spared, node -> (node == self.node() ? log.durableIndex() : at(node).matched()) >= index);
  }

  private boolean allButOne(int spared, IntPredicate condition) {
    return log.members().everyone().stream()
        .filter(node -> node != spared)
        .allMatch(node -> !isExcluded(node) && !isRefilling(node) && condition.test(node));
  }

  boolean hasReachableQuorumWithout(int spared) {
    return reachedByQuorum(
            1,
            followerProgress ->
                followerProgress.node() != spared && followerProgress.isReachable() ? 1 : 0)
        > 0;
  }

  /** Whether those that answer are a quorum without the leader. */
  boolean hasQuorumOfFollowers() {
    return reachedByQuorum(0, followerProgress -> followerProgress.isReachable() ? 1 : 0) > 0;
  }

  /** A member of another history is waited for, since it counts again once it has been emptied. */
  boolean hasReachableQuorum() {
    return reachedByQuorum(1, followerProgress -> followerProgress.confirmsReads() ? 1 : 0) > 0
        || all.stream()
            .anyMatch(
                followerProgress ->
                    followerProgress.isForeign()
                        && followerProgress.isReachable()
                        && allButOne(
                            followerProgress.node(),
                            node -> node == self.node() || at(node).isReachable()));
  }

  /** The highest committed index that no peer needs, or that is too far back to keep for it. */
  long forgettable() {
    var retention = settings.retention();
    // Followers may commit ahead of this disk, and a crash would then leave it needing a snapshot.
    long index = Math.min(log.commitIndex(), log.durableIndex());
    for (FollowerProgress followerProgress : all()) {
      long bytes =
          followerProgress.isPresumedDead() ? budget.bytesForSilent() : retention.bytesForSlow();
      index =
          Math.min(
              index, log.sizes().startOfLast(bytes, followerProgress.matched(), log.commitIndex()));
    }
    return index;
  }

  /** How much may be written from one beat to the next, so that every repair can end. */
  long bytesPerBeat() {
    return all.stream()
        .mapToLong(FollowerProgress::bytesPerBeat)
        .min()
        .orElse(SnapshotCatchUp.UNLIMITED);
  }

  private void add(int node, Context context) {
    if (node != self.node() && at(node) == null) {
      all.add(new FollowerProgress(settings, self, log, node));
      all.sort(Comparator.comparing(FollowerProgress::node));
      at(node).watch(context);
    }
  }
}
