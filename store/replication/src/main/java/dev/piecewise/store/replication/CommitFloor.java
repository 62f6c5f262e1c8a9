package dev.piecewise.store.replication;

import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.RaftEntry.Command;

/**
 * What a replica knows to be committed from evidence outside its log, which may be old or lost. Its
 * votes and acknowledgements count only for a log that holds all of this, even if that log is its
 * own.
 *
 * @param membersEpoch that of the last change of members which the topology shows to have ended
 * @param position how many commands its client held at the start
 * @param stamp that of the last of those commands, or {@link Log#NO_STAMP}
 */
public record CommitFloor(long membersEpoch, long position, long stamp) {
  boolean isReachedByMembersOf(StoredLog log) {
    return log.members().epoch() >= membersEpoch;
  }

  /** Whether a log is long enough. Its last commands may still be ones that never committed. */
  boolean isWithin(StoredLog log) {
    return isReachedByMembersOf(log) && position <= log.positionAt(log.lastIndex());
  }

  /** What a log has forgotten was committed, and so needs no comparison. */
  boolean isHeldBy(StoredLog log, Disk disk) {
    return isWithin(log)
        && (stamp == Log.NO_STAMP
            || position <= log.base().position()
            || stamp == Log.stampOf(((Command) log.entryAt(log.indexOf(position), disk)).value()));
  }
}
