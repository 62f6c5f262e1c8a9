package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.LogId;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;

/**
 * The rules of Raft's figure 2, and of this design's suspects, for each step of one replica. They
 * rest on its messages, its disk and its public status. None spans a forced restart or a
 * retirement.
 */
final class ReplicaRules implements StepRules {
  /** What a replica shows of itself between two steps. */
  record Standing(ReplicaStatus status, LogId last, LogId committed) {
    static Standing of(Replica replica) {
      return new Standing(replica.status(), replica.last(), replica.committed());
    }

    long term() {
      return status.term();
    }

    boolean isMember() {
      return status.members().includes(status.node());
    }
  }

  private final ElectionRules election = new ElectionRules();
  private FollowerRules follower = new FollowerRules();

  /** Null unless it has won its term. */
  private LeaderRules leader;

  private Standing before;
  private long savedPosition;
  private boolean retired;

  /** Its incarnation, once it has named that to a leader. */
  private long incarnation;

  private boolean cleared;
  private boolean isToldOfItsDisk;

  @Override
  public void check(Transition step) {
    retired |= step.received() instanceof Log.Retire;
    if (retired) {
      return;
    }
    Standing after = Standing.of(step.machine(Replica.class));
    noteInput(step, after);
    if (before != null && !before.status().forcing() && !after.status().forcing()) {
      checkTerm(step, after);
      checkLateInput(step, after);
      election.check(step, before, after);
      checkRole(step, after);
      checkLog(step, after.status());
      step.require(
          !after.isMember() || step.willBeReminded(), "a member always has a timer running");
    } else {
      election.noteForcedRestart();
      leader = null;
      follower = new FollowerRules();
    }
    before = after;
  }

  private void noteInput(Transition step, Standing after) {
    step.sent(Raft.Reply.class).forEach(reply -> incarnation = reply.from().incarnation());
    switch (step.received()) {
      case Log.Open open -> savedPosition = Math.max(savedPosition, open.applied());
      case Log.TrustSince _ -> isToldOfItsDisk = true;
      case Log.Checkpointed saved -> savedPosition = Math.max(savedPosition, saved.position());
      case Raft.AppendEntries append ->
          cleared |= append.cleared().filter(it -> it.incarnation() == incarnation).isPresent();
      case null, default -> {}
    }
    cleared |= leader != null && after.committed().term() == after.term();
  }

  private void checkTerm(Transition step, Standing after) {
    step.require(
        after.term() >= Math.max(before.term(), ElectionRules.termOf(step.received())),
        "a replica's term is the highest that it has seen",
        after.term());
    if (after.term() != before.term()) {
      step.require(
          Replication.termIn(step.disk()) == after.term(), "a new term is stored", after.term());
      follower = new FollowerRules();
      leader = null;
    }
  }

  private void checkLateInput(Transition step, Standing after) {
    long term =
        switch (step.received()) {
          case Raft.Reply it -> it.term();
          case Raft.Vote it -> it.term();
          case Raft.PreVote it -> it.term();
          case Raft.TimeoutNow it -> it.term();
          case null, default -> before.term();
        };
    step.require(
        term >= before.term()
            || (step.sent(Raft.Message.class).isEmpty() && after.last().equals(before.last())),
        "an answer or an order from an earlier term has no effect",
        step.received());
  }

  private void checkRole(Transition step, Standing after) {
    if (after.status().elected() && leader == null) {
      leader = new LeaderRules(after.last().index());
    }
    if (leader == null) {
      follower.check(step, before, after);
    } else {
      leader.check(step, before, after);
      leader = after.status().elected() ? leader : null;
    }
  }

  private void checkLog(Transition step, ReplicaStatus now) {
    ReplicaStatus then = before.status();
    step.require(now.commitIndex() >= then.commitIndex(), "the commit index never falls");
    step.require(
        now.forgotten() <= Math.max(then.forgotten(), savedPosition),
        "a log forgets only what its client has saved",
        now.forgotten(),
        savedPosition);
    boolean mayKeepClearance = isToldOfItsDisk && Replication.hasClearanceIn(step.disk());
    step.require(
        !now.trusted() || then.trusted() || ((cleared || mayKeepClearance) && !now.refilling()),
        "a replica that has restarted is trusted only once a leader has cleared it");
  }
}
