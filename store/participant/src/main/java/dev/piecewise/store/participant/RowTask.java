package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import java.util.List;
import java.util.Optional;

/** Work that needs some rows in the {@link RowCache} before it can run. */
sealed interface RowTask
    permits PendingRequest,
        RowTask.Challenge,
        RowTask.Recovery,
        RowTask.Expiry,
        RowTask.Overdue,
        RowTask.Marking,
        RowTask.Retraction {
  List<Bytes> rows();

  /** Is shown each of its rows as it enters the cache. */
  default void bind(int index, CachedRow row) {}

  /** The attempt that it may vote on. The row of that vote is its last. */
  default Optional<AttemptId> votesOn() {
    return Optional.empty();
  }

  /**
   * A coordinator or a peer shard wants a vote, even if it has to be a refusal.
   *
   * @param slots those of all the attempt's parts, or none if the asker has not named them
   */
  record Challenge(AttemptId attempt, int slot, boolean insists, Ref<?> asker, List<Integer> slots)
      implements RowTask {
    @Override
    public List<Bytes> rows() {
      return List.of(RowKeys.vote(attempt));
    }

    @Override
    public Optional<AttemptId> votesOn() {
      return Optional.of(attempt);
    }
  }

  /** An attempt that an earlier leader left undecided takes its locks again. */
  record Recovery(PendingRequest request, ShardRow.Prepared undecided, int rowNumber)
      implements RowTask {
    @Override
    public List<Bytes> rows() {
      return request.rows();
    }

    @Override
    public void bind(int index, CachedRow row) {
      request.bind(index, row);
    }
  }

  /** The sweep found these ids and deleted keys old enough to forget, or to count. */
  record Expiry(List<Bytes> rows) implements RowTask {}

  /** This key may have to end: see {@link KeyExpirer}. */
  record Overdue(Bytes key) implements RowTask {
    @Override
    public List<Bytes> rows() {
      return List.of(RowKeys.data(key));
    }
  }

  /** An operator has listed these ids as uncertain. */
  record Marking(List<Bytes> rows) implements RowTask {}

  /** An operator has found that this attempt aborted. */
  record Retraction(AttemptId attempt) implements RowTask {
    @Override
    public List<Bytes> rows() {
      return List.of(RowKeys.vote(attempt));
    }
  }
}
