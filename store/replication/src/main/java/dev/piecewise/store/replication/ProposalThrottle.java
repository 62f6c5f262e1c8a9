package dev.piecewise.store.replication;

import dev.piecewise.store.replication.RaftEntry.Command;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps a leader's proposals to the pace that a {@link SnapshotCatchUp} allows. Those that wait are
 * in no log, and end with the leadership like any that are still on their way. The client bounds
 * them.
 */
final class ProposalThrottle {
  private final Deque<Command> waiting = new ArrayDeque<>();
  private long bytesPerBeat = SnapshotCatchUp.UNLIMITED;

  /** A command may go beyond the limit, and the next beats make up for that. */
  private long spentBytes;

  /** Whether a command may be appended without passing through here. */
  boolean isOpen() {
    return bytesPerBeat == SnapshotCatchUp.UNLIMITED;
  }

  void add(Command command) {
    waiting.add(command);
  }

  /** The oldest command, or null if there is none that may be appended now. */
  Command next() {
    if (waiting.isEmpty() || spentBytes >= bytesPerBeat) {
      return null;
    }
    if (bytesPerBeat != SnapshotCatchUp.UNLIMITED) {
      spentBytes += waiting.getFirst().sizeBytes();
    }
    return waiting.removeFirst();
  }

  boolean isHolding() {
    return !waiting.isEmpty();
  }

  void beat(long allowedBytes) {
    bytesPerBeat = allowedBytes;
    spentBytes = Math.max(0, spentBytes - allowedBytes);
  }
}
