package dev.piecewise.store.server.node;

import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.participant.ShardRow;
import java.util.List;

/**
 * One page of what a replica's table or log shows of the attempts across shards.
 *
 * @param next the position or key at which the next page begins, or null if this is the last
 * @param forgottenBelow the attempts stamped below this have ended here and have no vote any more,
 *     as far as this page shows
 * @param thinned the later stamps among which some attempts have no vote any more, likewise
 * @param seats in a log, the changes to the rows of undecided attempts, in order. Release 0.1.0
 *     tells none
 */
public record AttemptEvidence(
    String next,
    long forgottenBelow,
    List<ShardRow.CollectedRange> thinned,
    List<Sign> signs,
    List<Seat> seats) {
  /** The key at which a reading of all that a table shows begins. */
  public static final String FROM_IDS = "66";

  /** The key at which a reading begins that leaves the ids out. */
  public static final String FROM_VOTES = "73";

  public AttemptEvidence {
    seats = seats == null ? List.of() : seats;
  }

  /** From here on the seat has this undecided attempt, or none if that is null. */
  public record Seat(int number, AttemptId holder) {}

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
