package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.time.Duration;
import java.util.List;

/** Sends one parcel at a time to a child, again and again until its receipt comes. */
final class Courier {
  private final Outbox outbox;
  private final Duration patience;
  private ShardMap.Owner child;

  /** Where the last receipt came from, unless a parcel has been overdue since. */
  private int leader = Shard.NO_LEADER;

  private Handover.Label label;

  /** Null once its receipt has come. */
  private Handover.Message parcel;

  Courier(ShardMap.Owner child, Handover.Label first, Outbox outbox, Duration patience) {
    this.child = child;
    this.label = first;
    this.outbox = outbox;
    this.patience = patience;
  }

  ShardMap.Owner child() {
    return child;
  }

  /** The label of the parcel that is on its way, or else of the next. */
  Handover.Label label() {
    return label;
  }

  boolean isIdle() {
    return parcel == null;
  }

  /** Whether the child has let a parcel go overdue, and has not answered since. */
  boolean hasLostTouch() {
    return leader == Shard.NO_LEADER;
  }

  void learn(ShardMap.Owner news) {
    if (news.shard() == child.shard() && news.epoch() > child.epoch()) {
      child = news;
    }
  }

  void send(List<Disk.Change> changes, boolean last, Context context) {
    parcel = new Handover.Parcel(label, changes, last, context.self(Handover.PEER));
    post(context);
  }

  void resume(List<Disk.Change> drops, List<Handover.Label> after, Context context) {
    var first = new Handover.Parcel(label, drops, false, context.self(Handover.PEER));
    parcel = new Handover.Resume(first, after);
    post(context);
  }

  void resend(Context context) {
    leader = Shard.NO_LEADER;
    // A table that is stalled would only pile the copies up.
    if (outbox.isHolding(parcel)) {
      context.setTimer(Reminder.RESEND_PARCEL, patience);
    } else {
      post(context);
    }
  }

  void checkPosition(Context context) {
    if (!isIdle()) {
      var check = new Handover.CheckPosition(label, context.self(Handover.PEER));
      child
          .nodes()
          .forEach(node -> outbox.sendOnceDurable(Handover.at(node, child.shard()), check));
    }
  }

  /** Stops waiting for the receipt of the parcel that is on its way. */
  void abandon(Context context) {
    parcel = null;
    context.cancel(Reminder.RESEND_PARCEL);
  }

  /** Returns whether this is the receipt that was awaited. */
  boolean take(Handover.Receipt receipt, Context context) {
    if (isIdle() || !receipt.label().equals(label)) {
      return false;
    }
    parcel = null;
    label = label.next();
    leader = receipt.node();
    context.cancel(Reminder.RESEND_PARCEL);
    return true;
  }

  private void post(Context context) {
    for (int node : hasLostTouch() ? child.nodes() : List.of(leader)) {
      outbox.sendOnceDurable(Handover.at(node, child.shard()), parcel);
    }
    context.setTimer(Reminder.RESEND_PARCEL, patience);
  }
}
