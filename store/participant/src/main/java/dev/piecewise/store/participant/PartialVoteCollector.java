package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.SlotWatermarks;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes votes one by one while {@link VoteGarbageCollector} stalls, which it does for as long as
 * any shard is out. A vote can go once all the parts of its own attempt are known to be decided.
 *
 * <p>Each period the shard asks all the others itself. It logs a {@link ShardRow.CollectedRange}
 * with the slots that are not {@linkplain PeerShard.DecidedRange clear}, and then deletes the votes
 * in that stretch which name none of them. So a vote that is missing there is still a refusal if
 * its attempt names one of those slots, and is forgotten otherwise.
 */
final class PartialVoteCollector {
  /** Beyond so many, a stretch keeps all that the last one did, until that one has grown long. */
  private static final int MANY_STRETCHES = 64;

  /** Long is this share of all that is collected, so their number grows as a logarithm. */
  private static final int LONG_STRETCHES_IN_ALL = 4;

  private static final int PAGES_AT_ONCE = 16;

  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final PreparedTransactions preparedTransactions;
  private final CommittedVotes committedVotes;
  private final ParticipantSettings participantSettings;

  /** See {@link ShardRow.PartialGcProgress}. */
  private final List<ShardRow.CollectedRange> stretches = new ArrayList<>();

  private long sweptBelow;
  private long sharedBelow;

  /** What the peers have been asked about in this period, or 0. */
  private long askedBelow;

  /** The slots that have answered since, and those that are clear of all that is yet to collect. */
  private SlotWatermarks answered = new SlotWatermarks();

  private SlotWatermarks clear = new SlotWatermarks();

  /** Null unless the table has been asked for the votes below this stamp. */
  private Long sweepingBelow;

