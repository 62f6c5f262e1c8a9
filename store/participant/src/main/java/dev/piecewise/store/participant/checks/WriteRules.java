package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LeadershipStart;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.SlotWatermarks;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What each write of a leader may change, and what it must: part of {@link ParticipantRules}. */
final class WriteRules {
  private final int shard;
  private final KnownRows rows;
  private final DecisionEvidence evidence;
  private final List<LogDependency> dependencies;

  /** Up to which stamp the other shards have called their slots settled. */
  private final SlotWatermarks settled = new SlotWatermarks();

  /** What it serves now, and what it served at first, which may be more. Null until it serves. */
  private SlotRange served;

  private SlotRange firstServed;

  /** The keys that the end of a key may change in the latest write. The shard's model says when. */
  private final Set<Bytes> mayBeEnded = new TreeSet<>();

  WriteRules(LeadershipStart start, KnownRows rows, DecisionEvidence evidence) {
    shard = start.position().shard();
    dependencies = new ArrayList<>(start.dependencies());
    this.rows = rows;
    this.evidence = evidence;
  }

  void note(Object input, Optional<SlotRange> slots) {
    served = slots.orElse(null);
    firstServed = firstServed == null ? served : firstServed;
    if (input instanceof PeerShard.Settled news) {
      settled.raise(news.slots(), news.below());
    }
  }

  void check(Transition step, Table.Write write) {
    NavigableMap<Bytes, Object> before = KnownRows.resolved(rows.latest);
    rows.send(write);
    dependencies.addAll(write.dependencies());
    // Until then it may be a child, which writes whatever its parent sends.
    if (served == null) {
      return;
    }
    NavigableMap<Bytes, Object> after = KnownRows.resolved(rows.latest);
    var mayCommit = new ArrayList<Subtransaction>();
    Map<AttemptId, StoredVote> votesBefore = KnownRows.votes(before);
    Map<AttemptId, StoredVote> votes = KnownRows.votes(rows.latest);
    List<ShardRow.Prepared> holders = KnownRows.all(after, ShardRow.Prepared.class);
    for (ShardRow.Prepared held : KnownRows.all(before, ShardRow.Prepared.class)) {
      if (!holders.contains(held)) {
        checkDecision(step, held, votesBefore.get(held.attempt()), before, mayCommit);
      }
    }
    for (Disk.Change change : write.changes()) {
      if (change instanceof Disk.Put(Bytes row, Object value)) {
        for (StoredVote vote : StoredVote.in(row, value)) {
          checkVote(step, vote, votesBefore.get(vote.attempt()), before, holders, mayCommit);
        }
      }
    }
    noteEnds(before, mayCommit);
    for (Disk.Change change : write.changes()) {
      switch (change) {
        case Disk.Put put -> checkPut(step, put, before.get(put.key()), mayCommit);
        case Disk.Delete delete -> checkDeletion(step, delete.key(), before.get(delete.key()));
        case Disk.DeleteRange _ -> {}
      }
    }
    for (StoredVote old : votesBefore.values()) {
      step.require(
          votes.containsKey(old.attempt()) || mayBeGone(old),
          "a vote stays on record until it is forgotten or collected",
          old.attempt());
    }
    checkReuse(step, before, after);
    checkWatermarks(step, KnownRows.watermarks(before), holders);
    IsolationRules.check(step, holders, votes, rows.latest, served);
  }

  private void checkDecision(
      Transition step,
      ShardRow.Prepared held,
      StoredVote vote,
      Map<Bytes, Object> before,
      List<Subtransaction> mayCommit) {
    boolean commit = evidence.allows(held, true, _ -> true);
    boolean abort = evidence.allows(held, false, _ -> true);
    step.require(
        commit || abort, "keys are held until a decision or the other votes are heard", held);
    Predicate<LogDependency> isImplied = it -> it.shard() == shard || it.isImpliedBy(dependencies);
    step.require(
        evidence.allows(held, true, isImplied) || evidence.allows(held, false, isImplied),
        "a decision is written with the positions of the votes that it follows from",
        held.attempt());
    if (commit && vote != null && vote.vote() instanceof Vote.Yes) {
      mayCommit.add(held.part());
      if (!abort) {
        held.part().within(served).ifPresent(part -> requireApplied(step, part, before));
      }
    }
  }

