package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * How the shards are brought to agree again, after an operator has accepted that some of their
 * tables went back in time. Orders go to every replica, and only the leader heeds them.
 *
 * <p>Most promises of {@link Shard} do not survive such a loss. These do: a shard never serves
 * slots that its node's topology gives to another, every slot gets exactly one owner again, no key
 * stays locked, and votes are garbage collected again. If no table went back, the only order that
 * is ever due is {@link Inspect}, and it changes nothing.
 */
public final class Reconciliation {
  public static final Interface<Order> SHARD = Interface.of("reconciled shard", Order.class);
  public static final Interface<Input> RECONCILER = Interface.of("reconciler", Input.class);

  private Reconciliation() {}

  /** The address of a shard's replica on a node. */
  public static Ref<Order> at(int node, int shard) {
    return SHARD.at(node, Integer.toString(shard));
  }

  /** From the reconciler to a shard. */
  public sealed interface Order {}

  /**
   * Answered by {@link State}. A shard that is being split also compares its position in the copy
   * with its child's, and starts the copy again if one of them has gone back.
   *
   * @param forgottenBelow some shard has forgotten the attempts stamped below this, so every shard
   *     has promised to refuse them. One that has lost that promise makes it again
   */
  public record Inspect(long round, long forgottenBelow, Ref<Input> reconciler) implements Order {}

  /**
   * Has a shard repeat a split that it has lost. If the owner has its slots, the shard only deletes
   * its own stale rows; otherwise they are the best that remain, and it copies them over first.
   *
   * @param range the topology's range for the last slot that the shard holds
   */
  public record HandOver(ShardMap.Range range) implements Order {}

  /** Has a shard that owns nothing take these slots, with whatever rows it has of them. */
  public record Adopt(SlotRange slots) implements Order {}

  /** The shard has lost writes and gone on by itself, so no earlier watch may hold. */
  public record NoteLoss(long name) implements Order {}

  /** Looks for an id in this slot whose outcome the attempt wrote. Answered by {@link Evidence}. */
  public record FindOutcome(AttemptId attempt, int slot, Ref<Input> reconciler) implements Order {}

  /** Decides an {@link Orphan}. */
  public record ForceDecision(AttemptId attempt, boolean commit) implements Order {}

  /**
   * Turns the shard's yes on an attempt that it has aborted into a no. A shard that is about to be
   * forced has a yes that never committed, and would commit on hearing this one. It is not
   * answered: the table shows when it is done.
   */
  public record RetractVote(AttemptId attempt) implements Order {}

  /**
   * Marks the id of an {@link Orphan} as uncertain, before its outcome is guessed. Answered by
   * {@link GuessMarked}, once the mark is committed.
   */
  public record MarkGuess(Bytes id, Ref<Input> reconciler) implements Order {}

  /**
   * Gives these ids the outcome {@link RecordedOutcome#UNCERTAIN}, in place of any other and for
   * good. Each replica keeps the order on its own disk, and if it comes to lead, serves none of the
   * ids before it has obeyed. It is not answered: the table shows when it is done.
   */
  public record MarkUncertain(List<Bytes> ids) implements Order {
    public MarkUncertain {
      ids = List.copyOf(ids);
    }
  }

  /**
   * Adds to the shard's fence, once for each name. It goes to every shard, and each replica keeps
   * it as it does {@link MarkUncertain}. It is not answered: the table shows when it is done.
   */
  public record RaiseFence(long name, IdFence fence) implements Order {}

  /** Has the fence {@linkplain IdFence#reopened reopened}. The table shows when it is done. */
  public record Reopen() implements Order {}

  /** To the reconciler. */
  public sealed interface Input {}

  /** From the operator: take the next step. The topology may be stale, but never early. */
  public record Poll(ShardMap topology) implements Input {}

  /**
   * A shard's state, from a leader that still led after it was asked.
   *
   * @param held the slots that its own table says it owns
   * @param splitPoints where the ranges begin that it knows to have been split off from it
   * @param rangeStarts where all the ranges in its map of the cluster begin
   * @param inheritedIn the epoch of the split whose copy it last took, or 0
   * @param transferring whether it has given up slots that its child has not yet acknowledged
   * @param unresolved how many of its undecided attempts may turn out to be orphans, or already are
   * @param orphans the oldest few
   */
  public record State(
      long round,
      int shard,
      Optional<SlotRange> held,
      List<Start> splitPoints,
      List<Start> rangeStarts,
      long inheritedIn,
      boolean transferring,
      long forgottenBelow,
      int unresolved,
      List<Orphan> orphans)
      implements Input {
    public State {
      splitPoints = List.copyOf(splitPoints);
      rangeStarts = List.copyOf(rangeStarts);
      orphans = List.copyOf(orphans);
    }
  }

  /** The first slot of a range, with the shard that was given it and the epoch of that split. */
  public record Start(int slot, int shard, long epoch) {
    public static Start of(ShardMap.Range range) {
      return new Start(range.first(), range.owner().shard(), range.epoch());
    }
  }

  /**
   * An undecided attempt whose vote another shard has forgotten, so that it cannot be resolved.
   *
   * @param slots those of all its parts
   * @param id the client's id, if this shard's part claims it or was sent with it
   * @param keys those of this shard's part
   * @param declined whether a part is known to have been declined, so that it cannot have committed
   */
  public record Orphan(
      AttemptId attempt,
      List<Integer> slots,
      Optional<Bytes> id,
      List<Bytes> keys,
      boolean declined) {
    public Orphan {
      slots = List.copyOf(slots);
      keys = List.copyOf(keys);
    }
  }

  /**
   * The attempt's id, if the shard has its outcome, or still holds the attempt and knows the id.
   *
   * @param committed whether it has the outcome, which proves that the attempt committed
   */
  public record Evidence(AttemptId attempt, int slot, Optional<Bytes> id, boolean committed)
      implements Input {}

  /** The id's outcome is on record as uncertain. */
  public record GuessMarked(Bytes id) implements Input {}
}
