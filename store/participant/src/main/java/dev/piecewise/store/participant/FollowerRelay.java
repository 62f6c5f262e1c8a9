package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.function.Function;

/**
 * How a shard's leader reaches another leader when the link between the two is cut: its followers
 * ask in its place, and pass the answers back. An answer is true for ever, so the detour cannot
 * make it wrong. Nobody else may rely on this.
 */
public final class FollowerRelay {
  public static final Interface<Message> REPLICA = Interface.of("relay", Message.class);

  private FollowerRelay() {}

  /** From a leader to another replica, or back. */
  public sealed interface Message {}

  /** Has a replica put a question, which names it as the asker, to all the replicas of a peer. */
  public record Question(ShardMap.Owner peer, PeerShard.Message question) implements Message {
    void put(Context context) {
      peer.nodes().forEach(node -> context.send(PeerShard.at(node, peer.shard()), question));
    }
  }

  /** What a peer has answered to a replica that does not lead. It is passed on only once. */
  public record Answer(PeerShard.Message answer) implements Message {}

  static Ref<Message> at(int node, int shard) {
    return REPLICA.at(node, Integer.toString(shard));
  }

  static boolean isAnswer(PeerShard.Message message) {
    return !(message instanceof PeerShard.QueryVote
        || message instanceof PeerShard.QueryVoteWithSlots
        || message instanceof PeerShard.Seal
        || message instanceof PeerShard.QueryDecidedRange);
  }

  /** A leader's side. */
  static final class Sender {
    private final int shard;
    private final SlotOwnership slotOwnership;
    private final WritePipeline writePipeline;

    Sender(int shard, SlotOwnership slotOwnership, WritePipeline writePipeline) {
      this.shard = shard;
      this.slotOwnership = slotOwnership;
      this.writePipeline = writePipeline;
    }

    /** Has each of the leader's followers ask a peer, once the changes so far are committed. */
    void ask(
        ShardMap.Owner peer,
        Function<Ref<PeerShard.Message>, PeerShard.Message> questionFrom,
        Context context) {
      List<ShardMap.Range> own = slotOwnership.map().rangesOf(shard);
      for (int node : own.isEmpty() ? List.<Integer>of() : own.getFirst().owner().nodes()) {
        if (node != context.self().node()) {
          var question = new Question(peer, questionFrom.apply(PeerShard.at(node, shard)));
          writePipeline.sendOnceDurable(at(node, shard), question);
        }
      }
    }
  }
}
