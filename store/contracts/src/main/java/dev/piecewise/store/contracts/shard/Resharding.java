package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * What placement may ask of a shard. An order goes to every replica, again and again until it is
 * answered. Only the leader heeds it, and it answers each repeat once the work is done.
 *
 * <p>A shard owns one span of slots. Its own table says which: a shard of the founding map starts
 * with its span there, and any other starts with none. A map gives a shard no slots, but it stops
 * one from serving slots that were split off, which its table may claim after a forced recovery
 * (see {@link Reconciliation}). A shard's id is never used again.
 *
 * <p>Orders are numbered by epochs that rise across all shards, and one epoch names one change. A
 * shard logs an order's epoch before it acts, so a late copy of an older order does nothing. Moves
 * and splits do not wait for each other.
 */
public final class Resharding {
  public static final Interface<Order> SHARD = Interface.of("placed shard", Order.class);
  public static final Interface<Report> DIRECTOR = Interface.of("shard director", Report.class);

  /** A child with this id or a higher one never stands in for the child of a lost split. */
  public static final int FIRST_UNRELATED_CHILD = 1_000_000_000;

  private Resharding() {}

  /** The address of a shard's replica on a node. */
  public static Ref<Order> at(int node, int shard) {
    return SHARD.at(node, Integer.toString(shard));
  }

  /** From placement to a shard. */
  public sealed interface Order {}

  /**
   * Asks that these nodes hold the replicas, and that the first of them lead. Each must run a
   * replica already. It replaces an unfinished move of a lower epoch. To change only the leader,
   * name the same nodes in another order. Answered by {@link Moved}.
   */
  public record Move(long epoch, List<Integer> members, Ref<Report> director) implements Order {
    public Move {
      members = List.copyOf(members);
    }
  }

  /**
   * Asks the shard to hand its slots from {@code at} upwards to a child, which is running and has
   * never been named in another split. It replaces an unfinished split of a lower epoch, if that
   * can still be called off. Answered by {@link SplitDone} or {@link SplitCancelled}.
   *
   * <p>It never names the slot of an earlier split that was done, unless the topology has lost that
   * split. Then the shard hands whatever it still has of those slots to this child instead, unless
   * that is an {@linkplain #FIRST_UNRELATED_CHILD unrelated} one.
   *
   * @param reach the child will be taken to own the slots at least up to this one. A shard that has
   *     given some of those away, in a split that the topology has lost, calls this one off
   */
  public record Split(long epoch, int at, int reach, ShardMap.Owner child, Ref<Report> director)
      implements Order {
    /** For a director that takes whatever slots the shard has. */
    public Split(long epoch, int at, ShardMap.Owner child, Ref<Report> director) {
      this(epoch, at, at, child, director);
    }
  }

  /**
   * Calls off the split of this epoch, unless it is too late. Answered as the split is.
   *
   * @param child a topology that has gone back may not know under which epoch this got the slots
   */
  public record CancelSplit(long epoch, int child, Ref<Report> director) implements Order {}

  /** Answered by {@link SizeReport}, even by a child that owns nothing yet. */
  public record QuerySize(Ref<Report> director) implements Order {}

  /** Tells any replica of a map, so that it can find its peers. It is not answered. */
  public record ShardMapUpdate(ShardMap map) implements Order {}

  /** From a shard's leader to placement. */
  public sealed interface Report {}

  /** The shard needs no node but the members of this move, until it is sent a later one. */
  public record Moved(int shard, long epoch) implements Report {}

  /** The child owns the slots, with all that belongs to them. Its range has this epoch. */
  public record SplitDone(int shard, long epoch) implements Report {}

  /**
   * The split of this epoch has not happened and never will, so its child may be erased. It was
   * called off or replaced, or its slot would have left the shard nothing to give or to keep.
   */
  public record SplitCancelled(int shard, long epoch) implements Report {}

  /**
   * How things stood a moment ago, perhaps with a leader that was already deposed.
   *
   * @param keysCopied how far a split that is under way has come; otherwise 0
   */
  public record SizeReport(
      int shard, int leader, Optional<SlotRange> slots, long keys, long keysCopied)
      implements Report {}
}
