package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * A parent's side of a split.
 *
 * <ol>
 *   <li>It sends the child a {@link Copy}, and serves as ever. The split can still be called off.
 *   <li>When little is left, one write gives the slots up and keeps that little as a {@link
 *       Stored.Bequest}. There is no way back, and no need of one: any later leader can send it.
 *   <li>Once the child's log has the bequest, the slots' rows are deleted here.
 * </ol>
 *
 * <p>A first copy costs the parent's log nothing, and ends with its leader. The next keeps a {@link
 * Bookmark}, from which any later one goes on.
 *
 * <p>Undecided attempts are copied like any other row. Both sides go on holding them, and each
 * applies only what is in its own slots.
 *
 * <p>After a forced recovery a split may have to be repeated, because the parent, the child or the
 * topology has lost it. The same steps run, on slots that are fenced or already given up. If the
 * child has its slots, nothing is sent: the rows are only read, to count the keys that go.
 */
final class Splitting {
  /** A copy that has come so far is worth keeping the lead for. */
  private static final int LONG_COPY_PARCELS = 16;

  private final Desk desk;
  private final Voting voting;
  private final Decisions decisions;
  private final Forgetting forgetting;
  private final Thinning thinning;
  private final Settings.Copying limits;
  private final boolean keepsBookmarks;

  /** Null unless a copy or a bequest is on its way. */
  private Courier courier;

  /** The slots that are being copied or have been bequeathed. */
  private Span slots;

  /** Null unless the slots are being copied. */
  private Copy copy;

  /** The copy that waits for a page from the table, or for its turn to ask. It may be dropped. */
  private Copy reading;

  /** Who last asked for this split, if anyone has asked this leader. */
  private Ref<Resharding.Report> director;

  /** Whether the child has its slots from a split that this table has lost. */
  private boolean childOwnsSlots;

  private boolean keepsLead;

  Splitting(
      Desk desk,
      Voting voting,
      Decisions decisions,
      Forgetting forgetting,
      Thinning thinning,
      Settings settings) {
    this.desk = desk;
    this.voting = voting;
    this.decisions = decisions;
    this.forgetting = forgetting;
    this.thinning = thinning;
    limits = settings.copying();
    keepsBookmarks = settings.upkeep().isPresent();
  }

  void recover(Stored.Bequest bequest, Context context) {
    context.mark("recovered a bequest");
    slots = desk.estate.giftIn(bequest.label().epoch()).orElseThrow().slots();
    ShardMap.Owner child = desk.estate.map().ownerOf(slots.first());
    courier = new Courier(child, bequest.label(), desk.outbox, limits.patience());
    courier.send(bequest.changes(), true, context);
  }

  long keysCopied() {
    return copy == null ? 0 : copy.keys();
  }

  /** Whether the copy cannot keep up, so that new writes should be turned away for now. */
  boolean isBehind() {
    return copy != null && (copy.isBehind() || (copy.leavesManyMarks() && !courier.hasLostTouch()));
  }

  void take(Resharding.Split order, Context context) {
    long epoch = order.epoch();
    if (isUnderWay(epoch)) {
      director = order.director();
      courier.learn(order.child());
    } else if (desk.estate.giftIn(epoch).filter(gift -> !isOrdered(gift, order)).isPresent()) {
      // A topology that went back has used the epoch again. Its next order will have a higher one.
      desk.outbox.sendOnceDurable(order.director(), new Resharding.SplitOff(desk.shard, epoch));
    } else if (!desk.estate.isClosed(epoch)
        && desk.estate.giftFrom(order.at()).filter(gift -> mayRepeat(gift, order)).isPresent()) {
      context.mark("repeated a split that the topology lost");
      begin(desk.estate.giftFrom(order.at()).get().slots(), order.child(), epoch, context);
      director = order.director();
    } else if (desk.estate.isClosed(epoch)
        || !desk.estate.heldSlots().canSplitAt(order.at())
        || desk.estate.heldSlots().last() < order.reach()) {
      callOff(epoch, order.director(), context);
    } else if (mayCopyFrom(order.at())) {
      begin(desk.estate.heldSlots().from(order.at()), order.child(), epoch, context);
      director = order.director();
    }
  }

  /** Repeats a split that the topology has and this table has lost. */
  void handOver(ShardMap.Range range, Context context) {
    desk.estate.learn(range);
    Span held = desk.estate.heldSlots();
    if (!isUnderWay(range.epoch())
        && held.canSplitAt(range.first())
        && mayCopyFrom(range.first())) {
      context.mark("repeated a split that the table lost");
      begin(held.from(range.first()), range.owner(), range.epoch(), context);
    }
  }

  /** Whether slots have been given up, and the child has yet to acknowledge their rows. */
  boolean isTransferring() {
    return courier != null && !desk.estate.heldSlots().contains(slots.first());
  }

  void checkChild(Context context) {
    if (courier != null) {
      courier.learn(desk.estate.map().ownerOf(slots.first()));
      courier.checkPosition(context);
    }
  }

