package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.SpillableMap;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;

/**
 * What a shard that has already served remembers, besides its keys and ids. A model that follows a
 * recording starts from this.
 *
 * @param gifts what it has handed over
 * @param cleared what it had heard when it collected its votes
 */
public record InitialShardState(
    int shard,
    SlotRange slots,
    List<ShardMap.Range> gifts,
    VoteEvaluator judge,
    Marks marks,
    SpillableMap<AttemptId, Vote> votes,
    List<Undecided> undecided,
    List<PeerShard.DecidedRange> cleared) {
  /**
   * Below these stamps, votes are forgotten, are cast no more, and have ever been cast.
   *
   * @param noted other stamps that the shard has stored, and may yet name to its peers
   */
  public record Marks(long forgottenBelow, long sealedBelow, long votedBelow, List<Long> noted) {}

  /** Who asked is not remembered, so the request's client is null. */
  public record Undecided(Shard.Prepare prepare, VoteEvaluator voter) {}

  /** Null if it has none. */
  Vote voteOn(SubtransactionId part) {
    boolean possible = slots.contains(part.slot()) && part.attempt().stamp() < marks.votedBelow();
    return possible ? votes.get(part.attempt()) : null;
  }
}
