package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * What must be on the disks. The rule for suspects hides any one replica's forgetfulness, so a
 * missing sync does no visible harm until a second fault. These show it at once.
 */
public final class DurabilityInvariants {
  private DurabilityInvariants() {}

  static Check addTo(Check check) {
    return addTo(check, RaftScenario.NAME);
  }

  static Check addTo(Check check, String log) {
    return check
        .invariant(
            "what counts as synced is on the disk",
            forEach((view, replica) -> isSynced(view, log, replica)))
        .invariant(
            "a leader's votes are on the disks",
            forEach((view, replica) -> hasDurableVotes(view, log, replica)))
        .invariant(
            "a trusted replica forgets only what is saved", forEach(DurabilityInvariants::hasNoGap))
        .invariant(
            "a trusted replica has made up for its damage",
            forEach(DurabilityInvariants::isRepaired));
  }

  /** Whether what a replica of some log counts as synced is on its disk. */
  public static boolean isSynced(View view, String log, ReplicaStatus replica) {
    long index = replica.durableIndex();
    Ref<?> address = Log.REPLICA.at(replica.node(), log);
    return index <= replica.baseIndex()
        || Objects.equals(
            Replication.entryIn(view.disk(address), index),
            Replication.entryIn(view.durableDisk(address), index));
  }

  /** Judged only until it leaderships, since the members that elected it may then change. */
  private static boolean hasDurableVotes(View view, String log, ReplicaStatus replica) {
    if (!replica.elected() || replica.leading()) {
      return true;
    }
    DamagedDiskMonitor damagedDiskMonitor = view.only(DamagedDiskMonitor.class);
    return replica
        .members()
        .isQuorum(
            node ->
                damagedDiskMonitor.wasDamaged(node)
                    || RaftStates.client(view).isGone(node)
                    || Replication.termIn(view.durableDisk(Log.REPLICA.at(node, log)))
                        >= replica.term(),
            _ -> true);
  }

  private static boolean hasNoGap(View view, ReplicaStatus replica) {
    return !replica.trusted()
        || replica.forgotten() <= RaftStates.client(view).saved(replica.node());
  }

  private static boolean isRepaired(View view, ReplicaStatus replica) {
    return !replica.trusted()
        || replica.stored() >= view.only(DamagedDiskMonitor.class).owedBy(replica.node());
  }

  private static Predicate<View> forEach(BiPredicate<View, ReplicaStatus> holds) {
    return view -> !RaftStates.any(view, replica -> !holds.test(view, replica));
  }
}