  PartialVoteCollector(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      PreparedTransactions preparedTransactions,
      CommittedVotes committedVotes,
      ParticipantSettings participantSettings) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.preparedTransactions = preparedTransactions;
    this.committedVotes = committedVotes;
    this.participantSettings = participantSettings;
  }

  /** See {@link VoteGarbageCollector#forgetRecovered}. */
  void forgetRecovered() {
    recover(new ShardRow.PartialGcProgress(List.of(), 0, 0));
  }

  void recover(ShardRow.PartialGcProgress stored) {
    stretches.clear();
    stretches.addAll(stored.stretches());
    sweptBelow = stored.sweptBelow();
    sharedBelow = stored.sharedBelow();
  }

  /** Above every vote that it may have deleted. */
  long collectedBelow() {
    return stretches.isEmpty() ? 0 : stretches.getLast().below();
  }

  /** Whether the vote on an attempt may be gone. With no slots, it answers for any attempt. */
  boolean mayHaveDeleted(AttemptId attemptId, List<Integer> slots) {
    return stretches.stream().anyMatch(collectedRange -> collectedRange.drops(attemptId, slots));
  }

  /** The shard is about to be split. Both sides will hold its attempts, whatever their slots. */
  void share() {
    long below = preparedTransactions.decidedFrom(Long.MAX_VALUE);
    if (below > sharedBelow) {
      sharedBelow = below;
      log();
    }
  }

  /** The stamps below the question's must have been sealed. */
  void answer(PeerShard.QueryDecidedRange queryDecidedRange) {
    long from = Math.max(sharedBelow, preparedTransactions.decidedFrom(queryDecidedRange.below()));
    writePipeline.sendOnceDurable(
        queryDecidedRange.asker(),
        new PeerShard.DecidedRange(slotOwnership.slots(), from, queryDecidedRange.below()));
    slotOwnership.reroute(queryDecidedRange.slot(), queryDecidedRange.asker());
  }

  void heard(PeerShard.DecidedRange news, long forgottenBelow) {
    if (askedBelow != 0 && news.below() == askedBelow) {
      answered.raise(news.slots(), 1);
      if (news.from() <= Math.max(forgottenBelow, collectedBelow())) {
        clear.raise(news.slots(), 1);
      }
    }
  }

  /** Collects the stamps that were asked about a period ago. */
  void collect(long forgottenBelow, Context context) {
    long from = Math.max(forgottenBelow, collectedBelow());
    if (askedBelow > from) {
      clear.raise(slotOwnership.slots(), 1);
      extend(new ShardRow.CollectedRange(from, askedBelow, clear.below(1)));
      log();
      if (committedVotes.deleteIf(askedBelow, it -> mayHaveDeleted(it.attempt(), it.slots()))) {
        context.mark("thinned a vote");
      }
    }
    sweep(forgottenBelow, context);
  }

  /** Asks all the other shards about the stamps that are sealed here. */
  void canvass(long below, Context context) {
    stopAsking();
    if (below <= collectedBelow()) {
      return;
    }
    askedBelow = below;
    for (ShardMap.Range range : slotOwnership.map().ranges()) {
      for (SlotRange slots : range.slots().without(slotOwnership.slots())) {
        ShardMap.Owner peer = range.owner();
        var queryDecidedRange =
            new PeerShard.QueryDecidedRange(below, slots.last(), context.self(PeerShard.SHARD));
        for (int node : peer.nodes()) {
          writePipeline.sendOnceDurable(PeerShard.at(node, peer.shard()), queryDecidedRange);
        }
      }
    }
  }

  /** Forgetting has gone on, and leaves nothing to tell apart below this stamp. */
  void forgot(long below) {
    stopAsking();
    boolean changed = stretches.removeIf(collectedRange -> collectedRange.below() <= below);
    if (sharedBelow != 0 && sharedBelow <= below) {
      sharedBelow = 0;
      changed = true;
    }
    if (changed) {
      log();
    }
  }

  /** Goes on with the sweep, unless it is under way or has come to the end. */
  void sweep(long forgottenBelow, Context context) {
    long from = Math.max(forgottenBelow, sweptBelow);
    if (sweepingBelow == null && from < collectedBelow()) {
      sweepingBelow = collectedBelow();
      askForPage(RowKeys.votesFrom(from), context);
    }
  }

  /** Ends with an empty page, since a short one may have been cut off by its weight. */
  void scanned(List<Disk.Row> page, long forgottenBelow, Context context) {
    for (Disk.Row row : page) {
      AttemptId attemptId = RowKeys.attemptIn(row.key());
      if (isNeedless(attemptId, row.value())
          && !preparedTransactions.undecided().contains(attemptId)) {
        context.mark("thinned a vote");
        writePipeline.delete(row.key());
      }
    }
    sweptBelow = page.isEmpty() ? sweepingBelow : RowKeys.attemptIn(page.getLast().key()).stamp();
    log();
    if (page.isEmpty()) {
      sweepingBelow = null;
      sweep(forgottenBelow, context);
    } else {
      askForPage(RowKeys.after(page.getLast().key()), context);
    }
  }

  /** A vote without slots is needed by no other shard, or is a no, for which the seal stands. */
  private boolean isNeedless(AttemptId attemptId, Object vote) {
    return switch (vote) {
      case ShardRow.VoteRecord(_, var slots, _) -> mayHaveDeleted(attemptId, slots);
      case ShardRow.AbridgedVote(var slots, _) -> mayHaveDeleted(attemptId, slots);
      case ShardRow.AbortRecord(var slots) -> mayHaveDeleted(attemptId, slots);
      default -> false;
    };
  }

  /** The table shows only committed writes, so it is asked once they all are. */
  private void askForPage(Bytes from, Context context) {
    ParticipantSettings.Limits limits = participantSettings.limits();
    writePipeline.sendOnceDurable(
        context.self(Table.REPLICA),
        new Table.Scan(
            leadership,
            ReadPurpose.VOTES.id(),
            from,
            RowKeys.votesFrom(sweepingBelow),
            PAGES_AT_ONCE * limits.pageRows(),
            PAGES_AT_ONCE * limits.batchBytes()));
  }

  private void extend(ShardRow.CollectedRange next) {
    if (stretches.size() >= MANY_STRETCHES && !isLong(stretches.getLast())) {
      next = next.alsoKeeping(stretches.getLast().kept());
    }
    if (!stretches.isEmpty() && stretches.getLast().kept().equals(next.kept())) {
      next = new ShardRow.CollectedRange(stretches.removeLast().from(), next.below(), next.kept());
    }
    stretches.add(next);
  }

  /** The first stretch may reach back to stamp 0, and is not counted. */
  private boolean isLong(ShardRow.CollectedRange collectedRange) {
    long all = collectedBelow() - stretches.getFirst().below();
    return collectedRange.below() - collectedRange.from() >= all / LONG_STRETCHES_IN_ALL;
  }

  private void stopAsking() {
    askedBelow = 0;
    answered = new SlotWatermarks();
    clear = new SlotWatermarks();
  }

  private void log() {
    if (stretches.isEmpty() && sharedBelow == 0) {
      writePipeline.delete(RowKeys.PARTIAL_GC);
    } else {
      writePipeline.put(
          RowKeys.PARTIAL_GC, new ShardRow.PartialGcProgress(stretches, sweptBelow, sharedBelow));
    }
  }
}
