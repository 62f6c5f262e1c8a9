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
