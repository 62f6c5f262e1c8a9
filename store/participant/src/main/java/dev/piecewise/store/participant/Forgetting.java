package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Deletes the votes that nobody can need any more, a range of stamps at a time.
 *
 * <p>Each period, the shard seals the stamps that it had seen a period ago, and asks every other
 * shard to do the same. Once all of them, and it too, have nothing undecided below the seal, the
 * votes there go. No clock is read: the timer only decides how late an honest attempt may be.
 */
final class Forgetting {
  private final Desk desk;
  private final Decisions decisions;
  private final Duration period;
  private final Map<Integer, Long> fellowsSettledBelow = new HashMap<>();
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
      desk.outbox.sendOnceDurable(seal.asker(), new Fellow.Settled(desk.shard, seal.below()));
    }
  }

  void heard(Fellow.Settled settled) {
    fellowsSettledBelow.merge(settled.shard(), settled.below(), Math::max);
  }

  void periodEnded(Context context) {
    var seal = new Fellow.Seal(nextSeal, context.self(Fellow.SHARD));
    // What is sealed only now stays for a period, so that a late attempt gets a plain refusal.
    long allSettledBelow = Math.min(lastSeal, decisions.oldestStamp());
    lastSeal = nextSeal;
    nextSeal = 0;
    for (ShardMap.Owner fellow : desk.map.owners()) {
      long settledBelow = fellowsSettledBelow.getOrDefault(fellow.shard(), 0L);
      if (fellow.shard() != desk.shard && settledBelow < seal.below()) {
        allSettledBelow = Math.min(allSettledBelow, settledBelow);
        for (int node : fellow.nodes()) {
          desk.outbox.sendOnceDurable(Fellow.at(node, fellow.shard()), seal);
        }
      }
    }
    if (allSettledBelow > marks.forgottenBelow()) {
      context.mark("forgot votes");
      desk.outbox.deleteRange(
          RowKeys.votesFrom(marks.forgottenBelow()), RowKeys.votesFrom(allSettledBelow));
    }
    raise(allSettledBelow, seal.below(), 0);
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
