package dev.piecewise.store.replication;

import static dev.piecewise.store.contracts.log.Log.NOBODY;

import dev.piecewise.machine.Context;

/**
 * The follower that a quorum can do without for now. Its entries gather for a few milliseconds and
 * go in one message, and it is not asked to confirm reads, which nearly halves the log's messages.
 *
 * <p>To the protocol that is only a slow link. If the others stall, it is sent what they lack when
 * the time is up, and by answering first it gives its part to one of them.
 */
final class Understudy {
  private final ReplicationSettings settings;
  private final Peers peers;

  /** Who has the part, or is to have it when entries next gather. */
  private int node = NOBODY;

  /** Whether the timer runs. */
  private boolean gathering;

  Understudy(ReplicationSettings settings, Peers peers) {
    this.settings = settings;
    this.peers = peers;
  }

  /** Lets entries gather, if there is anyone to spare. */
  void gather(Context context) {
    if (gathering || settings.batching().gathered() == 0) {
      return;
    }
    if (!canSpare(node)) {
      recast(NOBODY);
    }
    if (node != NOBODY) {
      gathering = true;
      context.setTimer(Reminder.Plain.GATHERED, settings.timing().gathering());
    }
  }

  /** Returns whether entries were gathering. */
  boolean stopGathering(Context context) {
    if (!gathering) {
      return false;
    }
    gathering = false;
    context.cancel(Reminder.Plain.GATHERED);
    return true;
  }

  /** One that is far behind is catching up, and is sent all that it will take. */
  boolean isWaiting(Peer peer) {
    return gathering && peer.node() == node && peer.unsent() <= settings.batching().gathered();
  }

  /** How many of the last entries it is waiting for. */
  long heldBack() {
    return gathering && node != NOBODY && isWaiting(peers.at(node)) ? peers.at(node).unsent() : 0;
  }

  /** An answer has completed a quorum. Returns whether its sender has lost the part by that. */
  boolean onDecisive(Peer peer, Context context) {
    if (peer.node() != node) {
      return false;
    }
    context.mark("understudy answered first");
    recast(node);
    return true;
  }

  private void recast(int excused) {
    node = NOBODY;
    for (Peer peer : peers.all()) {
      if (peer.node() != excused && canSpare(peer.node())) {
        node = peer.node();
      }
    }
  }

  private boolean canSpare(int spared) {
    return peers.at(spared) != null && peers.hasReachableQuorumWithout(spared);
  }
}
