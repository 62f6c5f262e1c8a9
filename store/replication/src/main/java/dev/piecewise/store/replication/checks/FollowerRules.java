package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.store.replication.LogId;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.RaftEntry;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.checks.ReplicaRules.Standing;
import java.util.Objects;

/**
 * What a replica that does not lead may do to its log in one term: part of {@link ReplicaRules}.
 */
final class FollowerRules {
  /** The last index at which a message of this term has shown the log to match the leader's. */
  private long matched;

  private long acknowledged;
  private long leaderCommit;
  private long round;

  void check(Transition step, Standing before, Standing after) {
    boolean mayChange = note(step, after);
    step.require(
        mayChange || after.last().equals(before.last()),
        "a follower's log changes only by the entries or the snapshot of its leader",
        before.last(),
        after.last());
    step.require(
        after.last().index() >= acknowledged,
        "a follower keeps the entries that it has acknowledged to its leader",
        acknowledged,
        after.last());
    long commit = after.committed().index();
    step.require(
        commit <= Math.max(before.committed().index(), Math.min(leaderCommit, matched)),
        "a follower commits only entries that match its leader's, and that the leader has"
            + " committed",
        after.committed());
    step.forEachSent((_, message) -> checkSent(step, message, after));
  }

  /** Returns whether the input may change the log. */
  private boolean note(Transition step, Standing after) {
    Replica replica = step.machine(Replica.class);
    switch (step.received()) {
      case Raft.AppendEntries append when append.term() == after.term() -> {
        leaderCommit = Math.max(leaderCommit, append.commit());
        round = Math.max(round, append.round());
        if (isRefused(step) || !replica.holds(append.previous())) {
          return false;
        }
        LogId end = endOf(append);
        matched = Math.max(matched, (replica.holds(end) ? end : append.previous()).index());
        return !append.entries().isEmpty();
      }
      case Raft.InstallSnapshot install when install.term() == after.term() -> {
        var base = new LogId(install.base().index(), install.base().term());
        leaderCommit = Math.max(leaderCommit, base.index());
        matched = Math.max(matched, replica.holds(base) ? base.index() : 0);
        return true;
      }
      case null, default -> {
        return false;
      }
    }
  }

  private static boolean isRefused(Transition step) {
    return step.sent(Raft.Reply.class).stream()
        .anyMatch(it -> !(it instanceof Raft.AppendAccepted));
  }

  static LogId endOf(Raft.AppendEntries append) {
    long term = append.previous().term();
    for (RaftEntry entry : append.entries()) {
      term = entry instanceof RaftEntry.Configuration mark ? mark.term() : term;
    }
    return new LogId(append.previous().index() + append.entries().size(), term);
  }

  private void checkSent(Transition step, Object message, Standing after) {
    step.require(!LeaderRules.isOnlyForLeaders(message), "only a leader acts as one", message);
    if (message instanceof Raft.AppendAccepted accepted) {
      long index = accepted.matched();
      step.require(
          accepted.term() == after.term() && index <= matched && accepted.round() <= round,
          "a follower acknowledges only what its leader has shown to match",
          accepted);
      step.require(
          index <= after.status().baseIndex()
              || Objects.equals(
                  Replication.entryIn(step.disk(), index),
                  Replication.entryIn(step.durableDisk(), index)),
          "a follower acknowledges only durable entries",
          accepted);
      acknowledged = Math.max(acknowledged, index);
    }
  }
}
