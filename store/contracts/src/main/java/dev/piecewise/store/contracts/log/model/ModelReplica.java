package dev.piecewise.store.contracts.log.model;

import dev.piecewise.store.contracts.log.Log;
import java.util.ArrayList;
import java.util.List;

/** What {@link LogModel} knows of one replica. A crash replaces it with a fresh one. */
final class ModelReplica {
  final int node;
  boolean gone;

  // The stages of retirement: the owner has asked, the client has been told, and it has closed.
  boolean retiring;
  boolean closing;
  boolean erasing;

  /** Whether the client has opened the stream since it started or was told to fetch. */
  boolean open;

  long applied;

  /** The position that the client was told to fetch, until it gets there; else 0. */
  long owed;

  int hint = Log.NOBODY;
  long leaderships;
  boolean leading;

  /** Once a later leadership has begun: the last position that this one filled. Else 0. */
  long leadershipEnd;

  /** Requests that came while the leadership was the newest, and are not answered yet. */
  final List<Long> confirmable = new ArrayList<>();

  /** The change that this leadership was last asked for, or null. */
  Log.ChangeMembers wanted;

  ModelReplica(int node) {
    this.node = node;
  }

  boolean isIn(long leadership) {
    return leading && leadership == leaderships;
  }

  void advanceTo(long position) {
    applied = position;
    if (applied >= owed) {
      owed = 0;
    }
  }

  void follow(int leader) {
    hint = leader;
    leading = false;
    leadershipEnd = 0;
    confirmable.clear();
    wanted = null;
  }
}
