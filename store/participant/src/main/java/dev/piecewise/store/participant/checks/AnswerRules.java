package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What must be committed before a leader says something: part of {@link ParticipantRules}. It may
 * have been deposed, and then its last writes never happened and its rows are stale.
 */
final class AnswerRules {
  /** So many writes and confirmations. */
  private record Count(long writes, long confirms) {}

  /** A vote, and the write that cast it, or 0 for an earlier leadership's. */
  private record Logged(Vote vote, long write) {}

  private final LogDependency start;
  private final KnownRows rows;

  /** They stay here when their rows are deleted, since an answer may be on its way out. */
  private final Map<AttemptId, Logged> votes = new HashMap<>();

  /** What had been sent when each question about the present first came. */
  private final Map<Object, Count> questions = new HashMap<>();

  private Count sent = new Count(0, 0);
  private Count acknowledged = new Count(0, 0);

  AnswerRules(LogDependency start, KnownRows rows) {
    this.start = start;
    this.rows = rows;
  }

  void note(Object input) {
    switch (input) {
      case Shard.Read read -> questions.putIfAbsent(read.attempt(), sent);
      case Shard.JointRead joint -> note(joint.read());
      case Shard.AwaitFunds funds -> note(funds.debit());
      case Shard.Expire expire -> questions.putIfAbsent(expire.lookup().attempt(), sent);
      case Shard.Scan scan -> questions.putIfAbsent(scan.attempt(), sent);
      case Shard.Count count -> questions.putIfAbsent(count.attempt(), sent);
      case RecoveryPointCheck.Question it ->
          questions.putIfAbsent(List.of(it.incarnation(), it.number()), sent);
      case Table.Written it -> acknowledged = new Count(it.number(), acknowledged.confirms());
      case Table.LeadershipConfirmed it ->
          acknowledged =
              new Count(acknowledged.writes(), Math.max(it.number(), acknowledged.confirms()));
      case Table.Rows found -> found.rows().forEach(row -> noteRow(row.key(), row.value(), 0));
      case null, default -> {}
    }
  }

  /** A child may drop what it copies. It reads those votes again before it tells them. */
  private void noteVotesIn(Table.Write write) {
    if (write.changes().stream()
        .noneMatch(it -> it instanceof Disk.Put(_, ShardRow.LastReceivedChunk _))) {
      for (Disk.Change change : write.changes()) {
        if (change instanceof Disk.Put put) {
          noteRow(put.key(), put.value(), write.number());
        }
      }
    }
  }

  private void noteRow(Bytes key, Object value, long write) {
    for (StoredVote stored : StoredVote.in(key, value)) {
      votes.putIfAbsent(stored.attempt(), new Logged(stored.vote(), write));
    }
  }

  void check(Transition step, Object message) {
    switch (message) {
      case Table.Write write -> {
        sent = new Count(write.number(), sent.confirms());
        noteVotesIn(write);
      }
      case Table.ConfirmLeadership it -> sent = new Count(sent.writes(), it.number());
      case Shard.Voted it when questions.containsKey(it.attempt()) -> {
        if (!(it.vote() instanceof Vote.Refused)) {
          requireFresh(step, it.attempt(), it);
        }
      }
      case Shard.Keys it -> requireFresh(step, it.attempt(), it);
      case Shard.Counted it -> requireFresh(step, it.attempt(), it);
      case RecoveryPointCheck.Answer it ->
          requireFresh(step, List.of(it.incarnation(), it.number()), it);
      case Shard.Voted it ->
          requireLogged(step, it.attempt(), PeerShard.VoteKind.of(it.vote()), it.position());
      case PeerShard.VoteReport it -> requireLogged(step, it.attempt(), it.stance(), it.position());
      case PeerShard.Settled it ->
          requireDecided(step, it.below(), held -> held.attempt().stamp() < it.below(), it);
      case PeerShard.DecidedRange it when it.from() < it.below() ->
          requireDecided(
              step, it.below(), held -> it.covers(held.attempt(), held.part().slot()), it);
      default -> {}
    }
  }

  private void requireFresh(Transition step, Object question, Object answer) {
    Count then = questions.get(question);
    step.require(
        then != null
            && (acknowledged.writes() > then.writes() || acknowledged.confirms() > then.confirms()),
        "a read is answered only once the leadership is known to have outlasted its arrival",
        answer);
  }

  /** The seal stands for a refusal of every attempt below it that has no vote. */
  private void requireLogged(
      Transition step, AttemptId attempt, PeerShard.VoteKind told, LogDependency position) {
    Logged logged = votes.get(attempt);
    step.require(
        logged == null
            ? told == PeerShard.VoteKind.NO && attempt.stamp() < sealedBelow()
            : told == PeerShard.VoteKind.of(logged.vote())
                && logged.write() <= acknowledged.writes(),
        "a vote is told only once it is committed",
        attempt,
        told);
    step.require(
        start.after(acknowledged.writes()).covers(position)
            && position.covers(start.after(logged == null ? 0 : logged.write())),
        "a vote is told with a committed position that covers it",
        attempt,
        position);
  }

  private void requireDecided(
      Transition step, long below, Predicate<ShardRow.Prepared> covered, Object message) {
    step.require(
        below <= sealedBelow()
            && KnownRows.all(KnownRows.resolved(rows.committed), ShardRow.Prepared.class).stream()
                .noneMatch(covered),
        "stamps are called settled only once they are sealed and their decisions are committed",
        message);
  }

  private long sealedBelow() {
    return KnownRows.watermarks(rows.committed).sealedBelow();
  }
}
