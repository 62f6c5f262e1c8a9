package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.log.Log;

/**
 * The copies that one follower takes from its leader's client, until it has caught up. A copy is in
 * vain if more is written meanwhile than the log can keep. The leader then knows how long one
 * takes, and so how much it may write during the next.
 */
final class SnapshotCatchUp {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** The next copy may take so many times as long as the one that was in vain. */
  private static final int SLACK = 2;

  private final StoredLog log;
  private final int graceBeats;

  /** The present copy needs the commands after this position. */
  private long position;

  /** Where its furthest piece began, and how far the follower's log has come. */
  private Bytes reached;

  private long matched;

  /** The beats of the present copy, apart from those in which it counted as stuck. */
  private long beats;

  private int idleBeats;
  private long bytesPerBeat = UNLIMITED;

  SnapshotCatchUp(Log.SnapshotChunkSent first, StoredLog log, int graceBeats) {
    this.log = log;
    this.graceBeats = graceBeats;
    position = first.position();
    reached = first.from();
  }

  /** Only a further piece is progress, since a copier that gets nothing asks again and again. */
  void onCopied(Log.SnapshotChunkSent piece) {
    if (piece.from().compareTo(reached) > 0) {
      reached = piece.from();
      idleBeats = 0;
    } else if (piece.from().equals(Bytes.EMPTY) && !reached.equals(Bytes.EMPTY)) {
      if (log.base().position() > position) {
        long keptBytes = log.sizes().between(log.base().index(), log.commitIndex());
        bytesPerBeat = Math.max(1, keptBytes / SLACK / Math.max(1, beats));
      }
      position = piece.position();
      reached = Bytes.EMPTY;
      beats = 0;
    }
  }

  void beat(long nowMatched) {
    if (nowMatched > matched) {
      matched = nowMatched;
      idleBeats = 0;
    }
    if (!isStuck()) {
      idleBeats++;
      beats++;
    }
  }

  /** How much the log may grow from one beat to the next. */
  long bytesPerBeat() {
    return isStuck() ? UNLIMITED : bytesPerBeat;
  }

  private boolean isStuck() {
    return idleBeats > graceBeats;
  }
}
