package dev.piecewise.store.participant;

import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which slots a leader's shard owns, and where the others are. All of it may run ahead of the log,
 * so whatever is said of it goes through the {@link Outbox}.
 */
final class Estate {
  private final Outbox outbox;
  private ShardMap map;

  /** Null while the shard owns nothing. */
  private Stored.Deed deed;

  /** Until the table says otherwise, the shard owns {@code foundedWith}. */
  Estate(Optional<Span> foundedWith, ShardMap map, Outbox outbox) {
    this.map = map;
    this.outbox = outbox;
    deed = foundedWith.map(Stored.Deed::to).orElse(null);
  }

  void recover(Stored.Deed stored) {
    deed = stored;
    stored.gifts().forEach(this::learn);
  }

  boolean ownsAny() {
    return deed != null;
  }

  Span slots() {
    return deed.slots();
  }

  boolean owns(int slot) {
    return deed.slots().contains(slot);
  }

  ShardMap map() {
    return map;
  }

  void learn(ShardMap.Range news) {
    map = map.with(news);
  }

  void learn(ShardMap news) {
    map = map.with(news);
  }

  /** Tells a coordinator or a fellow to whom a slot was handed, if it was ever here. */
  void reroute(int slot, Ref<?> asker) {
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

  boolean isClosed(long epoch) {
    return epoch <= deed.splitsClosed();
  }

  /** From now on, no split up to this epoch happens. */
  void close(long epoch) {
    if (!isClosed(epoch)) {
      change(deed.slots(), deed.gifts(), epoch, deed.copies());
    }
  }

  /** The label of the first parcel of a new copy. Earlier splits are off. */
  Handover.Label beginCopy(long epoch) {
    change(deed.slots(), deed.gifts(), epoch - 1, deed.copies() + 1);
    return new Handover.Label(epoch, deed.copies(), 0);
  }

  /** Gives up the upper slots, for good. */
  void give(ShardMap.Range gift) {
    Require.that(!isClosed(gift.epoch()), "a split that is off never happens");
    var gifts = new ArrayList<>(deed.gifts());
    gifts.add(gift);
    change(deed.slots().below(gift.first()), gifts, gift.epoch(), deed.copies());
    learn(gift);
  }

  private void change(Span slots, List<ShardMap.Range> gifts, long splitsClosed, long copies) {
    deed = new Stored.Deed(slots, gifts, splitsClosed, copies);
    outbox.put(RowKeys.DEED, deed);
  }
}
