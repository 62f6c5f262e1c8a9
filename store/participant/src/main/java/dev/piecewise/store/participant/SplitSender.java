package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A parent's side of a split.
 *
 * <ol>
 *   <li>It sends the child a {@link SplitCopy}, and serves as ever. The split can still be called
 *       off.
 *   <li>When little is left, one write gives the slots up and keeps that little as a {@link
 *       ShardRow.FinalSplitChunk}. There is no way back, and no need of one: any later leader can
 *       send it.
 *   <li>Once the child's log has the final chunk, the slots' rows are deleted here.
 * </ol>
 *
 * <p>A first copy costs the parent's log nothing, and ends with its leader. The next keeps a {@link
 * SplitCheckpoint}, from which any later one goes on.
 *
 * <p>Undecided attempts are copied like any other row. Both sides go on holding them, and each
 * applies only what is in its own slots.
 *
 * <p>After a forced recovery a split may have to be repeated, because the parent, the child or the
 * topology has lost it. The same steps run, on slots that are fenced or already given up. If the
 * child has its slots, nothing is sent: the rows are only read, to count the keys that go.
 */
final class SplitSender {
  /** A copy that has come so far is worth keeping the lead for. */
  private static final int LONG_COPY_CHUNKS = 16;

  private final int shard;
  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final SplitCheckpoint splitCheckpoint;
  private final Keyspace keyspace;
  private final PrepareHandler prepareHandler;
  private final PreparedTransactions preparedTransactions;
  private final VoteGarbageCollector voteGarbageCollector;
  private final PartialVoteCollector partialVoteCollector;
  private final ParticipantSettings.Copying limits;

  /** Null unless a copy or a final chunk is on its way. */
  private SplitChunkSender splitChunkSender;

  /** The slots that are being copied or have been bequeathed. */
  private SlotRange slots;

  /** Null unless the slots are being copied. */
  private SplitCopy splitCopy;

  /** The copy that waits for a page from the table, or for its turn to ask. It may be dropped. */
  private SplitCopy reading;

  /** Who last asked for this split, if anyone has asked this leader. */
  private Ref<Resharding.Report> director;

  /** Whether the child has its slots from a split that this table has lost. */
  private boolean childOwnsSlots;

  private boolean keepsLead;

  SplitSender(
      int shard,
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      SplitCheckpoint splitCheckpoint,
      Keyspace keyspace,
      PrepareHandler prepareHandler,
      PreparedTransactions preparedTransactions,
      VoteGarbageCollector voteGarbageCollector,
      PartialVoteCollector partialVoteCollector,
      ParticipantSettings participantSettings) {
    this.shard = shard;
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.splitCheckpoint = splitCheckpoint;
    this.keyspace = keyspace;
    this.prepareHandler = prepareHandler;
    this.preparedTransactions = preparedTransactions;
    this.voteGarbageCollector = voteGarbageCollector;
    this.partialVoteCollector = partialVoteCollector;
    limits = participantSettings.copying();
  }

  void recover(ShardRow.FinalSplitChunk finalSplitChunk, Context context) {
    context.mark("recovered a bequest");
    slots = slotOwnership.cededIn(finalSplitChunk.label().epoch()).orElseThrow().slots();
    ShardMap.Owner child = slotOwnership.map().ownerOf(slots.first());
    splitChunkSender =
        new SplitChunkSender(child, finalSplitChunk.label(), writePipeline, limits.patience());
    splitChunkSender.send(finalSplitChunk.changes(), true, context);
  }

  long keysCopied() {
    return splitCopy == null ? 0 : splitCopy.count().keys();
  }

  /** Whether the copy cannot keep up, so that new writes should be turned away for now. */
  boolean isBehind() {
    return splitCopy != null
        && (splitCopy.isBehind()
            || (splitCopy.leavesManyMarks() && !splitChunkSender.hasLostTouch()));
  }

  void take(Resharding.Split order, Context context) {
    long epoch = order.epoch();
    if (isUnderWay(epoch)) {
      director = order.director();
      splitChunkSender.learn(order.child());
    } else if (slotOwnership.cededIn(epoch).filter(ceded -> !isOrdered(ceded, order)).isPresent()) {
      // A topology that went back has used the epoch again. Its next order will have a higher one.
      writePipeline.sendOnceDurable(order.director(), new Resharding.SplitCancelled(shard, epoch));
    } else if (!slotOwnership.isClosed(epoch)
        && slotOwnership
            .cededFrom(order.at())
            .filter(ceded -> mayRepeat(ceded, order))
            .isPresent()) {
      context.mark("repeated a split that the topology lost");
      begin(slotOwnership.cededFrom(order.at()).get().slots(), order.child(), epoch, context);
      director = order.director();
    } else if (slotOwnership.isClosed(epoch)
        || !slotOwnership.heldSlots().canSplitAt(order.at())
        || slotOwnership.heldSlots().last() < order.reach()) {
      callOff(epoch, order.director(), context);
    } else if (mayCopyFrom(order.at())) {
      begin(slotOwnership.heldSlots().from(order.at()), order.child(), epoch, context);
      director = order.director();
    }
  }

