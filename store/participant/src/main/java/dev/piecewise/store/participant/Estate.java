package dev.piecewise.store.participant;

import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Reconciliation.Start;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which slots a leader's shard owns, and where the others are. All of it may run ahead of the log,
 * so whatever is said of it goes through the {@link Outbox}.
 *
 * <p>The table says which slots the shard <em>holds</em>. It serves them only up to the first split
 * that the map shows among them. The two differ if the table has gone back to before that split,
 * and for a deposed leader that hears of its successor's split.
 */
final class Estate {
  private final Outbox outbox;
  private ShardMap map;

  /** Null while the shard owns nothing. */
  private Stored.Deed deed;

  /** The slots that it serves; null while it owns nothing. */
  private Span served;

  /** Until the table says otherwise, the shard owns {@code foundedWith}. */
  Estate(Optional<Span> foundedWith, ShardMap map, Outbox outbox) {
    this.map = map;
    this.outbox = outbox;
    deed = foundedWith.map(Stored.Deed::to).orElse(null);
    fence();
  }

  void recover(Stored.Deed stored) {
    deed = stored;
    stored.gifts().forEach(this::learn);
    fence();
  }

  boolean ownsAny() {
    return deed != null;
  }

  Span slots() {
    return served;
  }

  Span heldSlots() {
    return deed.slots();
  }

  /** Whether it holds rows of slots that it may not serve. */
  boolean isFenced() {
    return !served.equals(deed.slots());
  }

  /** Where the ranges begin that it knows to have been split off from it. */
  List<Start> splitPoints() {
    var points = new ArrayList<Start>();
    deed.gifts().forEach(gift -> points.add(Start.of(gift)));
    rangeStarts().stream().filter(it -> deed.slots().canSplitAt(it.slot())).forEach(points::add);
    return points;
  }

  /** The slots that it began with: those that it holds, and those that it has given away. */
  Optional<Span> firstSlots() {
    if (deed == null) {
      return Optional.empty();
    }
    int last =
        deed.gifts().stream().mapToInt(ShardMap.Range::last).reduce(deed.slots().last(), Math::max);
    return Optional.of(new Span(deed.slots().first(), last));
  }

  boolean owns(int slot) {
    return served.contains(slot);
  }

  List<Start> rangeStarts() {
    return map.ranges().stream().map(Start::of).toList();
  }

  ShardMap map() {
    return map;
  }

  void learn(ShardMap.Range news) {
    map = map.with(news);
    fence();
  }

  void learn(ShardMap news) {
    map = map.with(news);
    fence();
  }

  /** Tells a coordinator or a fellow to whom a slot was handed, if it was ever here. */
  void reroute(int slot, Ref<?> asker) {
    if (deed.slots().contains(slot) && !owns(slot)) {
      ShardMap.Range route = map.rangeOf(slot);
      if (asker.face().equals(Fellow.SHARD)) {
        outbox.sendOnceConfirmed(asker.as(Fellow.SHARD), new Fellow.Rerouted(route));
      } else {
        outbox.sendOnceConfirmed(asker.as(Shard.CLIENT), new Shard.Rerouted(route));
      }
    }
    for (ShardMap.Range gift : deed.gifts()) {
      if (gift.slots().contains(slot)) {
        var route = new ShardMap.Range(gift.slots(), map.ownerOf(gift.first()), gift.epoch());
        if (asker.face().equals(Fellow.SHARD)) {
          outbox.sendOnceDurable(asker.as(Fellow.SHARD), new Fellow.Rerouted(route));
        } else {
          outbox.sendOnceDurable(asker.as(Shard.CLIENT), new Shard.Rerouted(route));
        }
      }
    }
  }

  /** What the split of this epoch handed over, if it did. */
  Optional<ShardMap.Range> giftIn(long epoch) {
    return deed.gifts().stream().filter(gift -> gift.epoch() == epoch).findFirst();
  }

  /** What was handed over from this slot upwards, if there was a split there. */
  Optional<ShardMap.Range> giftFrom(int slot) {
    return deed.gifts().stream().filter(gift -> gift.first() == slot).findFirst();
  }

  Optional<ShardMap.Range> giftTo(int child) {
    return deed.gifts().stream().filter(gift -> gift.owner().shard() == child).findFirst();
  }

  boolean isClosed(long epoch) {
    return epoch <= deed.splitsClosed();
  }

  /** From now on, no split up to this epoch happens. */
  void close(long epoch) {
    if (!isClosed(epoch)) {
      change(deed.slots(), deed.gifts(), epoch, deed.copies());
    }
  }

  /** Whether a copy may have been begun for this split. It errs only after the one just before. */
  boolean mayHaveCopiedIn(long epoch) {
    return deed.copies() > 0 && deed.splitsClosed() == epoch - 1;
  }

  /** The label of the first parcel of a new copy. Earlier splits are off. */
  Handover.Label beginCopy(long epoch, long author) {
    change(deed.slots(), deed.gifts(), Math.max(deed.splitsClosed(), epoch - 1), deed.copies() + 1);
    return new Handover.Label(epoch, deed.copies(), 0, author);
  }

  /** Makes the next copy's number higher than this one, which the table may have lost. */
  void skipCopies(long used) {
    change(deed.slots(), deed.gifts(), deed.splitsClosed(), Math.max(deed.copies(), used));
  }

  /** Gives up the upper slots, for good, or names another child for slots that are given up. */
  void give(ShardMap.Range gift) {
    Require.that(
        !isClosed(gift.epoch()) || !owns(gift.first()), "a split that is off never happens");
    var gifts = new ArrayList<>(deed.gifts());
    gifts.removeIf(earlier -> earlier.first() == gift.first());
    gifts.add(gift);
    Span held = deed.slots();
    Span kept = held.contains(gift.first()) ? held.below(gift.first()) : held;
    change(kept, gifts, Math.max(deed.splitsClosed(), gift.epoch()), deed.copies());
    learn(gift);
  }

  private void fence() {
    if (deed != null) {
      Span held = deed.slots();
      served = new Span(held.first(), Math.min(held.last(), map.rangeOf(held.first()).last()));
    }
  }

  private void change(Span slots, List<ShardMap.Range> gifts, long splitsClosed, long copies) {
    deed = new Stored.Deed(slots, gifts, splitsClosed, copies);
    outbox.put(RowKeys.DEED, deed);
  }
}
