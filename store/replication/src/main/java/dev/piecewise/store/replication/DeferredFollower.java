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
final class DeferredFollower {
  private final ReplicationSettings settings;
  private final ProgressTracker progressTracker;

  /** Who has the part, or is to have it when entries next gather. */
  private int node = NOBODY;

  /** Whether the timer runs. */
  private boolean gathering;

  DeferredFollower(ReplicationSettings settings, ProgressTracker progressTracker) {
    this.settings = settings;
    this.progressTracker = progressTracker;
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
      context.setTimer(ReplicaTimer.Plain.GATHERED, settings.timing().gathering());
    }
  }

  /** Returns whether entries were gathering. */
  boolean stopGathering(Context context) {
    if (!gathering) {
      return false;
    }
    gathering = false;
    context.cancel(ReplicaTimer.Plain.GATHERED);
    return true;
  }

  /** One that is far behind is catching up, and is sent all that it will take. */
  boolean isWaiting(FollowerProgress followerProgress) {
    return gathering
        && followerProgress.node() == node
        && followerProgress.unsent() <= settings.batching().gathered();
  }

  /** How many of the last entries it is waiting for. */
  long heldBack() {
    return gathering && node != NOBODY && isWaiting(progressTracker.at(node))
        ? progressTracker.at(node).unsent()
        : 0;
  }

  /** An answer has completed a quorum. Returns whether its sender has lost the part by that. */
  boolean onDecisive(FollowerProgress followerProgress, Context context) {
    if (followerProgress.node() != node) {
      return false;
    }
    context.mark("understudy answered first");
    recast(node);
    return true;
  }

  private void recast(int excused) {
    node = NOBODY;
    for (FollowerProgress followerProgress : progressTracker.all()) {
      if (followerProgress.node() != excused && canSpare(followerProgress.node())) {
        node = followerProgress.node();
      }
    }
  }

  private boolean canSpare(int spared) {
    return progressTracker.at(spared) != null && progressTracker.hasReachableQuorumWithout(spared);
  }
}
