package dev.piecewise.store.participant;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * How a participant paces and bounds its work. Only the retention of ids is a promise to clients;
 * no answer is wrong under any other choice.
 *
 * @param forgettingPeriod a vote is kept for three to five of these, and a coordinator's clock may
 *     lag by one before its attempts are refused
 * @param retention empty to keep dated ids, and the traces of deleted keys, for ever
 */
public record ParticipantSettings(
    Limits limits,
    Patience patience,
    Copying copying,
    Duration forgettingPeriod,
    Optional<Retention> retention,
    Upkeep upkeep) {
  /** In production, whatever the retention time. */
  public static final int GENERATIONS_KEPT = 5;

  static final int INLINE_BYTES = 1_024;

  /**
   * The bounds on every queue.
   *
   * @param requests the most that may be loading, waiting, undecided or waiting for the table
   * @param requestBytes the same for the values in them
   * @param waitersPerKey keeps one contended key from using up the shard's {@code requests}
   * @param batchBytes a write is sent as soon as it is this large
   * @param pageRows the most rows that a scan takes from the table at once
   * @param clientsAdvised how many recent clients are told when the leader changes
   * @param inlineBytes a longer value, unless it is a number, gets a row of its own
   * @param loggedResultBytes a vote across shards that has read more is logged without its results
   */
  public record Limits(
      int requests,
      long requestBytes,
      int waitersPerKey,
      int batchBytes,
      int pageRows,
      int clientsAdvised,
      int inlineBytes,
      int loggedResultBytes) {}

  /**
   * How long things may stall, counted in patrols.
   *
   * @param beforeResolving until the peer shards are asked about an undecided attempt, unless its
   *     coordinator is suspected sooner
   * @param betweenResolves the longest gap between two askings, which doubles up to this
   * @param beforeRefusing until a request that waits for its keys is refused. After twice as many,
   *     a leader that commits nothing says that there is none
   * @param openQuestions how many a silent shard is asked in each of the longest gaps between
   *     askings
   */
  public record Patience(
      Duration patrol,
      int beforeResolving,
      int betweenResolves,
      int beforeRefusing,
      int openQuestions) {}

  /**
   * The pace of the copy that a split begins with.
   *
   * @param pageRows the most rows that are read at once
   * @param chunkBytes about the most that a chunk takes of rows, and of changes
   * @param backlogBytes how far changes may run ahead of the copy before writes are turned away
   * @param chases how often it may go after the last changes before writes are turned away
   * @param pause between a page's receipt and the reading of the next
   * @param patience until a chunk is sent again, and to all the child's replicas
   */
  public record Copying(
      int pageRows,
      int chunkBytes,
      long backlogBytes,
      int chases,
      Duration pause,
      Duration patience) {}

  /**
   * How long ids are kept, in elapsed time.
   *
   * @param generations the steps in which that time is counted; an id may be kept for one more
   * @param pause between two pages of the sweep that follows each step
   */
  public record Retention(Duration time, int generations, Duration pause) {}

  /**
   * How forgetting goes on while faults last. See journal/bug-40-votes-fill-disks.md
   *
   * @param step the shortest step of a {@link SteppedTimer}
   * @param stalledPeriods after so many in which no vote was forgotten, {@link
   *     PartialVoteCollector} begins
   * @param votesInPack see {@link CommittedVotes}
   */
  public record Upkeep(Duration step, int stalledPeriods, int votesInPack) {}

  public static ParticipantSettings production(Duration retention) {
    Duration kept = retention.plus(grace(retention));
    // A seal takes up to two and a half periods, so that old attempts are over before their ids go.
    Duration forgettingPeriod = Collections.min(List.of(Duration.ofSeconds(5), kept.dividedBy(3)));
    return new ParticipantSettings(
        new Limits(8_192, 64L << 20, 2_048, 256 << 10, 256, 4_096, INLINE_BYTES, 64 << 10),
        new Patience(Duration.ofMillis(25), 8, 16, 20, 4),
        new Copying(1_024, 128 << 10, 16L << 20, 16, Duration.ofMillis(2), Duration.ofMillis(250)),
        forgettingPeriod,
        Optional.of(new Retention(kept, GENERATIONS_KEPT, Duration.ofMillis(250))),
        new Upkeep(Duration.ofMillis(500), 6, 64));
  }

  /**
   * How much longer than the retention time a dated id is kept, so that a resend which is held up
   * at the end of that time still gets its outcome.
   */
  public static Duration grace(Duration retention) {
    return Collections.max(List.of(retention.dividedBy(4), Duration.ofSeconds(4)));
  }

  /** How far ahead the deadline of a dated id may be. 0 in checks without dated ids that age. */
  long horizonMillis() {
    return retention.map(it -> it.time().toMillis()).orElse(0L);
  }

  int generationsKept() {
    return retention.map(Retention::generations).orElse(0);
  }
}
