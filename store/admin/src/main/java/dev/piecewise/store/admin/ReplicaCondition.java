package dev.piecewise.store.admin;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.NodeReport.Replica;
import dev.piecewise.store.recovery.Places;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** What is wrong with one member of a group, if anything. The gravest come first. */
public enum ReplicaCondition {
  /** Its node was declared lost, and the group has not been repaired yet. */
  REMOVED("removed"),
  DOWN("down"),
  /** It gives this machine no answer, but other nodes hear from it. */
  UNREACHED("running, but out of reach from here"),
  DISK_HUNG("waiting for a disk that hangs"),
  SUPERSEDED("on a folder from before the last recovery"),
  NOT_STARTED("running, but without this replica so far"),
  NO_LOG("without a log"),
  OLD_DISK("on a disk that has gone back"),
  FORMER_FOLDER("back on a folder that another had replaced"),
  COPIED_LOG("on a copied folder, or at a new address"),
  OLD_LOG("on a log that lacks confirmed writes"),
  UNCORROBORATED("on a log that has not been shown to agree with those of the other shards"),
  WAITING("restarted, on a disk for which the witnesses cannot vouch"),
  NO_LEASE("without a lease from the witnesses"),
  RESTARTED("restarted, with no proof yet that the disk is current"),
  FENCED("fenced, because another process has run with the same id"),
  COPYING("copying the table"),
  LEARNER("without a vote until a leader gives it back"),
  /** The group has a leader, which this replica does not follow. */
  CUT_OFF("not hearing from the leader"),
  BEHIND("seconds behind the leader"),
  WELL("well");

  /** Completes "node 1 is" and "nodes 1 and 2 are". */
  final String phrase;

  ReplicaCondition(String phrase) {
    this.phrase = phrase;
  }

  /** Judges the replica on a node that has answered, beside its peers and their leader. */
  static ReplicaCondition of(
      NodeReport node, Map<Integer, Replica> byNode, Optional<Replica> leader) {
    Optional<Replica> copy = Optional.ofNullable(byNode.get(node.id()));
    if (node.diskHung()) {
      return DISK_HUNG;
    } else if (node.generation().isSuperseded()) {
      return SUPERSEDED;
    } else if (!node.disk().hasLease()) {
      return NO_LEASE;
    } else if (copy.isEmpty()) {
      return NOT_STARTED;
    }
    Places places = copy.get().places();
    boolean isFormer =
        places != null && places.isFormer(node.id(), byNode.values().stream().map(Replica::places));
    return switch (copy.get().state()) {
      case NO_LOG -> NO_LOG;
      case COPIED_LOG -> node.hasOldDisk() ? OLD_DISK : COPIED_LOG;
      case OLD_LOG -> OLD_LOG;
      case UNCORROBORATED -> unproven(node, isFormer, UNCORROBORATED);
      case RESTARTED -> unproven(node, isFormer, RESTARTED);
      case COPYING -> COPYING;
      case LEARNER -> LEARNER;
      case CAUGHT_UP -> {
        // Without a leader, any peer that knows of a later process refuses this one's votes.
        Collection<Replica> judges = leader.isPresent() ? List.of(leader.get()) : byNode.values();
        yield judges.stream().anyMatch(it -> copy.get().isFencedBy(it, node.id()))
            ? FENCED
            : leader.map(it -> beside(it, copy.get())).orElse(WELL);
      }
    };
  }

  private static ReplicaCondition unproven(
      NodeReport node, boolean isFormer, ReplicaCondition otherwise) {
    if (isFormer) {
      return FORMER_FOLDER;
    }
    return node.disk().isStranded() ? WAITING : otherwise;
  }

  static ReplicaCondition beside(Replica leader, Replica replica) {
    if (replica.term() != leader.term() || !replica.knowsLeader()) {
      return CUT_OFF;
    }
    return replica.applied() < leader.appliedEarlier() ? BEHIND : WELL;
  }

  /** One that is slow to apply its log may still acknowledge it. */
  boolean countsTowardsQuorum() {
    return this == WELL || this == BEHIND;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
