package dev.piecewise.store.backup.feed;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Puts the commits of all shards in one order.
 *
 * <p>A batch is passed only after all that it depends on, and a transaction takes the place of its
 * first part to be passed. Its votes are then behind, and with them every commit that it had to
 * wait for, so the order is serial. Where that leaves a choice, the leaders' clocks make it, so
 * that readers agree. Nothing else rests on them, but for the {@link FeedStart}.
 *
 * <p>The other parts are looked for ahead. If every shard has gone past the attempt's stamp without
 * them, they lie before the cursor, and so does the transaction.
 */
final class FeedMerger {
  private static final Comparator<ChangeBatch.Commit> BY_PART =
      Comparator.comparingInt(ChangeBatch.Commit::number).thenComparingInt(it -> it.part().slot());

  /** The commits of one attempt that have been read. It is kept until all of them are passed. */
  private static final class Parts {
    final List<ChangeBatch.Commit> commits = new ArrayList<>(4);
    int passed;

    boolean isWhole() {
      int whole = 0;
      for (ChangeBatch.Commit commit : commits) {
        whole += commit.whole() ? 1 : 0;
      }
      int parts = commits.getFirst().parts();
      return whole == parts
          || commits.stream()
                  .filter(this::hasItsRest)
                  .map(ChangeBatch.Commit::number)
                  .distinct()
                  .count()
              == parts;
    }

    private boolean hasItsRest(ChangeBatch.Commit piece) {
      return commits.stream()
              .filter(it -> it.number() == piece.number())
              .mapToInt(it -> ChangeBatch.Commit.stepsOf(it.part()))
              .sum()
          == ChangeBatch.Commit.stepsOf(piece.part()) + piece.omitted();
    }
  }

  /** In the order of their slots. */
  private final List<ShardFeed> logs = new ArrayList<>();

  private final Map<Integer, ShardFeed> byShard = new HashMap<>();
  private final Map<AttemptId, Parts> attempts = new HashMap<>();

  /**
   * Without a cursor: by shard, the first batch that was read. Nothing is told until these have
   * been passed, and so all that the unread beginnings of the logs depend on.
   */
  private final NavigableMap<Integer, Long> lead = new TreeMap<>();

  /** With a cursor, it has no time and admits everything. */
  final FeedStart start = new FeedStart();

  /** The first slots of the logs that must be read further, though they have batches waiting. */
  private final Set<Integer> awaited = new TreeSet<>();

  void add(ShardFeed log) {
    logs.add(log);
    logs.sort(Comparator.comparingInt(it -> it.firstSlot));
  }

  void read(int shard, ShardFeed log, List<ChangeBatch.Commit> commits) {
    byShard.put(shard, log);
    for (ChangeBatch.Commit commit : commits) {
      if (commit.attempt().isPresent()) {
        attempts.computeIfAbsent(commit.attempt().get(), _ -> new Parts()).commits.add(commit);
      }
    }
  }

  void beginAfter(int shard, long batch) {
    lead.put(shard, batch);
  }

  boolean awaits(ShardFeed log) {
    return awaited.contains(log.firstSlot);
  }

  /** Empty until every log has been read from, and the feed has a beginning. */
  Optional<FeedCursor> cursor() {
    return lead.isEmpty() && haveAllAnswered() ? Optional.of(here()) : Optional.empty();
  }

  /** Passes as much as has been read of, and tells the transactions. */
  void advance(Consumer<FeedEntry> sink) {
    awaited.clear();
    for (boolean more = haveAllAnswered(); more; ) {
      ShardFeed next = lead.isEmpty() ? earliest() : byShard.get(lead.firstKey());
      next = next == null ? null : firstNeededBy(next);
      more = next != null && pass(next, sink);
      if (!lead.isEmpty()) {
        lead.entrySet().removeIf(it -> byShard.get(it.getKey()).place().batch() >= it.getValue());
        if (lead.isEmpty()) {
          start.foundEarliest(here());
        }
      }
    }
  }

  private boolean haveAllAnswered() {
    return logs.stream().allMatch(log -> log.hasAnsweredAfter(0));
  }