  private void requireApplied(Transition step, Subtransaction part, Map<Bytes, Object> before) {
    for (Op op : part.ops()) {
      if (op instanceof Op.Set || op instanceof Op.Add || op instanceof Op.Increment) {
        VersionedValue cell = IsolationRules.cellOf(op.key(), rows.latest);
        step.require(
            cell == null
                ? part.ops().contains(new Op.Delete(op.key()))
                : !cell.equals(IsolationRules.cellOf(op.key(), before)),
            "the write that releases a committed attempt's keys applies it",
            op);
      }
    }
    part.claim()
        .ifPresent(
            claim ->
                step.require(
                    rows.latest.containsKey(RowKeys.id(claim.id())),
                    "the write that releases a committed attempt's id records its outcome",
                    claim));
  }

  private void checkVote(
      Transition step,
      StoredVote stored,
      StoredVote earlier,
      Map<Bytes, Object> before,
      List<ShardRow.Prepared> holders,
      List<Subtransaction> mayCommit) {
    AttemptId attempt = stored.attempt();
    Vote vote = stored.vote();
    if (earlier != null) {
      step.require(
          PeerShard.VoteKind.of(earlier.vote()) == PeerShard.VoteKind.of(vote),
          "a logged vote never changes",
          attempt,
          earlier.vote(),
          vote);
      return;
    }
    step.require(
        attempt.stamp() >= KnownRows.watermarks(before).sealedBelow()
            && attempt.stamp() < KnownRows.watermarks(rows.latest).votedBelow(),
        "a new vote lies between the seal and the watermark of votes",
        attempt);
    // It has one part, or was decided before its vote was written.
    if (vote instanceof Vote.Yes
        && holders.stream().noneMatch(it -> it.attempt().equals(attempt))) {
      evidence.partsOf(attempt).forEach(mayCommit::add);
    }
  }

  /** Numbered rows and packs are reused, so what they had must have moved on. */
  private void checkReuse(Transition step, Map<Bytes, Object> before, Map<Bytes, Object> after) {
    before.forEach(
        (row, value) -> {
          // Of a row that is stale already, an earlier leader may have written the record.
          if (value instanceof CommittedYes vote
              && !isPacked(vote.attempt(), before)
              && (isPacked(vote.attempt(), after) || !vote.equals(after.get(row)))) {
            requireInHistory(step, vote);
          } else if (value instanceof ShardRow.Prepared held && isPacked(held.attempt(), after)) {
            requireInHistory(step, CommittedYes.of(held));
          }
        });
  }

  private void requireInHistory(Transition step, CommittedYes vote) {
    step.require(
        KnownRows.all(rows.latest, ShardRow.CommittedParts.class).stream()
            .flatMap(row -> row.parts().stream())
            .toList()
            .containsAll(ShardRow.historyIn(vote)),
        "a commit's record is in the history before its row is reused",
        vote.attempt());
  }

  private static boolean isPacked(AttemptId attempt, Map<Bytes, Object> rows) {
    return KnownRows.all(rows, ShardRow.VotePack.class).stream()
        .flatMap(pack -> pack.votes().stream())
        .anyMatch(vote -> vote.attempt().equals(attempt));
  }

  private boolean mayBeGone(StoredVote vote) {
    return vote.attempt().stamp() < KnownRows.watermarks(rows.latest).forgottenBelow()
        || KnownRows.all(rows.latest, ShardRow.PartialGcProgress.class).stream()
            .flatMap(it -> it.stretches().stream())
            .anyMatch(it -> it.drops(vote.attempt(), vote.slots()));
  }

  /** A key may also be given an expiry and ended by one write. */
  private void noteEnds(Map<Bytes, Object> before, List<Subtransaction> mayCommit) {
    mayBeEnded.clear();
    before.forEach(
        (row, value) -> {
          if (value instanceof ShardRow.Data(VersionedValue cell)) {
            cell.expiry().ifPresent(expiry -> noteEnd(RowKeys.keyIn(row), expiry));
          }
        });
    for (Subtransaction part : mayCommit) {
      for (Op op : part.ops()) {
        if (op instanceof Op.ReturnAt(Bytes key, Expiry expiry)) {
          noteEnd(key, expiry);
        }
      }
    }
  }

