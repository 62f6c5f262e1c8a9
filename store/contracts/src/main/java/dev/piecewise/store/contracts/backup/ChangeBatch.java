package dev.piecewise.store.contracts.backup;

import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.List;
import java.util.Optional;

/**
 * What one write of a shard's log committed: an entry of the shard's change log.
 *
 * @param sequence rises with each batch. A child goes on from its parent's, so it orders all the
 *     changes to one key
 * @param position of the write, in the shard's log
 * @param dependencies the places in other shards' logs that the write's decisions follow from,
 *     aborts included. A child's first batch depends on the write that gave it its slots
 */
public record ChangeBatch(
    long sequence, long position, List<LogDependency> dependencies, List<Commit> commits) {
  public ChangeBatch {
    dependencies = List.copyOf(dependencies);
    commits = List.copyOf(commits);
  }

  /**
   * What a committed transaction did in the shard's slots.
   *
   * @param attempt empty if the transaction has no other part
   * @param parts how many it has
   * @param whole false if a split has cut this part, so that another shard commits the rest of it
   */
  public record Commit(
      Subtransaction part, Optional<AttemptId> attempt, int parts, boolean whole) {}
}
