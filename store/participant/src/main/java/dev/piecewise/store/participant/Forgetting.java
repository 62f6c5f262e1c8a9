package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.SlotMarks;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;

/**
 * Deletes the votes that nobody can need any more, a range of stamps at a time.
 *
 * <p>Each period, the shard seals the stamps that it had seen a period ago, and asks every other
 * shard to do the same. Once no slot has anything undecided below the seal, the votes there go. It
 * counts slots and not shards, so a child that it has not heard of is not overlooked. No clock is
 * read: the timer only decides how late an honest attempt may be.
 */
final class Forgetting {
  private final Desk desk;
  private final Decisions decisions;
  private final Duration period;
  private final SlotMarks settledBelow = new SlotMarks();
  private Stored.Watermarks marks = new Stored.Watermarks(0, 0, 0);

  /** What will be sealed when the timer fires, or 0 while it is not set. */
  private long nextSeal;

  private long lastSeal;

  Forgetting(Desk desk, Decisions decisions, Duration period) {
    this.desk = desk;
    this.decisions = decisions;
    this.period = period;
  }

  void recover(Stored.Watermarks stored) {
    marks = stored;
  }

  long sealedBelow() {
    return marks.sealedBelow();
  }

  boolean isSealed(Attempt attempt) {
    return attempt.stamp() < marks.sealedBelow();
  }

  boolean isForgotten(Attempt attempt) {
    return attempt.stamp() < marks.forgottenBelow();
  }

  void voted(Attempt attempt) {
    raise(0, 0, attempt.stamp() + 1);
  }

  /** Keeps the timer running for as long as there are votes. */
  void keepTime(Context context) {
    if (nextSeal == 0 && marks.forgottenBelow() < marks.votedBelow()) {
      nextSeal = marks.votedBelow();
      context.setTimer(Reminder.FORGET_VOTES, period, period.plus(period.dividedBy(4)));
    }
  }

  void asked(Fellow.Seal seal) {
    raise(0, seal.below(), 0);
    if (decisions.oldestStamp() >= seal.below()) {
      desk.outbox.sendOnceDurable(
          seal.asker(), new Fellow.Settled(desk.estate.slots(), seal.below()));
    }
    desk.estate.reroute(seal.slot(), seal.asker());
  }

  void heard(Fellow.Settled settled) {
    settledBelow.raise(settled.slots(), settled.below());
  }

  void periodEnded(Context context) {
    Span owned = desk.estate.slots();
    // What is sealed only now stays for a period, so that a late attempt gets a plain refusal.
    long allSettledBelow =
        Math.min(Math.min(lastSeal, decisions.oldestStamp()), settledBelow.leastOutside(owned));
    lastSeal = nextSeal;
    nextSeal = 0;
    for (ShardMap.Range range : desk.estate.map().ranges()) {
      range.slots().without(owned).forEach(slots -> askToSeal(slots, range.owner(), context));
    }
    if (allSettledBelow > marks.forgottenBelow()) {
      context.mark("forgot votes");
      desk.outbox.deleteRange(
          RowKeys.votesFrom(marks.forgottenBelow()), RowKeys.votesFrom(allSettledBelow));
    }
    raise(allSettledBelow, lastSeal, 0);
  }

  private void askToSeal(Span slots, ShardMap.Owner fellow, Context context) {
    if (settledBelow.leastIn(slots) < lastSeal) {
      var seal = new Fellow.Seal(lastSeal, slots.last(), context.self(Fellow.SHARD));
      for (int node : fellow.nodes()) {
        desk.outbox.sendOnceDurable(Fellow.at(node, fellow.shard()), seal);
      }
    }
  }

  private void raise(long forgottenBelow, long sealedBelow, long votedBelow) {
    if (forgottenBelow > marks.forgottenBelow()
        || sealedBelow > marks.sealedBelow()
        || votedBelow > marks.votedBelow()) {
      marks =
          new Stored.Watermarks(
              Math.max(forgottenBelow, marks.forgottenBelow()),
              Math.max(sealedBelow, marks.sealedBelow()),
              Math.max(votedBelow, marks.votedBelow()));
      desk.outbox.put(RowKeys.WATERMARKS, marks);
    }
  }
}
