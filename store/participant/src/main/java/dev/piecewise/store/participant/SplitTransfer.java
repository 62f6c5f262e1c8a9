package dev.piecewise.store.participant;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What a splitting shard and its child say to each other. Nobody else may rely on it.
 *
 * <p>The parent's leader sends its child a <em>copy</em>: numbered chunks of changes, one at a
 * time, which make the child's table what the parent's would be without the slots that it keeps.
 * See {@link SplitSender} for the one side and {@link SplitReceiver} for the other.
 */
public final class SplitTransfer {
  public static final Interface<Message> PEER = Interface.of("hand-over", Message.class);

  private SplitTransfer() {}

  static Ref<Message> at(int node, int shard) {
    return PEER.at(node, Integer.toString(shard));
  }

  /** From a parent to its child, or back. */
  public sealed interface Message {}

  /**
   * Names a chunk. Later chunks have greater names.
   *
   * @param epoch that of the split
   * @param copy logged by the parent before it is used, so a deposed leader's is never the greatest
   * @param chunk from 0. The first of a copy is empty, and has the child drop any earlier copy,
   *     unless it comes in a {@link Resume}
   * @param author tells apart two leaders that used one number, which only happens if the parent's
   *     table has gone back in time. It has no part in the order
   */
  public record ChunkId(long epoch, long copy, long chunk, long author)
      implements Comparable<ChunkId> {
    static final ChunkId NONE = new ChunkId(0, 0, 0, 0);

    ChunkId next() {
      return new ChunkId(epoch, copy, chunk + 1, author);
    }

    @Override
    public int compareTo(ChunkId other) {
      return Comparator.comparingLong(ChunkId::epoch)
          .thenComparingLong(ChunkId::copy)
          .thenComparingLong(ChunkId::chunk)
          .compare(this, other);
    }
  }

  /**
   * Changes for the child's table; answered by {@link ChunkAck}.
   *
   * @param last whether the parent has given the slots up. Then the changes make the child own them
   * @param dependencies none but for the last: the position at which the parent gave the slots up,
   *     and then all that its log depends on
   */
  public record SplitChunk(
      ChunkId label,
      List<Disk.Change> changes,
      boolean last,
      Ref<Message> parent,
      List<LogDependency> dependencies)
      implements Message {
    public SplitChunk {
      changes = List.copyOf(changes);
      dependencies = List.copyOf(dependencies);
    }
  }

  /**
   * The first chunk of a copy that goes on from a {@link SplitCheckpoint}, and has the child drop
   * only what its changes delete. A child whose last chunk is none of those named answers {@link
   * Mismatch}.
   */
  public record Resume(SplitChunk first, List<ChunkId> after) implements Message {
    public Resume {
      after = List.copyOf(after);
    }
  }

  /**
   * Asks whether the child can take, or has taken, the chunk that its parent is waiting on. It is
   * sent only during a reconciliation, and answered only if not, by {@link Mismatch}.
   */
  public record CheckPosition(ChunkId label, Ref<Message> parent) implements Message {}

  /**
   * The child will never acknowledge this chunk. Unless the parent's leader has been deposed or has
   * gone on to a later chunk, one of the two tables has gone back in time, or a {@link Resume} does
   * not fit.
   *
   * @param taken the last chunk that the child has logged
   * @param owned the slots that the child has already, with those that it has handed on. They may
   *     be others, if its table is that of an earlier shard whose id the topology has lost
   */
  public record Mismatch(ChunkId label, ChunkId taken, Optional<SlotRange> owned)
      implements Message {}

  /** The child's log has the chunk by this position. Its leader is on this node. */
  public record ChunkAck(ChunkId label, int node, LogDependency position) implements Message {}
}
