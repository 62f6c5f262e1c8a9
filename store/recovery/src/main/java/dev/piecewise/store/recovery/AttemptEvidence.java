package dev.piecewise.store.recovery;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.participant.ShardRow;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * One page of what a replica's table or log shows of the attempts across shards.
 *
 * @param next the position or key at which the next page begins, or null if this is the last
 * @param forgottenBelow the attempts stamped below this have ended here and have no vote any more,
 *     as far as this page shows
 * @param collected the later stamps among which some attempts have no vote any more, likewise
 * @param rowNumbers in a log, the changes to the rows of undecided attempts, in order
 * @param committed whether this is a stretch of a log that a later command shows to have committed
 * @param writes in any other stretch of a log, those that lie within the shard
 */
public record AttemptEvidence(
    String next,
    long forgottenBelow,
    @JsonProperty("thinned") List<ShardRow.CollectedRange> collected,
    List<Sign> signs,
    @JsonProperty("seats") List<RowHolder> rowNumbers,
    History history,
    boolean committed,
    List<LocalWrites> writes) {
  /** The key at which a reading of all that a table shows begins. */
  public static final String FROM_IDS = "66";

  /** The key at which a reading begins that leaves the ids out. */
  public static final String FROM_VOTES = "6d";

  /**
   * What a page shows of how far back the shard's commit history goes.
   *
   * @param hasOldRows whether it has rows from before version 3
   * @param begun see {@link ShardRow.Watermarks}
   * @param gapDeadlinesBelowMillis that of its {@link ShardRow.HistoryGap}, or 0
   * @param fence null if the page does not show it
   * @param copiedDeadlinesBelowMillis see {@link ShardRow.Generation}
   * @param copyRows those that the page has
   */
  public record History(
      boolean hasOldRows,
      boolean begun,
      long gapDeadlinesBelowMillis,
      IdFence fence,
      long copiedDeadlinesBelowMillis,
      Set<CopyRow> copyRows) {
    public static final History NOT_SHOWN = new History(false, false, 0, null);

    public History(boolean hasOldRows, boolean begun, long gapDeadlinesBelowMillis, IdFence fence) {
      this(hasOldRows, begun, gapDeadlinesBelowMillis, fence, 0, Set.of());
    }

    History with(ShardRow.Watermarks marks) {
      return new History(
          hasOldRows || !marks.historyBegun(),
          begun || marks.historyBegun(),
          gapDeadlinesBelowMillis,
          fence,
          copiedDeadlinesBelowMillis,
          copyRows);
    }

    History with(ShardRow.Generation row) {
      long gap = row.gap().map(ShardRow.HistoryGap::deadlinesBelowMillis).orElse(0L);
      return new History(
          hasOldRows || !row.historyBegun(),
          begun,
          gap,
          row.fence().orElse(IdFence.NONE),
          row.copiedDeadlinesBelowMillis(),
          copyRows);
    }

    History with(CopyRow row) {
      Set<CopyRow> rows = EnumSet.of(row);
      rows.addAll(copyRows);
      return new History(
          hasOldRows, begun, gapDeadlinesBelowMillis, fence, copiedDeadlinesBelowMillis, rows);
    }
  }

  /** The rows that tell whether a table is an unfinished copy. */
  public enum CopyRow {
    /** It is a kept copy that has yet to be mended. */
    TORN,
    /** A split has begun to fill it. */
    CHUNK,
    /** It owns slots, so that split has ended. */
    OWNERSHIP
  }

  /**
   * A command that holds whole transactions.
   *
   * @param stamp that of one of them
   * @param idsHex theirs, in hexadecimal
   * @param keys all that the command writes
   */
  public record LocalWrites(long stamp, List<String> idsHex, List<String> keys) {}

  /** From here on the row number has this undecided attempt, or none if that is null. */
  public record RowHolder(int number, AttemptId holder) {}

  /** Whether a replica's table has no yes on an attempt any more. */
  public record Retraction(boolean done) {}

  /** What a row says of its attempt. */
  public enum Kind {
    /** The shard has voted yes. */
    YES,
    /** The shard has voted otherwise, so the attempt never committed. */
    NO,
    /** The attempt holds keys on the shard, or did. */
    KEYS,
    /** The attempt has committed, and the shard has its id or its history. */
    OUTCOME,
    /** The shard has voted yes, and has then aborted the attempt. */
    ABORTED
  }

  /**
   * One row.
   *
   * @param slots one for each of the attempt's parts; in a history, the id's and all of one part's.
   *     A refusal has none
   * @param id the client's, or null if the row does not have it
   * @param idHex the same in hexadecimal, since an id need not be text
   */
  public record Sign(
      AttemptId attempt,
      Kind kind,
      List<Integer> slots,
      String id,
      String idHex,
      List<String> keys) {}
}