  /** Repeats a split that the topology has and this table has lost. */
  void handOver(ShardMap.Range range, Context context) {
    slotOwnership.learn(range);
    SlotRange held = slotOwnership.heldSlots();
    if (!isUnderWay(range.epoch())
        && held.canSplitAt(range.first())
        && mayCopyFrom(range.first())) {
      context.mark("repeated a split that the table lost");
      begin(held.from(range.first()), range.owner(), range.epoch(), context);
    }
  }

  /** Whether slots have been given up, and the child has yet to acknowledge their rows. */
  boolean isTransferring() {
    return splitChunkSender != null && !slotOwnership.heldSlots().contains(slots.first());
  }

  void checkChild(Context context) {
    if (splitChunkSender != null) {
      splitChunkSender.learn(slotOwnership.map().ownerOf(slots.first()));
      splitChunkSender.checkPosition(context);
    }
  }

  void take(SplitTransfer.Mismatch mismatch, Context context) {
    if (splitChunkSender == null
        || splitChunkSender.isIdle()
        || !splitChunkSender.label().equals(mismatch.label())) {
      return;
    }
    long epoch =
        Math.max(mismatch.label().epoch(), slotOwnership.map().rangeOf(slots.first()).epoch());
    if (mismatch.owned().isEmpty()) {
      context.mark("restarted a copy");
      splitCheckpoint.drop();
      slotOwnership.skipCopies(mismatch.taken().copy());
      Ref<Resharding.Report> asker = isUnderWay(epoch) ? director : null;
      begin(slots, splitChunkSender.child(), epoch, context);
      director = asker;
    } else if (!areTheSlots(mismatch.owned().get())) {
      // Either table may be a last copy, and calling the split off would erase the child's.
      context.mark("found that the child has other slots");
    } else if (isBequeathing()) {
      finish(context);
    } else {
      context.mark("found that the child has its slots");
      childOwnsSlots = true;
      splitChunkSender.abandon(context);
      slotOwnership.learn(
          new ShardMap.Range(slots, splitChunkSender.child(), mismatch.label().epoch()));
      prepareHandler.turnAwayStrays(context);
    }
  }

  /** A child that has the slots, or may get them, under another epoch must not be erased. */
  void take(Resharding.CancelSplit order, Context context) {
    if (slotOwnership
        .cededTo(order.child())
        .filter(it -> it.epoch() != order.epoch())
        .isPresent()) {
      writePipeline.sendOnceDurable(
          order.director(), new Resharding.SplitDone(shard, order.epoch()));
    } else if (splitChunkSender == null
        || splitChunkSender.child().shard() != order.child()
        || splitChunkSender.label().epoch() <= order.epoch()) {
      callOff(order.epoch(), order.director(), context);
    }
  }

  /** Closes the split, if it is not too late, and says how it ended once that is known. */
  private void callOff(long epoch, Ref<Resharding.Report> asker, Context context) {
    if (isBequeathing() && isUnderWay(epoch)) {
      director = asker;
    } else if (slotOwnership.cededIn(epoch).isPresent()) {
      writePipeline.sendOnceDurable(asker, new Resharding.SplitDone(shard, epoch));
    } else {
      if (splitCopy != null
          && (isUnderWay(epoch)
              || (!isTransferring() && splitChunkSender.label().epoch() < epoch))) {
        context.mark("called a split off");
        stop(context);
      }
      slotOwnership.close(epoch);
      splitCheckpoint.dropUpTo(epoch);
      writePipeline.sendOnceDurable(asker, new Resharding.SplitCancelled(shard, epoch));
    }
  }

  boolean isEndedBy(SplitTransfer.ChunkAck chunkAck) {
    return isBequeathing() && splitChunkSender.label().equals(chunkAck.label());
  }

  void take(SplitTransfer.ChunkAck chunkAck, Context context) {
    if (splitChunkSender == null || !splitChunkSender.take(chunkAck, context)) {
      return;
    }
    if (isBequeathing()) {
      finish(context);
    } else {
      splitCheckpoint.onReceipt(chunkAck.label(), splitCopy);
    }
  }

