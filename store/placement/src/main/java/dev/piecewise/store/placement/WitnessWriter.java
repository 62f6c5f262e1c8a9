package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.Optional;

/**
 * Copies the topology that the directory has logged to the witnesses, for one leader.
 *
 * <p>A record's position is logged before it is used, and the witnesses keep the highest. So once a
 * leader's record is the latest, no earlier leader can replace it. The position rises only on an
 * answer from the witnesses. So a directory whose log has gone back keeps finding its position
 * taken, and does not count past a later topology than its own.
 */
final class WitnessWriter {
  /** The first tick may come at once, so this is between one and two of them. */
  private static final int TICKS_TO_HANG = 2;

  /** A new generation has no record, and a witness may have missed one, so it is put again. */
  static final int TICKS_TO_REPEAT = 10;

  private final TopologyStore topologyStore;

  /** The record that awaits its answer, or null. */
  private TopologyRecord open;

  /** The last that the witnesses have taken, or null. */
  private TopologyRecord copied;

  private int ticksSincePut;
  private boolean hasHadAnAnswer;
  private Optional<String> problem = Optional.empty();

  WitnessWriter(TopologyStore topologyStore) {
    this.topologyStore = topologyStore;
  }

  /** Why the last record is not on the witnesses. */
  Optional<String> problem() {
    return problem;
  }

  /** Whether it knows if the witnesses have a later topology, or cannot find out. */
  boolean hasTriedOnce() {
    return hasHadAnAnswer;
  }

  void tick() {
    ticksSincePut = Math.min(ticksSincePut + 1, TICKS_TO_REPEAT);
    if (open != null && ticksSincePut >= TICKS_TO_HANG) {
      fail("the witnesses do not answer");
    }
  }

  /** Sends a record if the log has a new topology, and a position for it. */
  void copy(Context context) {
    if (open != null) {
      return;
    }
    TopologyRecord record = topologyStore.loggedRecord();
    if (copied != null && copied.topology().equals(record.topology())) {
      if (ticksSincePut == TICKS_TO_REPEAT) {
        put(copied, context);
      }
    } else if (topologyStore.isPositionLogged()) {
      put(record, context);
    }
  }

  private void put(TopologyRecord record, Context context) {
    open = record;
    ticksSincePut = 0;
    context.send(
        Identity.NODE.at(context.self().node()),
        new Identity.Put(record, context.self(Identity.WRITER)));
  }

  void hear(Identity.ToWriter reply, Context context) {
    switch (reply) {
      case Identity.Written(TopologyRecord record) when record.equals(open) -> {
        open = null;
        copied = record;
        hasHadAnAnswer = true;
        problem = Optional.empty();
        topologyStore.usePositionAfter(record.position());
        topologyStore.onWitnessed(record.topology());
      }
      case Identity.Superseded(TopologyRecord record, var latest) when record.equals(open) -> {
        open = null;
        copied = null;
        if (latest.topology().epoch() <= topologyStore.draft().epoch()) {
          context.mark("witness record superseded");
          topologyStore.usePositionAfter(latest.position());
        } else {
          fail("the witnesses have a later topology than the directory");
        }
      }
      case Identity.Written _, Identity.Superseded _ -> {}
    }
  }

  private void fail(String reason) {
    hasHadAnAnswer = true;
    problem = Optional.of(reason);
  }
}
