package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import java.util.Comparator;
import java.util.List;

/**
 * A leader's plans for who the members should be, and who should lead them.
 *
 * <p>New members first catch up as learners, which only this leader knows of. Then a joint mark
 * commits, and then the final one (§4.3). Each step waits until the last mark has committed. A term
 * opens with a mark, so no change starts before the leader has committed in its own term.
 *
 * <p>A joint mark cannot be taken back, and stops the log unless the new members have a quorum. So
 * it waits until a quorum of them has acknowledged a mark from after the request.
 */
final class Reconfiguration {
  private final int handBackBeats;
  private final ReplicaState self;
  private final StoredLog log;
  private final ProgressTracker progressTracker;

  /** The members that the client asked for, until it is told that it has them. Else empty. */
  private List<Integer> wanted = List.of();

  private long wantedEpoch;

  /** For how many heartbeats in a row the preferred leader has kept up. */
  private int steadyBeats;

  private boolean keepsLead;

  Reconfiguration(
      int handBackBeats, ReplicaState self, StoredLog log, ProgressTracker progressTracker) {
    this.handBackBeats = handBackBeats;
    this.self = self;
    this.log = log;
    this.progressTracker = progressTracker;
  }

  List<Integer> wanted() {
    return wanted;
  }

  long wantedEpoch() {
    return wantedEpoch;
  }

  /** Returns the members to append now: the present ones, in the new epoch if they are wanted. */
  Membership want(List<Integer> members, long epoch) {
    wanted = members;
    wantedEpoch = epoch;
    return log.members().voters().equals(wanted) ? log.members().since(epoch) : log.members();
  }

  /** The client has its members. It has just named the preferred leader, so that need not wait. */
  void finish() {
    wanted = List.of();
    steadyBeats = handBackBeats;
    keepsLead = false;
  }

  void keepLead(boolean keep) {
    keepsLead = keep;
  }

  /** Whether no plan depends on how far each follower is. */
  boolean isIdle() {
    return wanted.isEmpty() && isSettled();
  }

  /** Whether the client should now be told that it has the members it wanted. */
  boolean isAchieved() {
    return isSettled() && log.members().voters().equals(wanted);
  }

  /** The members to append next, or null if there is nothing to do yet. */
  Membership nextStep() {
    Membership members = log.members();
    if (!lastMarkHasCommitted()) {
      return null;
    }
    if (members.isChanging()) {
      return Membership.of(members.voters()).since(members.epoch());
    }
    boolean ready =
        !wanted.isEmpty()
            && members.includes(self.node())
            && wanted.stream()
                .allMatch(
                    node ->
                        members.includes(node)
                            || progressTracker.at(node).keepsUpWith(log.commitIndex()))
            && Membership.of(wanted).isQuorum(this::isInStep, this::isInStep);
    return ready
        ? new Membership(wanted, members.voters(), members.epoch()).since(wantedEpoch)
        : null;
  }

  /** Whom to hand over to now that this leader is no longer a member, or {@code NOBODY}. */
  int heir() {
    if (log.members().includes(self.node()) || !isSettled()) {
      return NOBODY;
    }
    int preferred = log.members().voters().getFirst();
    if (progressTracker.at(preferred).keepsUpWith(log.lastIndex())) {
      return preferred;
    }
    return log.members().voters().stream()
        .max(Comparator.comparingLong(node -> progressTracker.at(node).matched()))
        .orElseThrow();
  }

  /** At a heartbeat: the preferred leader, if it is time to hand back to it, or {@code NOBODY}. */
  int preferredIfReady() {
    FollowerProgress preferred = progressTracker.at(log.members().voters().getFirst());
    if (handBackBeats == 0 || preferred == null || !preferred.keepsUpWith(log.commitIndex())) {
      steadyBeats = 0;
      return NOBODY;
    }
    steadyBeats = Math.min(steadyBeats + 1, handBackBeats);
    boolean ready =
        steadyBeats == handBackBeats
            && !keepsLead
            && wanted.isEmpty()
            && isSettled()
            && preferred.keepsUpWith(log.lastIndex())
            // One whose disk hangs still answers, but syncs nothing and could not be elected.
            && preferred.matched() >= log.lastMark().index();
    return ready ? preferred.node() : NOBODY;
  }

  /** A member that could serve at once in this leader's place, or {@code NOBODY}. */
  int deputy() {
    return log.members().voters().stream()
        .filter(
            node -> node != self.node() && progressTracker.at(node).keepsUpWith(log.lastIndex()))
        .filter(_ -> isSettled())
        .findFirst()
        .orElse(NOBODY);
  }

  private boolean isInStep(int node) {
    return node == self.node()
        ? self.isTrusted()
        : progressTracker.at(node).keepsUpWith(log.commitIndex())
            && progressTracker.at(node).matched() >= log.lastMark().index();
  }

  private boolean isSettled() {
    return lastMarkHasCommitted() && !log.members().isChanging();
  }

  private boolean lastMarkHasCommitted() {
    return log.lastMark().index() <= log.commitIndex();
  }
}