  /** Null while a log that is empty may have something earlier: it is first asked once more. */
  private ShardFeed earliest() {
    ShardFeed earliest = null;
    long earliestMillis = Long.MAX_VALUE;
    long oldestCall = Long.MAX_VALUE;
    for (ShardFeed log : logs) {
      if (!log.isEmpty()) {
        oldestCall = Math.min(oldestCall, log.receivedAfterCall());
        if (log.millis() < earliestMillis) {
          earliest = log;
          earliestMillis = log.millis();
        }
      }
    }
    for (ShardFeed log : logs) {
      if (log.isEmpty() && !log.isReadAsOf(oldestCall)) {
        return null;
      }
    }
    return earliest;
  }

  /** Follows dependencies to a log whose next batch has none left. Null if more must be read. */
  private ShardFeed firstNeededBy(ShardFeed first) {
    ShardFeed log = first;
    int depth = 0;
    for (LogDependency place = log.openDependency(); place != null; place = log.openDependency()) {
      ShardFeed other = byShard.get(place.shard());
      if (other != null && !other.isEmpty() && other.batch().isCoveredBy(place)) {
        Require.that(++depth < logs.size(), "a write depends only on earlier ones");
        log = other;
      } else if (isUnread(place, other, log.receivedAfterCall())) {
        return null;
      } else {
        log.meetDependency();
      }
    }
    return log;
  }

  /** A forced recovery may have given up the place, or its whole shard. A later call shows that. */
  private boolean isUnread(LogDependency place, ShardFeed log, long neededAfterCall) {
    return log == null
        ? await(it -> !it.hasAnsweredAfter(neededAfterCall))
        : log.isEmpty() && !log.isReadThrough(place) && !log.isReadAsOf(neededAfterCall);
  }

  private boolean pass(ShardFeed log, Consumer<FeedEntry> sink) {
    ChangeBatch.Commit commit = log.commit();
    List<ChangeBatch.Commit> transaction = commit == null ? List.of() : List.of(commit);
    if (commit != null && commit.attempt().isPresent()) {
      AttemptId attempt = commit.attempt().get();
      Parts parts = attempts.get(attempt);
      boolean first = parts.passed == 0 && lead.isEmpty();
      boolean whole = first && parts.isWhole();
      if (first && !whole && await(it -> it.mayYetCommit(attempt))) {
        return false;
      }
      if (whole) {
        parts.commits.sort(BY_PART);
      }
      transaction = whole ? parts.commits : List.of();
      if (++parts.passed == parts.commits.size()) {
        attempts.remove(attempt);
      }
    }
    long millis = log.millis();
    int tick = log.batch().tick();
    log.pass();
    if (!lead.isEmpty()) {
      start.passedUntold(log.firstSlot, tick, millis);
    } else if (!transaction.isEmpty()) {
      entryOf(transaction).filter(_ -> start.admits(log.firstSlot, tick, millis)).ifPresent(sink);
    }
    return true;
  }

  private boolean await(Predicate<ShardFeed> isBehind) {
    logs.stream().filter(isBehind).forEach(log -> awaited.add(log.firstSlot));
    return !awaited.isEmpty();
  }

  /** Leaves out the record of a decline, and a read that took locks. */
  private Optional<FeedEntry> entryOf(List<ChangeBatch.Commit> commits) {
    var ops = new ArrayList<Op>();
    var stamps = new ArrayList<StreamEntry.Stamp>();
    Optional<Subtransaction.IdClaim> claim = Optional.empty();
    for (ChangeBatch.Commit commit : commits) {
      ops.addAll(commit.part().ops());
      stamps.addAll(commit.stamps());
      claim = claim.or(commit.part()::claim);
    }
    boolean hasWritten =
        claim.isPresent()
            ? claim.get().outcome().declinedAt() == RecordedOutcome.COMMITTED
            : ops.stream().anyMatch(OpEvaluator::mayWrite);
    return hasWritten
        ? Optional.of(
            new FeedEntry(
                here(),
                claim.map(Subtransaction.IdClaim::id),
                List.copyOf(ops),
                List.copyOf(stamps)))
        : Optional.empty();
  }

  private FeedCursor here() {
    return ShardFeed.cursorOf(logs);
  }
}
