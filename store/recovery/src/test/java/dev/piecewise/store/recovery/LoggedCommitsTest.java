package dev.piecewise.store.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Attempts are known by their numbers. Row 0 holds attempts 10, 11 and 12 in turn. */
class LoggedCommitsTest {
  /** From position 1. */
  private static final List<List<Disk.Change>> LOG =
      List.of(
          List.of(vote(0, 10), vote(1, 20)),
          List.of(committed(0b01)),
          List.of(vote(0, 11), committed(0b00)),
          List.of(vote(2, 30)),
          List.of(committed(0b11)),
          List.of(vote(0, 12), committed(0b10)));

  @Test
  void aStretchShowsEachCommitOnce() {
    assertThat(commitsFrom(1, 0)).containsExactly(10L, 11L, 20L);
  }

  @Test
  void aVoteFromBeforeTheStretchIsFoundInTheLogOrElseInTheTable() {
    assertThat(commitsFrom(5, 0)).containsExactly(11L, 20L);
    assertThat(commitsFrom(5, 2)).containsExactly(11L, 20L);
    assertThat(commitsFrom(5, 4)).containsExactly(11L, 20L);
  }

  @Test
  void aTableThatIsFurtherOnLendsNoLaterAttemptToAnEarlierCommit() {
    assertThat(commitsFrom(5, 6)).isEmpty();
  }

  /** The log has forgotten all that the table has. */
  private static List<Long> commitsFrom(int first, int tablePosition) {
    var commits =
        new LoggedCommits(
            first,
            position ->
                Optional.of(LOG.get((int) position - 1)).filter(_ -> position > tablePosition),
            number -> new LoggedCommits.StoredRow(tablePosition, rowAt(number, tablePosition)));
    var found = new ArrayList<Long>();
    for (int position = first; position <= LOG.size(); position++) {
      commits
          .in(position, LOG.get(position - 1))
          .forEach(commit -> commit.vote().ifPresent(it -> found.add(it.attempt().number())));
    }
    return found;
  }

  private static Object rowAt(int number, int position) {
    return LOG.subList(0, position).stream()
        .flatMap(List::stream)
        .map(Disk.Put.class::cast)
        .filter(put -> put.key().equals(RowKeys.undecided(number)))
        .map(Disk.Put::value)
        .reduce(null, (_, later) -> later);
  }

  private static Disk.Change vote(int rowNumber, long attempt) {
    return new Disk.Put(
        RowKeys.undecided(rowNumber),
        new ShardRow.Prepared(
            new AttemptId(0, 0, attempt),
            new TransactionAge(0, 0),
            List.of(1, 2),
            Subtransaction.of(new Op.Add(Bytes.of("a"), 1)),
            VoteEvaluator.first(0),
            Optional.of(new ShardRow.PreparedYes(List.of(), Optional.empty()))));
  }

  private static Disk.Change committed(int bits) {
    return new Disk.Put(
        RowKeys.COMMITTED_ROWS, new ShardRow.CommittedRows(Bytes.wrap(new byte[] {(byte) bits})));
  }
}
