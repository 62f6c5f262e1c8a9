package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.List;
import java.util.Optional;

/**
 * A vote, whatever kind of row has it. A table may have the same vote in several rows.
 *
 * @param vote {@link ShardRow.AbridgedVote#VOTE} if it is abridged
 * @param slots as in a {@link ShardRow.VoteRecord}, and so is the id
 */
public record StoredVote(AttemptId attempt, Vote vote, List<Integer> slots, Optional<Bytes> id) {
  /** All that a row has. */
  public static List<StoredVote> in(Bytes row, Object value) {
    return switch (value) {
      case CommittedYes committed -> List.of(of(committed));
      case ShardRow.VotePack pack -> pack.votes().stream().map(StoredVote::of).toList();
      case null, default -> castIn(row, value).stream().toList();
    };
  }

  /** The vote in a row of a kind in which votes are first logged. The others only repeat them. */
  public static Optional<StoredVote> castIn(Bytes row, Object value) {
    return switch (value) {
      case ShardRow.VoteRecord vote -> Optional.of(of(RowKeys.attemptIn(row), vote));
      case ShardRow.AbridgedVote(var slots, var id) ->
          Optional.of(
              new StoredVote(RowKeys.attemptIn(row), ShardRow.AbridgedVote.VOTE, slots, id));
      case ShardRow.Prepared held -> held.vote().map(vote -> of(held.attempt(), vote));
      case null, default -> Optional.empty();
    };
  }

  private static StoredVote of(CommittedYes committed) {
    return of(committed.attempt(), committed.asRow());
  }

  private static StoredVote of(AttemptId attempt, ShardRow.VoteRecord row) {
    return new StoredVote(attempt, row.vote(), row.slots(), row.id());
  }
}
