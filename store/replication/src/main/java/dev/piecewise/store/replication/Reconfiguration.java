package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.store.contracts.log.Fitness;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leader's plans for who the members should be, and who should lead them.
 *
 * <p>New members first catch up as learners, which only this leader knows of. Then a joint mark
 * commits, and then the final one (§4.3). Each step waits until the last mark has committed. A term
 * opens with a mark, so no change starts before the leader has committed in its own term.
 *
 * <p>A joint mark cannot be taken back, and stops the log unless the new members have a quorum. So
 * it waits until a quorum of them has acknowledged a mark from after the request.
 *
 * <p>A member of three that has long been silent is demoted to a learner by the same two steps, and
 * promoted once it has caught up. Every commit is then on both of the others, so they may restart
 * without it.
 */
final class Reconfiguration {
  /** With more members, a quorum of those that are left might be no majority of all. */
  private static final int DEMOTING_SIZE = 3;

  private final HandBackDelay handBackDelay;
  private final ReplicaState self;
  private final StoredLog log;
  private final ProgressTracker progressTracker;

  /** The members that the client asked for, until it is told that it has them. Else empty. */
  private List<Integer> wanted = List.of();

  private long wantedEpoch;

  /** The members that are yet to be asked for, and only catch up. Else empty. */
  private List<Integer> expected = List.of();

  private long expectedEpoch;

  /** For how many heartbeats in a row the preferred leader has kept up. */
  private int steadyBeats;

  /** For how many heartbeats it has led while it was slow. */
  private int slowBeats;

  private boolean keepsLead;

  Reconfiguration(
      HandBackDelay handBackDelay,
      ReplicaState self,
      StoredLog log,
      ProgressTracker progressTracker) {
    this.handBackDelay = handBackDelay;
    this.self = self;
    this.log = log;
    this.progressTracker = progressTracker;
  }

  List<Integer> wanted() {
    return wanted;
  }

  /** The nodes that get the log, whether or not they are members. */
  List<Integer> learners() {
    return Stream.concat(wanted.stream(), expected.stream()).toList();
  }

  /** Returns false if a later change has been asked for. */
  boolean expect(List<Integer> members, long epoch) {
    if (epoch < wantedEpoch) {
      return false;
    }
    expected = members;
    expectedEpoch = epoch;
    return true;
  }

  /** Returns whether it did. */
  boolean expectNothingBefore(long epoch) {
    boolean lapses = !expected.isEmpty() && expectedEpoch <= epoch;
    if (lapses) {
      expected = List.of();
    }
    return lapses;
  }

  long wantedEpoch() {
    return wantedEpoch;
  }

  /** Returns the members to append now: the present ones, in the new epoch if they are wanted. */
  Membership want(List<Integer> members, long epoch) {
    wanted = members;
    wantedEpoch = epoch;
    expectNothingBefore(epoch);
    return log.members().assigned().equals(wanted) ? log.members().since(epoch) : log.members();
  }

  /** The client has its members. It has just named the preferred leader, so that need not wait. */
  void finish() {
    wanted = List.of();
    steadyBeats = handBackDelay.beatsFor(log.members().voters().getFirst());
    keepsLead = false;
  }

  void keepLead(boolean keep) {
    keepsLead = keep;
  }

  /** Whether no plan depends on how far each follower is. */
  boolean isIdle() {
    return wanted.isEmpty() && expected.isEmpty() && isSettled();
  }

  /** Whether the client should now be told that it has the members it wanted. */
  boolean isAchieved() {
    return isSettled() && log.members().assigned().equals(wanted);
  }

  /** The members to append next, or null if there is nothing to do yet. */
  Membership nextStep() {
    Membership members = log.members();
    if (!lastMarkHasCommitted()) {
      return null;
    }
    if (members.isChanging()) {
      return members.changed();
    }
    if (!wanted.isEmpty() && isReadyFor(wanted)) {
      List<Integer> voters =
          wanted.stream().filter(node -> !members.isDemoted(node) || isInStep(node)).toList();
      return members.changingTo(voters, wanted).since(wantedEpoch);
    }
    List<Integer> requested = members.requested();
    boolean isBack =
        !requested.isEmpty()
            && members.includes(self.node())
            && requested.stream().allMatch(this::isInStep);
    return isBack ? members.changingTo(requested, requested) : null;
  }

  /** At a heartbeat: the members to append in order to demote one, or null. */
  Membership demotion() {
    Membership members = log.members();
    if (progressTracker.all().stream().noneMatch(FollowerProgress::isAbsent)
        || !isSettled()
        || !members.includes(self.node())
        || members.assigned().size() != DEMOTING_SIZE) {
      return null;
    }
    List<Integer> present =
        members.voters().stream()
            .filter(node -> node == self.node() || !progressTracker.at(node).isAbsent())
            .toList();
    boolean due =
        present.size() == DEMOTING_SIZE - 1
            && !present.equals(members.voters())
            && present.stream().allMatch(this::isInStep);
    return due ? members.changingTo(present, members.voters()) : null;
  }

  boolean isReadyFor(List<Integer> next) {
    Membership members = log.members();
    return members.includes(self.node())
        && next.stream()
            .allMatch(
                node ->
                    members.includes(node)
                        || (members.isDemoted(node) && next.size() == DEMOTING_SIZE)
                        || progressTracker.at(node).keepsUpWith(log.commitIndex()))
        && Membership.of(next).isQuorum(this::isInStep, this::isInStep);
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

  /** At a heartbeat: the member to hand the lead to, or {@code NOBODY}. */
  int successorIfDue() {
    return self.fitness() == Fitness.SLOW ? reliefIfReady() : preferredIfReady();
  }

  /** A slow leader waits only for a member that has failed to take the lead before. */
  private int reliefIfReady() {
    slowBeats = Math.min(slowBeats + 1, handBackDelay.longestBeats());
    return ableToLead()
        .filter(node -> progressTracker.at(node).isFit() && isInStep(node))
        .filter(node -> !handBackDelay.hasFailed(node) || slowBeats >= handBackDelay.beatsFor(node))
        .filter(_ -> !keepsLead && isIdle())
        .findFirst()
        .orElse(NOBODY);
  }

  private int preferredIfReady() {
    FollowerProgress preferred = progressTracker.at(log.members().voters().getFirst());
    int handBackBeats = handBackDelay.beatsFor(log.members().voters().getFirst());
    if (preferred != null && preferred.isNewlyUnreachable()) {
      return NOBODY;
    }
    if (handBackBeats == 0
        || preferred == null
        || !preferred.isFit()
        || !preferred.keepsUpWith(log.commitIndex())) {
      steadyBeats = 0;
      return NOBODY;
    }
    steadyBeats = Math.min(steadyBeats + 1, handBackBeats);
    boolean ready =
        steadyBeats == handBackBeats
            && !keepsLead
            && isIdle()
            && preferred.keepsUpWith(log.lastIndex())
            // One whose disk hangs still answers, but syncs nothing and could not be elected.
            && preferred.matched() >= log.lastMark().index();
    return ready ? preferred.node() : NOBODY;
  }

  /**
   * A member that could serve at once in this leader's place, or {@code NOBODY}. Fit ones first.
   */
  int deputy() {
    return ableToLead()
        .min(Comparator.comparing(node -> !progressTracker.at(node).isFit()))
        .orElse(NOBODY);
  }

  private Stream<Integer> ableToLead() {
    return log.members().voters().stream()
        .filter(
            node -> node != self.node() && progressTracker.at(node).keepsUpWith(log.lastIndex()))
        .filter(_ -> isSettled());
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
