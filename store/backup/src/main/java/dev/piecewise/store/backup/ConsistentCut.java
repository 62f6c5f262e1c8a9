package dev.piecewise.store.backup;

import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Chooses the transactions that a backup has.
 *
 * <p>The cut is a prefix of each shard's log, and is <em>closed</em> if it has every place that a
 * write in it depends on. A transaction that is committed anywhere in a closed cut has all its
 * votes there. So its other parts held their keys at the cut, and can be added from beyond it.
 *
 * <p>The cut first takes every batch. Once it is {@link #limit limited} it takes only what it
 * depends on, which happened earlier, so it closes however busy the shards are.
 */
final class ConsistentCut {
  /** If a silent shard keeps the cut open until so much is held back, the cut takes it all. */
  private static final long MOST_HELD_BYTES = 32 << 20;

  private enum Stage {
    GROWING,
    LIMITED,
    CLOSED
  }

  /** What has been read of one shard's change log. */
  private static final class ShardLog {
    final LogDependency origin;
    final Deque<ChangeBatch> held = new ArrayDeque<>();
    long readThrough;
    long lastTaken;
    int lastAuthor;

    ShardLog(LogDependency origin, Backup.Changes first) {
      this.origin = origin;
      lastTaken = first.after();
      lastAuthor = first.afterAuthor();
    }
  }

  private final SortedMap<Integer, ShardLog> logs = new TreeMap<>();

  /** The highest position that the cut must have, by the origin of a shard's log. */
  private final Map<LogDependency, Long> needed = new HashMap<>();

  /** For each transaction that the cut has in part, how many parts it lacks. */
  private final Map<AttemptId, Integer> missingParts = new HashMap<>();

  private Stage stage = Stage.GROWING;
  private long heldBytes;

  void require(LogDependency place) {
    needed.merge(place.origin(), place.position(), Math::max);
  }

  /** Takes a shard's next batches, which are all that it has up to a place in its log. */
  void add(Backup.Changes changes, LogDependency through, BackupSink sink) {
    ShardLog log =
        logs.computeIfAbsent(through.shard(), _ -> new ShardLog(through.origin(), changes));
    log.readThrough = Math.max(log.readThrough, through.position());
    for (ChangeBatch batch : changes.batches()) {
      switch (stage) {
        case GROWING -> take(log, batch, sink);
        case LIMITED -> {
          log.held.add(batch);
          heldBytes += bytesOf(batch);
        }
        case CLOSED -> takeMissingParts(batch, sink);
      }
    }
  }

  void limit() {
    stage = Stage.LIMITED;
  }

  /**
   * Takes what the cut depends on, and returns whether that closed it.
   *
   * @param isGone is asked about each shard that is depended on and has not been read
   */
  boolean tryToClose(BackupSink sink, IntPredicate isGone) {
    if (heldBytes > MOST_HELD_BYTES) {
      logs.values().forEach(log -> require(log.origin.at(0, log.readThrough)));
    }
    for (boolean grew = true; grew; ) {
      grew = false;
      for (ShardLog log : logs.values()) {
        while (!log.held.isEmpty() && log.held.getFirst().position() <= neededOf(log)) {
          heldBytes -= bytesOf(log.held.getFirst());
          take(log, log.held.removeFirst(), sink);
          grew = true;
        }
      }
    }
    // A place under an earlier origin than the log's is from before the subscription.
    List<Integer> awaited =
        needed.keySet().stream()
            .map(LogDependency::shard)
            .filter(shard -> !logs.containsKey(shard) && !isGone.test(shard))
            .toList();
    if (!awaited.isEmpty()
        || logs.values().stream().anyMatch(log -> log.readThrough < neededOf(log))) {
      return false;
    }
    stage = Stage.CLOSED;
    for (ShardLog log : logs.values()) {
      log.held.forEach(batch -> takeMissingParts(batch, sink));
      log.held.clear();
    }
    return true;
  }

  /** The last batch of a shard that is wholly in the cut. */
  long lastBatchOf(int shard) {
    return logs.get(shard).lastTaken;
  }

  int lastAuthorOf(int shard) {
    return logs.get(shard).lastAuthor;
  }

  private long neededOf(ShardLog log) {
    return needed.getOrDefault(log.origin, 0L);
  }

  private void take(ShardLog log, ChangeBatch batch, BackupSink sink) {
    log.lastAuthor = batch.author();
    log.lastTaken = batch.sequence();
    batch.dependencies().forEach(this::require);
    for (ChangeBatch.Commit commit : batch.commits()) {
      commit.attempt().ifPresent(attempt -> missingParts.putIfAbsent(attempt, commit.parts()));
      take(batch, commit, false, sink);
    }
  }

  private void takeMissingParts(ChangeBatch batch, BackupSink sink) {
    for (ChangeBatch.Commit commit : batch.commits()) {
      if (commit.attempt().filter(missingParts::containsKey).isPresent()) {
        take(batch, commit, true, sink);
      }
    }
  }

  /** A part that a split has cut comes in an unknown number of pieces, so it stays missing. */
  private void take(
      ChangeBatch batch, ChangeBatch.Commit commit, boolean isBeyond, BackupSink sink) {
    RowChange.of(batch.sequence(), commit, isBeyond).forEach(sink::change);
    if (commit.whole() && commit.attempt().isPresent()) {
      missingParts.computeIfPresent(
          commit.attempt().get(), (_, left) -> left > 1 ? left - 1 : null);
    }
  }

  private static int bytesOf(ChangeBatch batch) {
    return new ShardRow.LoggedChanges(batch).approximateBytes();
  }
}
