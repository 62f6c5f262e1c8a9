package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.SlotMarks;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.Optional;

/**
 * Deletes the votes that nobody can need any more, a range of stamps at a time.
 *
 * <p>Each period, the shard seals the stamps that it had seen a period ago, and asks the
 * <em>dean</em>, which owns the first slot, to do the same. The dean asks every other shard. Once
 * no slot has anything undecided below a seal, the dean's votes there go, and it says so to whoever
 * asks next. So a period costs each shard a few messages, however many shards there are.
 *
 * <p>It counts slots and not shards, so a child that it has not heard of is not overlooked. No
 * clock is read: the timer only decides how late an honest attempt may be.
 *
 * <p>One shard that is out stalls all this. {@link Thinning} then deletes what it cannot need.
 */
final class Forgetting {
  private final Desk desk;
  private final Decisions decisions;
  private final Thinning thinning;
  private final SteppedTimer timer;
  private final Optional<Settings.Upkeep> upkeep;
  private final SlotMarks settledBelow = new SlotMarks();
  private Stored.Watermarks marks = new Stored.Watermarks(0, 0, 0);

  /** What will be sealed when the period ends, or 0 while none has begun. */
  private long nextSeal;

  private long lastSeal;
  private boolean timerSet;
  private int stalledPeriods;

  /** Whether an earlier leader has asked about the last seal, and taken the answers with it. */
  private boolean answersLost;

  Forgetting(Desk desk, Decisions decisions, Thinning thinning, Settings settings) {
    this.desk = desk;
    this.decisions = decisions;
    this.thinning = thinning;
    upkeep = settings.upkeep();
    Duration period = settings.forgettingPeriod();
    timer = new SteppedTimer(Reminder.FORGET_VOTES, period, period.dividedBy(4), upkeep);
  }

  void recover(Stored.Watermarks stored) {
    marks = stored;
  }

  void recover(Stored.ForgettingProgress progress) {
    timer.recover(progress.elapsedMillis());
    nextSeal = progress.nextSeal();
    lastSeal = progress.lastSeal();
    stalledPeriods = progress.stalledPeriods();
    answersLost = lastSeal > marks.forgottenBelow();
  }

  long sealedBelow() {
    return marks.sealedBelow();
  }

  long forgottenBelow() {
    return marks.forgottenBelow();
  }

  /** Does nothing unless the table has gone back: no shard forgets what another has not sealed. */
  void restoreSeal(long forgottenElsewhereBelow, Context context) {
    if (forgottenElsewhereBelow > marks.sealedBelow()) {
      context.mark("restored a seal");
      raise(0, forgottenElsewhereBelow, 0);
    }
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
    }
    if (nextSeal != 0 && !timerSet) {
      timerSet = true;
      timer.beginStep(context);
    }
    if (answersLost) {
      answersLost = false;
      askToSeal(desk.estate.slots(), context);
      thinning.sweep(marks.forgottenBelow(), context);
      if (isStalled()) {
        thinning.canvass(lastSeal, context);
      }
    }
  }

  void stepEnded(Context context) {
    timerSet = false;
    if (timer.endStep()) {
      periodEnded(context);
    }
    if (upkeep.isEmpty()) {
      return;
    }
    if (nextSeal == 0 && marks.forgottenBelow() >= marks.votedBelow()) {
      desk.outbox.delete(RowKeys.FORGETTING);
    } else {
      desk.outbox.put(
          RowKeys.FORGETTING,
          new Stored.ForgettingProgress(timer.elapsedMillis(), nextSeal, lastSeal, stalledPeriods));
    }
  }

  void asked(Fellow.Seal seal) {
    raise(0, seal.below(), 0);
    if (decisions.oldestStamp() >= seal.below()) {
      desk.outbox.sendOnceDurable(
          seal.asker(), new Fellow.Settled(desk.estate.slots(), seal.below()));
    }
    desk.estate.reroute(seal.slot(), seal.asker());
    if (desk.estate.owns(Fellow.DEANS_SLOT)) {
      answerAsDean(seal);
    }
  }

  /** It keeps asking until the asker's votes can go, just as if they were its own. */
  private void answerAsDean(Fellow.Seal seal) {
    raise(0, 0, seal.below());
    if (marks.forgottenBelow() > 0) {
      desk.outbox.sendOnceDurable(
          seal.asker(), new Fellow.Settled(Span.ALL, marks.forgottenBelow()));
    }
  }

  void asked(Fellow.Canvass canvass) {
    raise(0, canvass.below(), 0);
    thinning.answer(canvass);
  }

  void heard(Fellow.Settled settled) {
    settledBelow.raise(settled.slots(), settled.below());
  }

  private void periodEnded(Context context) {
    Span owned = desk.estate.slots();
    // What is sealed only now stays for a period, so that a late attempt gets a plain refusal.
    long allSettledBelow = Math.min(lastSeal, settledBelow.leastOutside(owned));
    lastSeal = nextSeal;
    nextSeal = 0;
    if (settledBelow.leastOutside(owned) < lastSeal) {
      askToSeal(owned, context);
    }
    if (allSettledBelow > marks.forgottenBelow() && decisions.oldestStamp() >= allSettledBelow) {
      context.mark(owned.contains(Fellow.DEANS_SLOT) ? "forgot votes" : "forgot votes on advice");
      desk.outbox.deleteRange(
          RowKeys.votesFrom(marks.forgottenBelow()), RowKeys.votesFrom(allSettledBelow));
      raise(allSettledBelow, 0, 0);
      stalledPeriods = 0;
      thinning.forgot(allSettledBelow);
    } else if (upkeep.isPresent() && !isStalled()) {
      stalledPeriods++;
    }
    raise(0, lastSeal, 0);
    if (isStalled()) {
      thinning.thin(marks.forgottenBelow(), context);
      thinning.canvass(lastSeal, context);
    }
  }

  private boolean isStalled() {
    return upkeep.isPresent() && stalledPeriods >= upkeep.get().stalledPeriods();
  }

  private void askToSeal(Span owned, Context context) {
    ShardMap map = desk.estate.map();
    if (!owned.contains(Fellow.DEANS_SLOT)) {
      ShardMap.Range dean = map.rangeOf(Fellow.DEANS_SLOT);
      askToSeal(dean.slots().without(owned).getFirst(), dean.owner(), context);
      return;
    }
    for (ShardMap.Range range : map.ranges()) {
      for (Span slots : range.slots().without(owned)) {
        if (settledBelow.leastIn(slots) < lastSeal) {
          askToSeal(slots, range.owner(), context);
        }
      }
    }
  }

  private void askToSeal(Span slots, ShardMap.Owner fellow, Context context) {
    var seal = new Fellow.Seal(lastSeal, slots.last(), context.self(Fellow.SHARD));
    for (int node : fellow.nodes()) {
      desk.outbox.sendOnceDurable(Fellow.at(node, fellow.shard()), seal);
    }
    if (isStalled()) {
      Relay.ask(desk, fellow, asker -> new Fellow.Seal(lastSeal, slots.last(), asker), context);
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