  /** A child that does not answer must not hold up its parent's writes. */
  void overdue(Context context) {
    if (isBehind() && splitChunkSender.hasLostTouch() && !isTransferring()) {
      context.mark("gave up a copy");
      stop(context);
    } else {
      if (isTransferring()) {
        splitChunkSender.learn(slotOwnership.map().ownerOf(slots.first()));
      }
      splitChunkSender.resend(context);
    }
  }

  void written(long write, Collection<Disk.Change> changes) {
    if (splitCopy != null) {
      splitCopy.written(write, changes);
    } else {
      splitCheckpoint.onWrittenWhileIdle(changes);
    }
  }

  void askForPage(Context context) {
    if (reading == splitCopy) {
      context.send(context.self(Table.REPLICA), splitCopy.nextPage(leadership));
    } else {
      reading = null;
    }
  }

  void scanned(List<Disk.Row> page, Context context) {
    if (reading == splitCopy) {
      List<Disk.Change> changes = splitCopy.chunkWith(page);
      splitCheckpoint.onRead(splitCopy);
      send(changes, context);
    }
    reading = null;
  }

  /** Takes the copy's next step, unless it waits for the child or the table. */
  void advance(Context context) {
    if (splitCopy == null || reading != null || !splitChunkSender.isIdle()) {
      return;
    }
    if (splitCopy.isRead()
        && (childOwnsSlots || splitCopy.isNearlyDone(writePipeline.uncommitted()))) {
      bequeath(context);
    } else if (!splitCopy.isRead()) {
      reading = splitCopy;
      if (limits.pause().isZero()) {
        askForPage(context);
      } else {
        context.setTimer(LeaderTimer.COPY_PAGE, limits.pause());
      }
    } else {
      send(splitCopy.chase(), context);
    }
  }

  /** The first receipt also shows that all the writes which the copy has not seen are committed. */
  private void begin(SlotRange upper, ShardMap.Owner child, long epoch, Context context) {
    context.mark("began a copy");
    slots = upper;
    director = null;
    childOwnsSlots = false;
    boolean held = slotOwnership.heldSlots().contains(slots.first());
    splitCopy =
        new SplitCopy(
            held ? RowKeys.inheritedWith(slots) : RowKeys.inheritedAgainWith(slots), limits);
    boolean needsCheckpoint = held && slotOwnership.mayHaveCopiedIn(epoch);
    keyspace.reportTo(splitCopy);
    long author = ((long) context.self().node() << 48) ^ (leadership << 32) ^ context.incarnation();
    SplitTransfer.ChunkId first = slotOwnership.beginCopy(epoch, author);
    splitChunkSender = new SplitChunkSender(child, first, writePipeline, limits.patience());
    if (held && splitCheckpoint.isFor(slots, child.shard(), epoch)) {
      context.mark("resumed a copy");
      ShardRow.CopyProgress progress = splitCheckpoint.progress();
      splitCheckpoint.onSent(first);
      splitChunkSender.resume(
          splitCopy.resume(progress, voteGarbageCollector.forgottenBelow()),
          progress.labels(),
          context);
      return;
    }
    splitCheckpoint.drop();
    if (needsCheckpoint) {
      splitCheckpoint.place(slots, child.shard(), first, splitCopy);
    }
    splitChunkSender.send(List.of(), false, context);
  }

  /** Nothing may end the write part-way through this. */
  private void bequeath(Context context) {
    splitCheckpoint.drop();
    preparedTransactions.emptyNumberedRows();
    writePipeline.commitHistory().store(context);
    partialVoteCollector.share();
    context.mark("gave slots up");
    // Slots that were given up earlier may have gone before the index was built.
    boolean indexed = keyspace.count().indexed() && !isTransferring();
    var changes = new ArrayList<>(splitCopy.finish(writePipeline.uncommitted()));
    changes.add(new Disk.Put(RowKeys.KEY_COUNT, splitCopy.count().withIndex(indexed)));
    changes.add(new Disk.Put(RowKeys.OWNERSHIP, ShardRow.OwnershipRecord.to(slots)));
    if (isTransferring()) {
      // An earlier child may have served these slots, and its writes are gone.
      changes.add(
          new Disk.Put(
              RowKeys.LAST_LOSS, new ShardRow.LastLoss(splitChunkSender.label().epoch(), 0)));
    }
    keyspace.part(isTransferring() ? ShardRow.KeyCount.ZERO : splitCopy.count());
    splitCopy = null;
    slotOwnership.give(
        new ShardMap.Range(slots, splitChunkSender.child(), splitChunkSender.label().epoch()));
    if (childOwnsSlots) {
      finish(context);
      return;
    }
    changes.replaceAll(this::forChild);
    writePipeline.put(
        RowKeys.FINAL_CHUNK, new ShardRow.FinalSplitChunk(splitChunkSender.label(), changes));
    splitChunkSender.send(changes, true, context);
    // The child will tell its votes without asking who reads here.
    preparedTransactions.discloseAll(context);
    prepareHandler.turnAwayStrays(context);
    preparedTransactions.hurryStrays(context);
  }

