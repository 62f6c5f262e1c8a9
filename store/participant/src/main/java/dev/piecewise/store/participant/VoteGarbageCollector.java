package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.SlotWatermarks;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;

/**
 * Deletes the votes that nobody can need any more, a range of stamps at a time.
 *
 * <p>Each period, the shard seals the stamps that it had seen a period ago, and asks the <em>GC
 * coordinator</em>, which owns the first slot, to do the same. The GC coordinator asks every other
 * shard. Once no slot has anything undecided below a seal, the GC coordinator's votes there go, and
 * it says so to whoever asks next. So a period costs each shard a few messages, however many shards
 * there are.
 *
 * <p>It counts slots and not shards, so a child that it has not heard of is not overlooked. No
 * clock is read: the timer only decides how late an honest attempt may be.
 *
 * <p>One shard that is out stalls all this. {@link PartialVoteCollector} then deletes what it
 * cannot need.
 */
final class VoteGarbageCollector {
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final PreparedTransactions preparedTransactions;
  private final PartialVoteCollector partialVoteCollector;
  private final CommittedVotes committedVotes;
  private final SteppedTimer timer;
  private final ParticipantSettings.Upkeep upkeep;
  private final SlotWatermarks settledBelow = new SlotWatermarks();
  private ShardRow.Watermarks marks = new ShardRow.Watermarks(0, 0, 0);

  /** What will be sealed when the period ends, or 0 while none has begun. */
  private long nextSeal;

  private long lastSeal;
  private boolean timerSet;
  private int stalledPeriods;

  /** Whether an earlier leader has asked about the last seal, and taken the answers with it. */
  private boolean answersLost;

  VoteGarbageCollector(
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      PreparedTransactions preparedTransactions,
      PartialVoteCollector partialVoteCollector,
      CommittedVotes committedVotes,
      ParticipantSettings participantSettings) {
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.preparedTransactions = preparedTransactions;
    this.partialVoteCollector = partialVoteCollector;
    this.committedVotes = committedVotes;
    upkeep = participantSettings.upkeep();
    Duration period = participantSettings.forgettingPeriod();
    timer = new SteppedTimer(LeaderTimer.FORGET_VOTES, period, period.dividedBy(4), upkeep.step());
  }

  /** A child reads its table again once it has its slots, and a new copy may lack these rows. */
  void forgetRecovered() {
    marks = new ShardRow.Watermarks(0, 0, 0);
    nextSeal = 0;
    lastSeal = 0;
    stalledPeriods = 0;
    answersLost = false;
  }

  void recover(ShardRow.Watermarks stored) {
    marks = stored;
  }

  void recover(ShardRow.VoteGcProgress progress) {
    timer.recover(progress.elapsedMillis());
    nextSeal = progress.nextSeal();
    lastSeal = progress.lastSeal();
    stalledPeriods = progress.stalledPeriods();
    answersLost = lastSeal > marks.forgottenBelow();
  }

  boolean hasHistoryBegun() {
    return marks.historyBegun();
  }

  /** For a table from before version 3. Returns the stamp above all its votes. */
  long beginHistory() {
    marks =
        new ShardRow.Watermarks(marks.forgottenBelow(), marks.sealedBelow(), marks.votedBelow());
    writePipeline.put(RowKeys.WATERMARKS, marks);
    return marks.votedBelow();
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

  boolean isSealed(AttemptId attemptId) {
    return attemptId.stamp() < marks.sealedBelow();
  }

  boolean isForgotten(AttemptId attemptId) {
    return attemptId.stamp() < marks.forgottenBelow();
  }

  void voted(AttemptId attemptId) {
    raise(0, 0, attemptId.stamp() + 1);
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
      askToSeal(slotOwnership.slots(), context);
      partialVoteCollector.sweep(marks.forgottenBelow(), context);
      if (isStalled()) {
        partialVoteCollector.canvass(lastSeal, context);
      }
    }
  }

  void stepEnded(Context context) {
    timerSet = false;
    if (timer.endStep()) {
      periodEnded(context);
    }

    if (nextSeal == 0 && marks.forgottenBelow() >= marks.votedBelow()) {
      writePipeline.delete(RowKeys.FORGETTING);
    } else {
      writePipeline.put(
          RowKeys.FORGETTING,
          new ShardRow.VoteGcProgress(timer.elapsedMillis(), nextSeal, lastSeal, stalledPeriods));
    }
  }