  void take(Handover.Mismatch mismatch, Context context) {
    if (courier == null || courier.isIdle() || !courier.label().equals(mismatch.label())) {
      return;
    }
    long epoch =
        Math.max(mismatch.label().epoch(), desk.estate.map().rangeOf(slots.first()).epoch());
    if (mismatch.owned().isEmpty()) {
      context.mark("restarted a copy");
      desk.bookmark.drop();
      desk.estate.skipCopies(mismatch.taken().copy());
      Ref<Resharding.Report> asker = isUnderWay(epoch) ? director : null;
      begin(slots, courier.child(), epoch, context);
      director = asker;
    } else if (!areTheSlots(mismatch.owned().get())) {
      // Either table may be a last copy, and calling the split off would erase the child's.
      context.mark("found that the child has other slots");
    } else if (isBequeathing()) {
      finish(context);
    } else {
      context.mark("found that the child has its slots");
      childOwnsSlots = true;
      courier.abandon(context);
      desk.estate.learn(new ShardMap.Range(slots, courier.child(), mismatch.label().epoch()));
      voting.turnAwayStrays(context);
    }
  }

  /** A child that has the slots, or may get them, under another epoch must not be erased. */
  void take(Resharding.CallOff order, Context context) {
    if (desk.estate.giftTo(order.child()).filter(it -> it.epoch() != order.epoch()).isPresent()) {
      desk.outbox.sendOnceDurable(
          order.director(), new Resharding.SplitDone(desk.shard, order.epoch()));
    } else if (courier == null
        || courier.child().shard() != order.child()
        || courier.label().epoch() <= order.epoch()) {
      callOff(order.epoch(), order.director(), context);
    }
  }

  /** Closes the split, if it is not too late, and says how it ended once that is known. */
  private void callOff(long epoch, Ref<Resharding.Report> asker, Context context) {
    if (isBequeathing() && isUnderWay(epoch)) {
      director = asker;
    } else if (desk.estate.giftIn(epoch).isPresent()) {
      desk.outbox.sendOnceDurable(asker, new Resharding.SplitDone(desk.shard, epoch));
    } else {
      if (copy != null
          && (isUnderWay(epoch) || (!isTransferring() && courier.label().epoch() < epoch))) {
        context.mark("called a split off");
        stop(context);
      }
      desk.estate.close(epoch);
      desk.bookmark.dropUpTo(epoch);
      desk.outbox.sendOnceDurable(asker, new Resharding.SplitOff(desk.shard, epoch));
    }
  }

  boolean isEndedBy(Handover.Receipt receipt) {
    return isBequeathing() && courier.label().equals(receipt.label());
  }

  void take(Handover.Receipt receipt, Context context) {
    if (courier == null || !courier.take(receipt, context)) {
      return;
    }
    if (isBequeathing()) {
      finish(context);
    } else {
      desk.bookmark.onReceipt(receipt.label(), copy);
    }
  }

  /** A child that does not answer must not hold up its parent's writes. */
  void overdue(Context context) {
    if (isBehind() && courier.hasLostTouch() && !isTransferring()) {
      context.mark("gave up a copy");
      stop(context);
    } else {
      if (isTransferring()) {
        courier.learn(desk.estate.map().ownerOf(slots.first()));
      }
      courier.resend(context);
    }
  }

  void written(long write, Collection<Disk.Change> changes) {
    if (copy != null) {
      copy.written(write, changes);
    } else {
      desk.bookmark.onWrittenWhileIdle(changes);
    }
  }

  void askForPage(Context context) {
    if (reading == copy) {
      context.send(context.self(Table.REPLICA), copy.nextPage(desk.reign));
    } else {
      reading = null;
    }
  }

  void scanned(List<Disk.Row> page, Context context) {
    if (reading == copy) {
      List<Disk.Change> changes = copy.parcelWith(page);
      desk.bookmark.onRead(copy);
      send(changes, context);
    }
    reading = null;
  }

  /** Takes the copy's next step, unless it waits for the child or the table. */
  void advance(Context context) {
    if (copy == null || reading != null || !courier.isIdle()) {
      return;
    }
    if (copy.isRead() && (childOwnsSlots || copy.isNearlyDone(desk.outbox.uncommitted()))) {
      bequeath(context);
    } else if (!copy.isRead()) {
      reading = copy;
      if (limits.pause().isZero()) {
        askForPage(context);
      } else {
        context.setTimer(Reminder.COPY_PAGE, limits.pause());
      }
    } else {
      send(copy.chase(), context);
    }
  }

  /** The first receipt also shows that all the writes which the copy has not seen are committed. */
  private void begin(Span upper, ShardMap.Owner child, long epoch, Context context) {
    context.mark("began a copy");
    slots = upper;
    director = null;
    childOwnsSlots = false;
    boolean held = desk.estate.heldSlots().contains(slots.first());
    copy =
        new Copy(held ? RowKeys.inheritedWith(slots) : RowKeys.inheritedAgainWith(slots), limits);
    boolean needsBookmark = keepsBookmarks && held && desk.estate.mayHaveCopiedIn(epoch);
    desk.keyspace.reportTo(copy);
    long author = ((long) context.self().node() << 48) ^ (desk.reign << 32) ^ context.incarnation();
    Handover.Label first = desk.estate.beginCopy(epoch, author);
    courier = new Courier(child, first, desk.outbox, limits.patience());
    if (held && desk.bookmark.isFor(slots, child.shard(), epoch)) {
      context.mark("resumed a copy");
      Stored.CopyProgress progress = desk.bookmark.progress();
      desk.bookmark.onSent(first);
      courier.resume(
          copy.resume(progress, forgetting.forgottenBelow()), progress.labels(), context);
      return;
    }
    desk.bookmark.drop();
    if (needsBookmark) {
      desk.bookmark.place(slots, child.shard(), first, copy);
    }
    courier.send(List.of(), false, context);
  }

