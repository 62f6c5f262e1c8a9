package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.Log;

/**
 * How long a replica, as the leader, waits before it hands the lead back to the preferred member.
 * One with a slow disk keeps up, but loses the election that it is handed. So each attempt doubles
 * the wait, until that member has been seen to lead.
 */
final class HandBackDelay {
  private final ReplicationSettings.Timing timing;
  private int doublings;

  /** Who was last handed the lead, while there are any doublings. */
  private int successor = Log.NOBODY;

  HandBackDelay(ReplicationSettings.Timing timing) {
    this.timing = timing;
  }

  /** 0 for never. */
  int beatsFor(int node) {
    return timing.handBackBeats() << (node == successor ? doublings : 0);
  }

  int longestBeats() {
    return timing.handBackBeats() << timing.handBackDoublings();
  }

  /** Whether it was handed the lead, and has not been seen to lead since. */
  boolean hasFailed(int node) {
    return node == successor;
  }

  void onHandedTo(int node) {
    doublings = Math.min(node == successor ? doublings + 1 : 1, timing.handBackDoublings());
    successor = doublings == 0 ? Log.NOBODY : node;
  }

  void onLedBy(int node) {
    if (node == successor) {
      doublings = 0;
      successor = Log.NOBODY;
    }
  }
}