  void asked(PeerShard.Seal seal) {
    raise(0, seal.below(), 0);
    if (preparedTransactions.oldestStamp() >= seal.below()) {
      writePipeline.sendOnceDurable(
          seal.asker(), new PeerShard.Settled(slotOwnership.slots(), seal.below()));
    }
    slotOwnership.reroute(seal.slot(), seal.asker());
    if (slotOwnership.owns(PeerShard.DEANS_SLOT)) {
      answerAsGcCoordinator(seal);
    }
  }

  /** It keeps asking until the asker's votes can go, just as if they were its own. */
  private void answerAsGcCoordinator(PeerShard.Seal seal) {
    raise(0, 0, seal.below());
    if (marks.forgottenBelow() > 0) {
      writePipeline.sendOnceDurable(
          seal.asker(), new PeerShard.Settled(SlotRange.ALL, marks.forgottenBelow()));
    }
  }

  void asked(PeerShard.QueryDecidedRange queryDecidedRange) {
    raise(0, queryDecidedRange.below(), 0);
    partialVoteCollector.answer(queryDecidedRange);
  }

  void heard(PeerShard.Settled settled) {
    settledBelow.raise(settled.slots(), settled.below());
  }

  private void periodEnded(Context context) {
    SlotRange owned = slotOwnership.slots();
    // What is sealed only now stays for a period, so that a late attempt gets a plain refusal.
    long allSettledBelow = Math.min(lastSeal, settledBelow.leastOutside(owned));
    lastSeal = nextSeal;
    nextSeal = 0;
    if (settledBelow.leastOutside(owned) < lastSeal) {
      askToSeal(owned, context);
    }
    if (allSettledBelow > marks.forgottenBelow()
        && preparedTransactions.oldestStamp() >= allSettledBelow) {
      context.mark(
          owned.contains(PeerShard.DEANS_SLOT) ? "forgot votes" : "forgot votes on advice");
      writePipeline.deleteRange(
          RowKeys.votesFrom(marks.forgottenBelow()), RowKeys.votesFrom(allSettledBelow));
      committedVotes.forget(allSettledBelow);
      raise(allSettledBelow, 0, 0);
      stalledPeriods = 0;
      partialVoteCollector.forgot(allSettledBelow);
    } else if (!isStalled()) {
      stalledPeriods++;
    }
    raise(0, lastSeal, 0);
    if (isStalled()) {
      partialVoteCollector.collect(marks.forgottenBelow(), context);
      partialVoteCollector.canvass(lastSeal, context);
    }
  }

  private boolean isStalled() {
    return stalledPeriods >= upkeep.stalledPeriods();
  }

  private void askToSeal(SlotRange owned, Context context) {
    ShardMap map = slotOwnership.map();
    if (!owned.contains(PeerShard.DEANS_SLOT)) {
      ShardMap.Range dean = map.rangeOf(PeerShard.DEANS_SLOT);
      askToSeal(dean.slots().without(owned).getFirst(), dean.owner(), context);
      return;
    }
    for (ShardMap.Range range : map.ranges()) {
      for (SlotRange slots : range.slots().without(owned)) {
        if (settledBelow.leastIn(slots) < lastSeal) {
          askToSeal(slots, range.owner(), context);
        }
      }
    }
  }

  private void askToSeal(SlotRange slots, ShardMap.Owner peer, Context context) {
    var seal = new PeerShard.Seal(lastSeal, slots.last(), context.self(PeerShard.SHARD));
    for (int node : peer.nodes()) {
      writePipeline.sendOnceDurable(PeerShard.at(node, peer.shard()), seal);
    }
  }

  private void raise(long forgottenBelow, long sealedBelow, long votedBelow) {
    if (forgottenBelow > marks.forgottenBelow()
        || sealedBelow > marks.sealedBelow()
        || votedBelow > marks.votedBelow()) {
      marks =
          new ShardRow.Watermarks(
              Math.max(forgottenBelow, marks.forgottenBelow()),
              Math.max(sealedBelow, marks.sealedBelow()),
              Math.max(votedBelow, marks.votedBelow()));
      writePipeline.put(RowKeys.WATERMARKS, marks);
    }
  }
}
