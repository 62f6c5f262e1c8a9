package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.participant.ShardRow.VotePack;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The small yes votes on committed attempts, until they are forgotten. Nearly all votes are such,
 * and none of them gets a row of its own. See journal/thin-rows.md.
 *
 * <ol>
 *   <li>The vote is logged in its attempt's {@link ShardRow.Prepared}, in a numbered row.
 *   <li>The commit only sets that number's bit in the {@link ShardRow.CommittedRows}.
 *   <li>When enough have gathered, one write puts them into a {@link VotePack} and into the {@link
 *       CommitHistory}. Their rows are then <em>stale</em>, and later attempts reuse them.
 * </ol>
 *
 * <p>A stale row repeats a vote in a pack, so all of them are deleted before a pack loses a vote.
 */
final class CommittedVotes {
  /** A row stays for a while after its commit, and every new leader reads it. */
  private static final int LARGEST_PART_BYTES = 2 << 10;

  private static final ShardRow.CommittedRows NONE = new ShardRow.CommittedRows(Bytes.EMPTY);

  private final WritePipeline writePipeline;
  private final int votesInPack;

  /** The numbers of the rows that hold keys, or have a vote that is yet to be packed. */
  private final RowNumberAllocator rowNumbers = new RowNumberAllocator();

  private final RowNumberAllocator packNumbers = new RowNumberAllocator();
  private final List<Gathered> gathered = new ArrayList<>();

  /** The rows of those that have gathered, and the stale ones. */
  private ShardRow.CommittedRows committedRows = NONE;

  /** By the numbers of their rows. */
  private final SortedMap<Integer, VotePack> packs = new TreeMap<>();

  private record Gathered(int rowNumber, CommittedYes vote) {}

  CommittedVotes(WritePipeline writePipeline, int votesInPack) {
    this.writePipeline = writePipeline;
    this.votesInPack = votesInPack;
  }

  /** Whether a vote across shards needs no row of its own. */
  static boolean takes(PendingRequest request, Vote vote) {
    return request.partBytes <= LARGEST_PART_BYTES && VotePackFormat.canHold(vote, request.slots);
  }

  /**
   * Takes all the numbered rows and packs of the table, {@linkplain CommittedYes#resolve resolved}.
   */
  void recover(List<Disk.Row> rows) {
    for (Disk.Row row : rows) {
      if (row.value() instanceof VotePack pack) {
        packNumbers.take(RowKeys.rowNumberIn(row.key()));
        packs.put(RowKeys.rowNumberIn(row.key()), pack);
      } else if (row.value() instanceof ShardRow.CommittedRows stored) {
        committedRows = stored;
      }
    }
    for (Disk.Row row : rows) {
      if (row.value() instanceof CommittedYes vote && findInPacks(vote.attempt()) == null) {
        rowNumbers.take(RowKeys.rowNumberIn(row.key()));
        gathered.add(new Gathered(RowKeys.rowNumberIn(row.key()), vote));
      }
    }
  }

  /** For an attempt that begins to hold keys. The caller must write the row. */
  int takeRowNumber() {
    int rowNumber = rowNumbers.takeLowest();
    if (committedRows.contains(rowNumber)) {
      flip(rowNumber);
    }
    return rowNumber;
  }

  /** For one that holds keys since an earlier leadership. */
  void keepRowNumber(int rowNumber) {
    rowNumbers.take(rowNumber);
  }

  /** For a decided attempt whose vote has a row of its own. */
  void deleteRow(int rowNumber) {
    writePipeline.delete(RowKeys.undecided(rowNumber));
    rowNumbers.free(rowNumber);
  }

  /** For an attempt that has just committed, and had this row. */
  void add(int rowNumber, CommittedYes vote, Context context) {
    Require.that(!committedRows.contains(rowNumber), "a row that holds keys is not committed");
    flip(rowNumber);
    gathered.add(new Gathered(rowNumber, vote));
    if (gathered.size() >= votesInPack) {
      context.mark("filled a pack of votes");
      pack();
    }
  }

  /** Null if the attempt has no vote here. */
  ShardRow.VoteRecord find(AttemptId attempt, Context context) {
    for (Gathered unpacked : gathered) {
      if (unpacked.vote().attempt().equals(attempt)) {
        return unpacked.vote().asRow();
      }
    }
    CommittedYes packed = findInPacks(attempt);
    if (packed == null) {
      return null;
    }
    context.mark("found a vote in a pack");
    return packed.asRow();
  }

  /** Leaves all the votes in packs, and no numbered row but those that hold keys. */
  void packAll() {
    if (!gathered.isEmpty()) {
      pack();
    }
    if (!committedRows.equals(NONE)) {
      committedRows.numbers().stream().forEach(it -> writePipeline.delete(RowKeys.undecided(it)));
      log(NONE);
    }
  }

  void forget(long belowStamp) {
    packAll();
    for (int number : List.copyOf(packs.keySet())) {
      if (packs.get(number).greatestStamp() < belowStamp) {
        deletePack(number);
      }
    }
    deleteIf(belowStamp, vote -> vote.attempt().stamp() < belowStamp);
  }

  /** Returns whether any vote went. None at or above the stamp may be needless. */
  boolean deleteIf(long belowStamp, Predicate<CommittedYes> isNeedless) {
    packAll();
    boolean deleted = false;
    for (int number : List.copyOf(packs.keySet())) {
      VotePack pack = packs.get(number);
      if (pack.leastStamp() < belowStamp) {
        List<CommittedYes> kept = pack.votes().stream().filter(isNeedless.negate()).toList();
        if (kept.isEmpty()) {
          deletePack(number);
        } else if (kept.size() < pack.count()) {
          putPack(number, VotePackFormat.pack(kept));
        }
        deleted |= kept.size() < pack.count();
      }
    }
    return deleted;
  }

  private void flip(int rowNumber) {
    byte[] old = committedRows.bits().unwrap();
    byte[] bits = Arrays.copyOf(old, Math.max(old.length, rowNumber / Byte.SIZE + 1));
    bits[rowNumber / Byte.SIZE] ^= (byte) (1 << (rowNumber % Byte.SIZE));
    int length = bits.length;
    while (length > 0 && bits[length - 1] == 0) {
      length--;
    }
    log(
        new ShardRow.CommittedRows(
            Bytes.wrap(length < bits.length ? Arrays.copyOf(bits, length) : bits)));
  }

  private void log(ShardRow.CommittedRows next) {
    committedRows = next;
    if (next.equals(NONE)) {
      writePipeline.delete(RowKeys.COMMITTED_ROWS);
    } else {
      writePipeline.put(RowKeys.COMMITTED_ROWS, next);
    }
  }

  private void pack() {
    var votes = new ArrayList<CommittedYes>(gathered.size());
    for (Gathered unpacked : gathered) {
      votes.add(unpacked.vote());
      unpacked.vote().history().ifPresent(writePipeline.commitHistory()::add);
      rowNumbers.free(unpacked.rowNumber());
    }
    gathered.clear();
    putPack(packNumbers.takeLowest(), VotePackFormat.pack(votes));
  }

  private CommittedYes findInPacks(AttemptId attempt) {
    for (VotePack pack : packs.values()) {
      CommittedYes vote = VotePackFormat.find(pack, attempt);
      if (vote != null) {
        return vote;
      }
    }
    return null;
  }

  private void putPack(int number, VotePack pack) {
    packs.put(number, pack);
    writePipeline.put(RowKeys.votePack(number), pack);
  }

  private void deletePack(int number) {
    packs.remove(number);
    packNumbers.free(number);
    writePipeline.delete(RowKeys.votePack(number));
  }
}