  private void noteEnd(Bytes key, Expiry expiry) {
    mayBeEnded.add(key);
    expiry.returnTo().ifPresent(mayBeEnded::add);
    expiry.entry().ifPresent(entry -> mayBeEnded.add(entry.key()));
  }

  private void checkPut(Transition step, Disk.Put put, Object old, List<Subtransaction> mayCommit) {
    switch (put.value()) {
      case ShardRow.Data data -> {
        Bytes key = RowKeys.keyIn(put.key());
        step.require(
            mayCommit.stream()
                    .flatMap(part -> part.ops().stream())
                    .anyMatch(op -> op.key().equals(key) && OpEvaluator.mayWrite(op))
                || mayBeEnded.contains(key),
            "a key changes only as an attempt that writes it commits",
            key,
            data);
        step.require(
            !(old instanceof ShardRow.Data was) || was.cell().version() < data.cell().version(),
            "a key's version rises with each write",
            key,
            old,
            data);
      }
      // An operator may have listed it before the last crash.
      case ShardRow.OutcomeRecord id when id.outcome().isUncertain() -> {}
      case ShardRow.OutcomeRecord id ->
          step.require(
              old instanceof ShardRow.OutcomeRecord was
                  ? was.outcome().equals(id.outcome())
                  : mayCommit.stream()
                      .flatMap(part -> part.claim().stream())
                      .anyMatch(
                          it ->
                              it.id().equals(RowKeys.keyIn(put.key()))
                                  && it.outcome().mayBecome(id.outcome())),
              "an id gets its outcome once, from a claim that commits",
              RowKeys.keyIn(put.key()),
              id);
      case ShardRow.Generation now when old instanceof ShardRow.Generation was ->
          step.require(
              now.number() >= was.number() && now.expiredBelowMillis() >= was.expiredBelowMillis(),
              "the generation and the expired deadlines only rise",
              was,
              now);
      case ShardRow.LatestMove now when old instanceof ShardRow.LatestMove was ->
          step.require(now.epoch() >= was.epoch(), "the epoch of moves only rises", was, now);
      case ShardRow.OwnershipRecord now when old instanceof ShardRow.OwnershipRecord was ->
          step.require(
              now.splitsClosed() >= was.splitsClosed()
                  && now.copies() >= was.copies()
                  && now.slots().last() <= was.slots().last(),
              "a shard never reopens a split, nor takes slots back",
              was,
              now);
      default -> {}
    }
  }

  private void checkDeletion(Transition step, Bytes row, Object old) {
    switch (old) {
      case ShardRow.Data data ->
          step.require(
              !data.cell().isPresent(), "only a deleted key's row is dropped", RowKeys.keyIn(row));
      case ShardRow.OutcomeRecord id -> {
        long deadline = TransactionIds.deadlineOf(RowKeys.keyIn(row));
        step.require(
            KnownRows.all(rows.latest, ShardRow.Generation.class).stream()
                .anyMatch(
                    it -> deadline < it.expiredBelowMillis() && it.number() > id.generation() + 1),
            "an id is forgotten only after a whole generation, and once its deadline has expired",
            RowKeys.keyIn(row));
      }
      case null, default -> {}
    }
  }

  private void checkWatermarks(
      Transition step, ShardRow.Watermarks was, List<ShardRow.Prepared> holders) {
    ShardRow.Watermarks now = KnownRows.watermarks(rows.latest);
    step.require(
        now.forgottenBelow() >= was.forgottenBelow()
            && now.sealedBelow() >= Math.max(was.sealedBelow(), now.forgottenBelow())
            && now.votedBelow() >= was.votedBelow(),
        "watermarks only rise, and only sealed votes are forgotten",
        was,
        now);
    if (now.forgottenBelow() > was.forgottenBelow()) {
      step.require(
          settled.leastOutside(firstServed) >= now.forgottenBelow()
              && holders.stream().allMatch(it -> it.attempt().stamp() >= now.forgottenBelow()),
          "votes are forgotten only once every slot has settled them",
          now);
    }
  }
}
