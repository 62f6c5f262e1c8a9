package dev.piecewise.store.server.generation.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.server.generation.NodeLease;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One process with the real {@link NodeLease}, its witness and a peer. Its questions may be late or
 * lost, and it may be paused between any two steps. A rival puts itself on record, waits for four
 * seconds, and then counts. Time is the model's own, in whole seconds.
 */
final class AnyRenewals implements Machine<Object>, Spontaneous {
  private static final long SECOND = 1_000;
  private static final long RIVAL_WAITS = 4 * SECOND;
  private static final long LAST_RIVAL = 2 * SECOND;
  private static final long NONE = -1;
  private static final long OWN_SERIAL = 2;

  enum Rival {
    /** The peer survives it. */
    RECOVERY,
    /** The process is paused while its clone waits, and the peer never hears of that. */
    UNSEEN_CLONE,
    /** The process may run on, and the peer sees the clone's start within a second. */
    SEEN_CLONE,
    /**
     * The same, but the process has restarted, and has the later serial. It may read the witness
     * before or after the clone goes on record, or never.
     */
    EARLIER_CLONE
  }

  private static final class Clock implements LongSupplier {
    private long millis;

    @Override
    public long getAsLong() {
      return millis;
    }
  }

  /** An answer on its way. */
  private record Answer(long askedMillis, boolean showsRival) {}

  private final Rival rival;
  private final Clock clock = new Clock();
  private final NodeLease lease = new NodeLease(clock);
  private long rivalMillis = NONE;
  private Answer ofWitness;
  private Answer ofPeer;
  private boolean isSuperseded;

  AnyRenewals(Rival rival) {
    this.rival = rival;
    lease.onOwnMark(new DiskMark(0, OWN_SERIAL, 1, 0));
    if (rival != Rival.EARLIER_CLONE) {
      lease.onWitnessRead(lease.fence().tick());
    }
  }

  private long cloneSerial() {
    return rival == Rival.EARLIER_CLONE ? OWN_SERIAL - 1 : OWN_SERIAL + 1;
  }

  @Override
  public void receive(Object message, Context context) {}

  @Override
  public void offer(Actions actions) {
    if (clock.millis < (rivalMillis == NONE ? LAST_RIVAL : rivalMillis + RIVAL_WAITS)) {
      may(actions, "a second passes", () -> clock.millis += SECOND);
    }
    if (rivalMillis == NONE) {
      may(actions, "the rival goes on record", () -> rivalMillis = clock.millis);
    } else if (isSuperseded || (rival == Rival.UNSEEN_CLONE && !hasRivalWaited(RIVAL_WAITS))) {
      return;
    }
    may(actions, "it asks the witness", this::askWitness);
    may(actions, "it asks the peer", this::askPeer);
    if (ofWitness != null) {
      may(actions, "the witness answers", this::hearWitness);
    }
    if (ofPeer != null) {
      may(actions, "the peer answers", this::hearPeer);
    }
  }

  private void may(Actions actions, String name, Runnable action) {
    actions.may(
        name,
        step -> {
          action.run();
          if (hasRivalWaited(RIVAL_WAITS)) {
            step.mark("the rival counts");
            Require.that(
                isSuperseded || !lease.isHeld(), "no process holds a lease once its rival counts");
            Require.that(
                rival != Rival.UNSEEN_CLONE || !lease.fence().mayReplicate(0),
                "replaced processes that wake do not replicate");
          }
        });
  }

  private void askWitness() {
    ofWitness = new Answer(lease.fence().tick(), hasRivalWaited(0));
  }

  private void hearWitness() {
    if (ofWitness.showsRival() && rival == Rival.RECOVERY) {
      isSuperseded = true;
    } else if (ofWitness.showsRival()) {
      lease.fence().onStartOnRecord(0, cloneSerial());
      lease.missedStarts().onStartOnRecord(cloneSerial());
      lease.fence().onPeerStarted();
    }
    lease.onWitnessRead(ofWitness.askedMillis());
    ofWitness = null;
  }

  private void askPeer() {
    long askedMillis = lease.fence().tick();
    lease.onPeersAsked(List.of(1), NodeLease.Quorum.ALL, askedMillis);
    if (rival != Rival.RECOVERY || !hasRivalWaited(0)) {
      ofPeer =
          new Answer(
              askedMillis,
              (rival == Rival.SEEN_CLONE || rival == Rival.EARLIER_CLONE)
                  && hasRivalWaited(SECOND));
    }
  }

  private void hearPeer() {
    lease.onStartReported(ofPeer.showsRival() ? cloneSerial() : 0);
    lease.onPeerAnswered(1, ofPeer.askedMillis());
    ofPeer = null;
  }

  private boolean hasRivalWaited(long millis) {
    return rivalMillis != NONE && clock.millis >= rivalMillis + millis;
  }
}
