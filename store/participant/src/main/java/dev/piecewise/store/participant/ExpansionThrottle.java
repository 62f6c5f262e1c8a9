package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Paces the commits that write far more than their requests carry, as an APPEND to a large value or
 * a SETRANGE at a high offset does. Each such byte is copied several times on every replica, so a
 * node's leaders build only a little at a time, and more once that is committed.
 */
final class ExpansionThrottle {
  /** A decided commit needs only this much room, so that new work cannot keep it waiting. */
  private static final long DECIDED_ROOM_BYTES = 16 << 10;

  private record Expansion(long write, long bytes) {}

  private final WritePipeline writePipeline;
  private final Deque<Expansion> uncommitted = new ArrayDeque<>();
  private long heldBytes;

  ExpansionThrottle(WritePipeline writePipeline) {
    this.writePipeline = writePipeline;
  }

  /** Whether a part that can still be refused may go into the next write. If so, it is counted. */
  boolean admitNew(long bytes, Context context) {
    return admit(bytes, bytes, context);
  }

  /** The same for a part whose attempt is decided. */
  boolean admitDecided(long bytes, Context context) {
    return admit(bytes, Math.min(bytes, DECIDED_ROOM_BYTES), context);
  }

  void written(long write, Context context) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().write() <= write) {
      heldBytes -= uncommitted.removeFirst().bytes();
      context.nowHolds(Participant.EXPANSION_MEMORY, heldBytes);
    }
  }

  private boolean admit(long bytes, long roomBytes, Context context) {
    if (bytes == 0) {
      return true;
    }
    if (!context.tryToReserve(Participant.EXPANSION_MEMORY, roomBytes)) {
      return false;
    }
    uncommitted.add(new Expansion(writePipeline.nextWrite(), bytes));
    heldBytes += bytes;
    context.nowHolds(Participant.EXPANSION_MEMORY, heldBytes);
    return true;
  }
}