  /** Nothing may end the write part-way through this. */
  private void bequeath(Context context) {
    desk.bookmark.drop();
    thinning.share();
    context.mark("gave slots up");
    var changes = new ArrayList<>(copy.finish(desk.outbox.uncommitted()));
    changes.add(new Disk.Put(RowKeys.CENSUS, new Stored.Census(copy.keys())));
    changes.add(new Disk.Put(RowKeys.DEED, Stored.Deed.to(slots)));
    if (isTransferring()) {
      // An earlier child may have served these slots, and its writes are gone.
      changes.add(new Disk.Put(RowKeys.LAST_LOSS, new Stored.LastLoss(courier.label().epoch(), 0)));
    }
    desk.keyspace.part(isTransferring() ? 0 : copy.keys());
    copy = null;
    desk.estate.give(new ShardMap.Range(slots, courier.child(), courier.label().epoch()));
    if (childOwnsSlots) {
      finish(context);
      return;
    }
    changes.replaceAll(this::forChild);
    desk.outbox.put(RowKeys.BEQUEST, new Stored.Bequest(courier.label(), changes));
    courier.send(changes, true, context);
    // The child will tell its votes without asking who reads here.
    desk.telling.discloseAll();
    voting.turnAwayStrays(context);
    decisions.hurryStrays(context);
  }

  private void finish(Context context) {
    context.mark("finished a split");
    RowKeys.ownedWith(slots).forEach(rows -> desk.outbox.deleteRange(rows.from(), rows.to()));
    desk.outbox.delete(RowKeys.BEQUEST);
    if (director != null) {
      desk.outbox.sendOnceDurable(
          director, new Resharding.SplitDone(desk.shard, courier.label().epoch()));
    }
    stop(context);
  }

  /** A child's range must not cover one that the map already gives to another shard. */
  private boolean mayCopyFrom(int slot) {
    return !isTransferring()
        && desk.estate.map().rangeOf(slot).last() >= desk.estate.heldSlots().last();
  }

  private void send(List<Disk.Change> changes, Context context) {
    if (!changes.isEmpty() && !childOwnsSlots) {
      desk.bookmark.onSent(courier.label());
      courier.send(changes.stream().map(this::forChild).toList(), false, context);
      if (courier.label().parcel() >= LONG_COPY_PARCELS) {
        keepLead(true, context);
      }
    }
  }

  /**
   * When a split is repeated, there may be attempts with a part on each side already. A shard has
   * one vote on an attempt, so the child would take the parent's for the one that it has lost.
   */
  private Disk.Change forChild(Disk.Change change) {
    List<Integer> parts =
        switch (change) {
          case Disk.Put(_, Stored.Cast vote) -> vote.slots();
          case Disk.Put(_, Stored.Abridged vote) -> vote.slots();
          case Disk.Put(_, Stored.Undecided held) -> held.slots();
          default -> List.of();
        };
    var lower = new Span(desk.estate.heldSlots().first(), slots.first() - 1);
    return parts.stream().anyMatch(slots::contains) && parts.stream().anyMatch(lower::contains)
        ? new Disk.Delete(RowKeys.of(change))
        : change;
  }

  /** The next leader may begin the copy anew, and the preferred one may fail again and again. */
  private void keepLead(boolean keep, Context context) {
    if (keep != keepsLead) {
      keepsLead = keep;
      context.send(context.self(Table.REPLICA), new Table.KeepLead(desk.reign, keep));
    }
  }

  private void stop(Context context) {
    context.cancel(Reminder.RESEND_PARCEL);
    keepLead(false, context);
    desk.keyspace.reportTo(null);
    courier = null;
    slots = null;
    copy = null;
    director = null;
    childOwnsSlots = false;
  }

  private boolean areTheSlots(Span owned) {
    return owned.first() == slots.first() && owned.last() >= slots.last();
  }

  private static boolean isOrdered(ShardMap.Range gift, Resharding.Split order) {
    return gift.first() == order.at() && gift.owner().shard() == order.child().shard();
  }

  /** An unrelated child would begin empty, though the table of the first may have survived. */
  private static boolean mayRepeat(ShardMap.Range gift, Resharding.Split order) {
    return isOrdered(gift, order) || order.child().shard() < Resharding.FIRST_UNRELATED_CHILD;
  }

  private boolean isUnderWay(long epoch) {
    return courier != null && courier.label().epoch() == epoch;
  }

  private boolean isBequeathing() {
    return courier != null && copy == null;
  }
}
