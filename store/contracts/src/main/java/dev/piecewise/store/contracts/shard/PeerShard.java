package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;

/**
 * What shards say to each other, to finish stalled attempts and to forget finished ones. Questions
 * go to every replica of the other shard, and only its leader answers. Any replica may ask.
 */
public final class PeerShard {
  public static final Interface<Message> SHARD = Interface.of("fellow shard", Message.class);

  /**
   * Its owner, the <em>dean</em>, finds out for all the shards what they may forget. A split never
   * takes this slot.
   */
  public static final int DEANS_SLOT = 0;

  /** A part of a narrow attempt has at most so many peers. */
  public static final int NARROW_PEERS = 8;

  private PeerShard() {}

  /**
   * Whether a shard that has resolved such an attempt may send the others a {@link Shard.Decide}.
   */
  public static boolean isWide(List<Integer> slots) {
    return slots.size() - 1 > NARROW_PEERS;
  }

  /** The address of a shard's replica on a node. */
  public static Ref<Message> at(int node, int shard) {
    return SHARD.at(node, Integer.toString(shard));
  }

  /** From one shard to another. */
  public sealed interface Message {}

  /**
   * Asks for the vote on a part, and has it refused if the shard has not heard of it.
   *
   * @param insists whether to refuse it even if it is there, waiting for its keys
   */
  public record QueryVote(AttemptId attempt, int slot, boolean insists, Ref<Message> asker)
      implements Message {}

  /**
   * A {@link QueryVote} that names the slots of all the attempt's parts. A shard that has deleted
   * some votes of that time needs those to tell whether it had one, and until then says nothing.
   */
  public record QueryVoteWithSlots(QueryVote resolve, List<Integer> slots) implements Message {
    public QueryVoteWithSlots {
      slots = List.copyOf(slots);
    }
  }

  /**
   * Answers a {@link QueryVote}.
   *
   * @param position see {@link Shard.Voted#position}
   */
  public record VoteReport(AttemptId attempt, int slot, VoteKind stance, LogDependency position)
      implements Message {}

  /**
   * Answers a {@link QueryVote} whose vote has been garbage collected. It decides nothing. Either
   * the question was late and the asker's log has the decision, or the asker's table has gone back
   * in time and only a {@link Reconciliation} can end the attempt.
   */
  public record Forgotten(AttemptId attempt, int slot) implements Message {}

  /** As much of a vote as it takes to decide. */
  public enum VoteKind {
    YES,
    DECLINED,
    NO;

    public static VoteKind of(Vote vote) {
      return switch (vote) {
        case Vote.Yes _ -> YES;
        case Vote.Declined _ -> DECLINED;
        case Vote.No _ -> NO;
      };
    }
  }

  /**
   * Asks a shard to refuse, from now on, the new attempts that are stamped below this.
   *
   * @param slot the last that the asker hopes to hear about; splits take a shard's last slots
   */
  public record Seal(long below, int slot, Ref<Message> asker) implements Message {}

  /**
   * Answers a {@link Seal}: these slots have no undecided attempt stamped below this, and never
   * will, whoever comes to own them. Once that is known of every slot, nobody can need the votes on
   * those attempts. A shard says it of its own slots, and the dean also of them all.
   */
  public record Settled(SlotRange slots, long below) implements Message {}

  /**
   * Seals as {@link Seal} does, but is answered by {@link DecidedRange}. A shard asks all the
   * others this when it has long waited in vain for every slot to settle.
   */
  public record QueryDecidedRange(long below, int slot, Ref<Message> asker) implements Message {}

  /**
   * Of the attempts stamped from {@code from} up to but not including {@code below}, no part that
   * one of these slots names is undecided, or ever will be, on either side of any split. Once that
   * is known of all its parts, nobody can need the votes on an attempt.
   */
  public record DecidedRange(SlotRange slots, long from, long below) implements Message {
    public boolean covers(AttemptId attemptId, int slot) {
      return slots.contains(slot) && from <= attemptId.stamp() && attemptId.stamp() < below;
    }
  }

  /** See {@link Shard.Rerouted}. */
  public record Rerouted(ShardMap.Range route) implements Message {}

  /** See {@link Shard.Relocated}. */
  public record Relocated(ShardMap.Owner owner) implements Message {}
}
