package dev.piecewise.store.participant;

/**
 * Notices that a leader cannot commit, as when the disk of its only live follower hangs. Such a
 * leader keeps its place. But it must not attract new attempts, since each would hold keys and
 * memory on its other shards for as long as this lasts.
 *
 * <p>The wait is timed from the first probe, so a shard whose clients are answered does nothing.
 */
final class CommitStallDetector {
  private final WritePipeline writePipeline;
  private final int mostPatrols;
  private boolean timed;
  private int patrols;

  CommitStallDetector(WritePipeline writePipeline, ParticipantSettings.Patience patience) {
    this.writePipeline = writePipeline;
    mostPatrols = 2 * patience.beforeRefusing();
  }

  /** Someone misses an answer. Returns whether nothing has been committed for too long. */
  boolean probed() {
    timed = writePipeline.awaitsWrite();
    return patrols == mostPatrols;
  }

  boolean isBeingTimed() {
    return timed && patrols < mostPatrols;
  }

  void patrol() {
    if (isBeingTimed()) {
      patrols++;
    }
  }

  /** A write has been committed. */
  void end() {
    timed = false;
    patrols = 0;
  }
}
