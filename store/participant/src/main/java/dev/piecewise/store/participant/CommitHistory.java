package dev.piecewise.store.participant;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.participant.ShardRow.CommittedPart;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Records which ids have written here, for as long as their outcomes are kept. If the shard of such
 * an id goes back, this is all that shows its transaction to be applied in part.
 *
 * <p>Only a forced recovery reads it, so the parts that one write adds share a row. Most come a
 * pack at a time from {@link CommittedVotes}, which until then has them in its own rows. The rows
 * are in the order of the generation in which their ids' deadlines fall, and go by ranges. So a
 * wrong clock may keep a row longer, but none goes within the retention time of its commit. See
 * journal/bug-242-lost-list.md.
 */
final class CommitHistory {
  private static final int MOST_PARTS_IN_A_ROW = 64;

  /** Release 0.2.0 filed its rows by their deadlines, which lie above this. No generation does. */
  private static final long LEAST_DEADLINE = 100_000_000_000L;

  private final WritePipeline writePipeline;

  /** What the open write adds, and has no row for yet. */
  private final List<CommittedPart> added = new ArrayList<>();

  /** The shard's. */
  private long generation;

  /** 0 if ids are kept for ever. */
  private long generationMillis;

  CommitHistory(WritePipeline writePipeline) {
    this.writePipeline = writePipeline;
  }

  void ageBy(Duration generationLength) {
    generationMillis = generationLength.toMillis();
  }

  void enter(long newGeneration) {
    generation = newGeneration;
  }

  /** A part that lies wholly in its id's slot needs no record: no split can part the two. */
  static Optional<CommittedPart> recordOf(
      AttemptId attempt, Subtransaction part, Optional<Bytes> idElsewhere) {
    Bytes id = part.claim().isPresent() ? part.claim().get().id() : idElsewhere.orElse(null);
    if (id == null || !part.mayWrite()) {
      return Optional.empty();
    }
    List<Integer> slots = slotsOf(part);
    return part.claim().isPresent() && slots.size() == 1
        ? Optional.empty()
        : Optional.of(new CommittedPart(attempt, id, slots));
  }

  private static List<Integer> slotsOf(Subtransaction part) {
    int first = part.slot();
    for (int index = part.claim().isPresent() ? 0 : 1; index < part.ops().size(); index++) {
      if (Slots.of(part.ops().get(index).key()) != first) {
        return part.slots().distinct().boxed().toList();
      }
    }
    return List.of(first);
  }

  void add(PendingRequest committed) {
    recordOf(committed.attemptId, committed.subtransaction, committed.voteRow.idOfVote())
        .ifPresent(this::add);
  }

  void add(CommittedPart part) {
    added.add(part);
  }

  /** A yes alone does not show how its attempt has ended, and most attempts leave no history. */
  void addAbort(PendingRequest aborted) {

    writePipeline.put(
        RowKeys.abortRecord(aborted.attemptId), new ShardRow.AbortRecord(aborted.slots));
  }

  /** Puts what has been added into the open write. */
  void store(Context context) {
    if (!added.isEmpty()) {
      added.stream()
          .collect(groupingBy(part -> lastGeneration(part, context), TreeMap::new, toList()))
          .forEach(this::store);
      added.clear();
    }
  }

  /** Deletes the rows that have been kept for long enough, in the terms of this evaluator. */
  void forgetOld(VoteEvaluator now, Optional<ShardRow.HistoryGap> gap) {
    if (now.mayForget(0)) {
      forget(0, now.generation() - now.generationsKept());
    }
    // A deadline lies within one retention time, and its row was kept for another.
    if (gap.isPresent() && now.mayForget(gap.get().generation() + now.generationsKept())) {
      forget(LEAST_DEADLINE, TransactionIds.NO_DEADLINE);
    }
  }

  private void forget(long from, long below) {
    writePipeline.deleteRange(RowKeys.historyFrom(from), RowKeys.historyFrom(below));
  }

  private long lastGeneration(CommittedPart part, Context context) {
    long deadline = TransactionIds.deadlineOf(part.id());
    return deadline == TransactionIds.NO_DEADLINE || generationMillis == 0
        ? deadline
        : generation
            + Math.max(1, Math.ceilDiv(deadline - context.clockMillis(), generationMillis));
  }

  private void store(long lastGeneration, List<CommittedPart> parts) {
    for (int from = 0; from < parts.size(); from += MOST_PARTS_IN_A_ROW) {
      var row = parts.subList(from, Math.min(parts.size(), from + MOST_PARTS_IN_A_ROW));
      writePipeline.put(
          RowKeys.history(lastGeneration, row.getFirst().attempt()),
          new ShardRow.CommittedParts(row));
    }
  }
}
