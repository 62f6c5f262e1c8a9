package dev.piecewise.store.replication;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** What the log holds at one index. */
public sealed interface RaftEntry {
  /** The size of an entry that does not state one, and the overhead of one that does. */
  int SMALL_BYTES = 64;

  default int sizeBytes() {
    return this instanceof Command(Log.Sized sized) ? SMALL_BYTES + sized.sizeBytes() : SMALL_BYTES;
  }

  /**
   * A client's command. Its term and position follow from the last {@link Configuration} before it.
   */
  record Command(Object value) implements RaftEntry {}

  /**
   * All that Raft knows at one index. It serves as the entry that opens each term, as a change of
   * members, as the entry that registers a suspect, and as the summary of a forgotten prefix.
   *
   * @param position how many commands there are up to this index
   * @param registrations the latest for each node, in order of node
   * @param dependencies see {@link LogDependencies}
   * @param unchecked see {@link Log.RollbackCheckResult#unchecked}
   */
  record Configuration(
      long index,
      long term,
      long position,
      Membership members,
      List<IncarnationRecord> registrations,
      RecoveryHistory history,
      List<LogDependency> dependencies,
      List<SlotRange> unchecked)
      implements RaftEntry {
    public Configuration {
      registrations = List.copyOf(registrations);
      dependencies = List.copyOf(dependencies);
      unchecked = List.copyOf(unchecked);
    }

    /** A mark of a log that depends on nothing. */
    Configuration(
        long index,
        long term,
        long position,
        Membership members,
        List<IncarnationRecord> registrations,
        RecoveryHistory history) {
      this(index, term, position, members, registrations, history, List.of(), List.of());
    }

    LogId point() {
      return new LogId(index, term);
    }

    /** This mark, registering those of some incarnations that it lacks. */
    Configuration registering(Collection<ReplicaIncarnation> witnesses) {
      var all = new ArrayList<>(registrations);
      for (ReplicaIncarnation replicaIncarnation : witnesses) {
        if (lacks(replicaIncarnation)) {
          all.removeIf(each -> each.node() == replicaIncarnation.node());
          all.add(
              new IncarnationRecord(
                  replicaIncarnation.node(),
                  replicaIncarnation.incarnation(),
                  index,
                  replicaIncarnation.place()));
        }
      }
      all.sort(Comparator.comparing(IncarnationRecord::node));
      return new Configuration(
          index, term, position, members, all, history, dependencies, unchecked);
    }

    /** This mark, as an origin that this replica writes now. */
    Configuration asOrigin(boolean forced, Context context) {
      var recoveryPoint =
          new RecoveryPoint(
              index,
              position,
              context.self().node(),
              context.incarnation(),
              context.clockMillis(),
              forced);
      return new Configuration(
          index,
          term,
          position,
          members,
          registrations,
          history.then(recoveryPoint),
          dependencies,
          unchecked);
    }

    Configuration withUnchecked(List<SlotRange> slots) {
      return new Configuration(
          index, term, position, members, registrations, history, dependencies, slots);
    }

    /** Whether an incarnation needs a new registration before it can be trusted. */
    boolean lacks(ReplicaIncarnation replicaIncarnation) {
      return !registers(replicaIncarnation) && !trusts(replicaIncarnation);
    }

    boolean registers(ReplicaIncarnation replicaIncarnation) {
      IncarnationRecord incarnationRecord = registrationOf(replicaIncarnation.node());
      return incarnationRecord != null
          && incarnationRecord.incarnation() == replicaIncarnation.incarnation();
    }

    /** A node's registration, or null. */
    IncarnationRecord registrationOf(int node) {
      for (int i = 0; i < registrations.size(); i++) {
        if (registrations.get(i).node() == node) {
          return registrations.get(i);
        }
      }
      return null;
    }

    long epochOf(int node) {
      IncarnationRecord incarnationRecord = registrationOf(node);
      return incarnationRecord == null ? IncarnationRecord.NO_EPOCH : incarnationRecord.epoch();
    }

    /** Whether a replica has been cleared, and no other has been registered for its node since. */
    boolean trusts(ReplicaIncarnation replicaIncarnation) {
      return trusts(replicaIncarnation.node(), replicaIncarnation.epoch());
    }

    boolean trusts(int node, long epoch) {
      return epoch != IncarnationRecord.NO_EPOCH && epoch >= epochOf(node);
    }

    /** Whether a replica that has just started is not where its node's last one was. */
    boolean knowsElsewhere(ReplicaIncarnation replicaIncarnation) {
      IncarnationRecord incarnationRecord = registrationOf(replicaIncarnation.node());
      return replicaIncarnation.isSuspect()
          && incarnationRecord != null
          && incarnationRecord.place() != replicaIncarnation.place();
    }

    /** Whether a replica was cleared once, but another has been registered for its node since. */
    boolean fences(ReplicaIncarnation replicaIncarnation) {
      return !replicaIncarnation.isSuspect() && !trusts(replicaIncarnation);
    }
  }
}
