package dev.piecewise.store.participant.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * What locks and escrow are for, stated of the rows alone: a vote stays true until its attempt is
 * decided, whichever of the other undecided attempts commit. Part of {@link ParticipantRules}.
 */
final class IsolationRules {
  /** An undecided attempt, with the operations that its vote rests on. */
  private record Holder(ShardRow.Prepared row, Vote vote, List<Op> ops) {
    List<Op> on(Bytes key) {
      return ops.stream().filter(op -> op.key().equals(key)).toList();
    }

    boolean mayWrite(Bytes key) {
      return vote instanceof Vote.Yes && on(key).stream().anyMatch(OpEvaluator::mayWrite);
    }

    boolean onlyAddsTo(Bytes key) {
      return on(key).stream().allMatch(op -> op instanceof Op.Add || op instanceof Op.IfNumber);
    }

    boolean onlyAddsEntriesTo(Bytes key) {
      return on(key).stream().allMatch(Op.AddEntry.class::isInstance);
    }

    long sumOn(Bytes key) {
      return on(key).stream().mapToLong(op -> op instanceof Op.Add add ? add.delta() : 0).sum();
    }
  }

  private IsolationRules() {}

  static void check(
      Transition step,
      List<ShardRow.Prepared> undecided,
      Map<AttemptId, StoredVote> votes,
      Map<Bytes, Object> rows,
      SlotRange slots) {
    var holders = new ArrayList<Holder>();
    var claimed = new HashSet<Bytes>();
    for (ShardRow.Prepared held : undecided) {
      Vote vote = votes.containsKey(held.attempt()) ? votes.get(held.attempt()).vote() : null;
      step.require(
          vote != null && !(vote instanceof Vote.No),
          "an attempt that holds keys has its vote on record",
          held.attempt());
      List<Op> ops = held.part().ops();
      holders.add(
          new Holder(
              held,
              vote,
              vote instanceof Vote.Declined it
                  ? ops.stream().limit(it.index() + 1).toList()
                  : ops));
      held.part()
          .within(slots)
          .flatMap(Subtransaction::claim)
          .ifPresent(
              claim ->
                  step.require(
                      claimed.add(claim.id()) && isFree(rows.get(RowKeys.id(claim.id()))),
                      "an id that is held is free, and has one holder",
                      claim.id()));
    }
    for (Holder holder : holders) {
      holder.ops().stream()
          .map(Op::key)
          .distinct()
          .filter(key -> slots.contains(Slots.of(key)))
          .forEach(key -> checkKey(step, holder, key, holders, cellOf(key, rows)));
    }
  }

  /** An operator may mark an id while an attempt holds it. */
  private static boolean isFree(Object idRow) {
    return !(idRow instanceof ShardRow.OutcomeRecord it) || it.outcome().isUncertain();
  }

  private static void checkKey(
      Transition step, Holder holder, Bytes key, List<Holder> holders, VersionedValue cell) {
    long debits = 0;
    long credits = 0;
    for (Holder other : holders) {
      if (!other.row().equals(holder.row()) && other.mayWrite(key)) {
        step.require(
            (holder.onlyAddsTo(key) && other.onlyAddsTo(key))
                || (holder.onlyAddsEntriesTo(key) && other.onlyAddsEntriesTo(key)),
            "attempts share a key only to read it, or to add to it",
            holder.row(),
            other.row());
        debits += Math.min(0, other.sumOn(key));
        credits += Math.max(0, other.sumOn(key));
      }
    }
    if (cell == null || cell.isOutline()) {
      return;
    }
    for (long delta : new long[] {debits, credits}) {
      VersionedValue extreme =
          delta != 0
                  && OpEvaluator.apply(new Op.Add(key, delta), cell) instanceof OpEvaluator.Held it
              ? it.after()
              : cell;
      step.require(
          isTrue(holder, key, extreme),
          "a vote stays true until it is decided, whichever other attempts commit",
          holder.row(),
          holder.vote(),
          key,
          extreme);
    }
  }

  /** Versions are left out, since generations and recoveries change how they read. */
  private static boolean isTrue(Holder holder, Bytes key, VersionedValue first) {
    VersionedValue cell = first;
    for (int index = 0; index < holder.ops().size(); index++) {
      Op op = holder.ops().get(index);
      if (!op.key().equals(key) || op instanceof Op.Version || op instanceof Op.IfVersion) {
        continue;
      }
      boolean declined = holder.vote() instanceof Vote.Declined it && it.index() == index;
      if (!(OpEvaluator.apply(op, cell) instanceof OpEvaluator.Held held)) {
        return declined;
      }
      if (declined) {
        return ((Vote.Declined) holder.vote()).why() == OpFailure.TOO_LONG;
      }
      if (holder.vote() instanceof Vote.Yes yes
          && !yes.results().isEmpty()
          && !yes.results().get(index).equals(held.result())) {
        return false;
      }
      cell = held.after();
    }
    return true;
  }

  /** Null if the key has no row among these. */
  static VersionedValue cellOf(Bytes key, Map<Bytes, Object> rows) {
    for (Map.Entry<Bytes, Object> row : rows.entrySet()) {
      if (row.getValue() instanceof ShardRow.Data data && RowKeys.keyIn(row.getKey()).equals(key)) {
        return data.cell();
      }
    }
    return null;
  }
}
