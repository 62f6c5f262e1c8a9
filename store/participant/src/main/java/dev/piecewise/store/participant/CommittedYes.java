package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.participant.ShardRow.CommittedPart;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A small yes on an attempt that has committed here: see {@link CommittedVotes}. It is what a
 * {@link ShardRow.Prepared} means once the {@link ShardRow.CommittedRows} name it, and what a
 * {@link ShardRow.VotePack} has many of.
 *
 * @param slots as in a {@link ShardRow.VoteRecord}, and so is the id
 * @param history what the {@link CommitHistory} needs. A pack has none
 */
public record CommittedYes(
    AttemptId attempt,
    List<OpResult> results,
    List<Integer> slots,
    Optional<Bytes> id,
    Optional<CommittedPart> history) {
  /** Only for a row that has its vote. */
  public static CommittedYes of(ShardRow.Prepared row) {
    ShardRow.PreparedYes yes = row.yes().orElseThrow();
    return new CommittedYes(
        row.attempt(),
        yes.results(),
        row.slots(),
        yes.id(),
        CommitHistory.recordOf(row.attempt(), row.part(), yes.id()));
  }

  /**
   * The rows of a table as they are meant: each {@link ShardRow.Prepared} that is left is
   * undecided. The {@link ShardRow.CommittedRows} must be among them, if the table has them.
   */
  public static List<Disk.Row> resolve(Collection<Disk.Row> rows) {
    for (Disk.Row row : rows) {
      if (row.value() instanceof ShardRow.CommittedRows committed) {
        return rows.stream().map(it -> resolve(it, committed)).toList();
      }
    }
    return List.copyOf(rows);
  }

  public static Disk.Row resolve(Disk.Row row, ShardRow.CommittedRows committed) {
    return row.value() instanceof ShardRow.Prepared held
            && held.yes().isPresent()
            && committed.contains(RowKeys.rowNumberIn(row.key()))
        ? new Disk.Row(row.key(), of(held))
        : row;
  }

  ShardRow.VoteRecord asRow() {
    return new ShardRow.VoteRecord(new Vote.Yes(results), slots, id);
  }
}
