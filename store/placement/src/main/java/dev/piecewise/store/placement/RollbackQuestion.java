package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;
import java.util.Optional;

/**
 * What one log asks of a {@link RollbackDetector}, and how it is told the outcome.
 *
 * @param deferred the slots whose shards its leader has yet to hear; empty for an election
 */
record RollbackQuestion(LogExtent extent, List<SlotRange> deferred) {
  boolean isForElection() {
    return deferred.isEmpty();
  }

  boolean asks(ReplicaGroup group, Topology topology) {
    return isForElection()
        ? group.id() != ReplicaGroup.DIRECTORY
        : slotsOf(group, topology).filter(it -> overlapsAny(it, deferred)).isPresent();
  }

  /** Whether this is the other side of a split in progress. Both might serve the same slots. */
  boolean cannotDefer(ReplicaGroup silent, Topology topology) {
    return isForElection()
        && splitWith(silent, topology).orElse(null) instanceof ReplicaGroup.Receiving;
  }

  void answer(
      boolean missesWrites, List<ReplicaGroup> undecided, Topology topology, Context context) {
    int node = context.self().node();
    int shard = extent.shard();
    var log = Log.REPLICA.at(node, ReplicaGroup.nameOf(shard));
    List<SlotRange> unchecked =
        undecided.stream()
            .filter(group -> group.id() != shard && splitWith(group, topology).isEmpty())
            .flatMap(group -> slotsOf(group, topology).stream())
            .toList();
    if (isForElection()) {
      if (!unchecked.isEmpty()) {
        context.mark("rollback check deferred");
      }
      context.send(log, new Log.RollbackCheckResult(extent.end(), missesWrites, unchecked));
      return;
    }
    LogDependency origin = extent.end().origin();
    List<SlotRange> left = deferred.stream().filter(it -> overlapsAny(it, unchecked)).toList();
    context.send(log, new Log.DeferredCheckResult(origin, missesWrites, left));
    if (!missesWrites) {
      context.send(
          RecoveryPointCheck.at(node, shard), new RecoveryPointCheck.Compared(origin, left));
    }
  }

  private Optional<ReplicaGroup.Birth> splitWith(ReplicaGroup other, Topology topology) {
    return birthOf(other)
        .filter(it -> it.parent() == extent.shard())
        .or(
            () ->
                topology
                    .group(extent.shard())
                    .flatMap(RollbackQuestion::birthOf)
                    .filter(it -> it.parent() == other.id()));
  }

  private static Optional<ReplicaGroup.Birth> birthOf(ReplicaGroup group) {
    return group
        .task()
        .filter(ReplicaGroup.Birth.class::isInstance)
        .map(ReplicaGroup.Birth.class::cast);
  }

  /** A child may have its slots before the topology shows that. */
  private static Optional<SlotRange> slotsOf(ReplicaGroup group, Topology topology) {
    return group.task().orElse(null) instanceof ReplicaGroup.Receiving(int parent, int at)
        ? topology.group(parent).flatMap(ReplicaGroup::share).map(it -> it.slots().from(at))
        : group.share().map(ReplicaGroup.OwnedSlots::slots);
  }

  private static boolean overlapsAny(SlotRange range, List<SlotRange> others) {
    return others.stream().anyMatch(range::overlaps);
  }
}