  private void finish(Context context) {
    context.mark("finished a split");
    RowKeys.ownedWith(slots).forEach(rows -> writePipeline.deleteRange(rows.from(), rows.to()));
    writePipeline.delete(RowKeys.FINAL_CHUNK);
    if (director != null) {
      writePipeline.sendOnceDurable(
          director, new Resharding.SplitDone(shard, splitChunkSender.label().epoch()));
    }
    stop(context);
  }

  /** A child's range must not cover one that the map already gives to another shard. */
  private boolean mayCopyFrom(int slot) {
    return !isTransferring()
        && slotOwnership.map().rangeOf(slot).last() >= slotOwnership.heldSlots().last();
  }

  private void send(List<Disk.Change> changes, Context context) {
    if (!changes.isEmpty() && !childOwnsSlots) {
      splitCheckpoint.onSent(splitChunkSender.label());
      splitChunkSender.send(changes.stream().map(this::forChild).toList(), false, context);
      if (splitChunkSender.label().chunk() >= LONG_COPY_CHUNKS) {
        keepLead(true, context);
      }
    }
  }

  /** The history of undated ids stays for ever, so the child gets only its own. */
  private Disk.Change forChild(Disk.Change change) {
    if (change instanceof Disk.Put(Bytes row, ShardRow.CommittedParts history)) {
      ShardRow.CommittedParts own = history.touching(slots);
      return own.parts().isEmpty() ? new Disk.Delete(row) : new Disk.Put(row, own);
    }
    if (change instanceof Disk.Put(Bytes row, ShardRow.VotePack pack)) {
      List<CommittedYes> own =
          pack.votes().stream().filter(vote -> !isShared(vote.slots())).toList();
      return own.isEmpty() ? new Disk.Delete(row) : new Disk.Put(row, VotePackFormat.pack(own));
    }
    // In an unfinished copy it might name a row that a later attempt has taken.
    if (change instanceof Disk.Put(Bytes row, ShardRow.CommittedRows _)) {
      return new Disk.Delete(row);
    }
    return withoutSharedVote(change);
  }

  /**
   * When a split is repeated, there may be attempts with a part on each side already. A shard has
   * one vote on an attempt, so the child would take the parent's for the one that it has lost.
   */
  private Disk.Change withoutSharedVote(Disk.Change change) {
    List<Integer> parts =
        switch (change) {
          case Disk.Put(_, ShardRow.VoteRecord vote) -> vote.slots();
          case Disk.Put(_, ShardRow.AbridgedVote vote) -> vote.slots();
          case Disk.Put(_, ShardRow.Prepared held) -> held.slots();
          default -> List.of();
        };
    return isShared(parts) ? new Disk.Delete(RowKeys.of(change)) : change;
  }

  private boolean isShared(List<Integer> parts) {
    var lower = new SlotRange(slotOwnership.heldSlots().first(), slots.first() - 1);
    return parts.stream().anyMatch(slots::contains) && parts.stream().anyMatch(lower::contains);
  }

  /** The next leader may begin the copy anew, and the preferred one may fail again and again. */
  private void keepLead(boolean keep, Context context) {
    if (keep != keepsLead) {
      keepsLead = keep;
      context.send(context.self(Table.REPLICA), new Table.KeepLeadership(leadership, keep));
    }
  }

  private void stop(Context context) {
    context.cancel(LeaderTimer.RESEND_CHUNK);
    keepLead(false, context);
    keyspace.reportTo(null);
    splitChunkSender = null;
    slots = null;
    splitCopy = null;
    director = null;
    childOwnsSlots = false;
  }

  private boolean areTheSlots(SlotRange owned) {
    return owned.first() == slots.first() && owned.last() >= slots.last();
  }

  private static boolean isOrdered(ShardMap.Range ceded, Resharding.Split order) {
    return ceded.first() == order.at() && ceded.owner().shard() == order.child().shard();
  }

  /** An unrelated child would begin empty, though the table of the first may have survived. */
  private static boolean mayRepeat(ShardMap.Range ceded, Resharding.Split order) {
    return isOrdered(ceded, order) || order.child().shard() < Resharding.FIRST_UNRELATED_CHILD;
  }

  private boolean isUnderWay(long epoch) {
    return splitChunkSender != null && splitChunkSender.label().epoch() == epoch;
  }

  private boolean isBequeathing() {
    return splitChunkSender != null && splitCopy == null;
  }
}
