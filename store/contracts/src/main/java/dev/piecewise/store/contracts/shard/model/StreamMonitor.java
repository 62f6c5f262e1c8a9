package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.Streams;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Holds the pages that shards list to the contract of {@link KnownEntries}. A read also counts
 * every entry that could have been acknowledged before it came, shows none of an attempt that
 * aborts, and leaves none out.
 */
public final class StreamMonitor implements Monitor {
  private record Read(Op.ReadEntries op, long leastNext) {}

  private final KnownEntries entries;
  private final CommitObserver commitObserver = new CommitObserver();
  private final Map<AttemptId, Read> reads = new HashMap<>();
  private final Set<AttemptId> counts = new HashSet<>();
  private final Map<Long, Long> balancesByCount = new HashMap<>();
  private final Set<Shard.Prepare> prepares = new HashSet<>();
  private final Set<AttemptId> aborted = new HashSet<>();

  public StreamMonitor(Map<Bytes, VersionedValue> opening) {
    entries = new KnownEntries(opening);
  }

  @Override
  public void observe(Event event) {
    commitObserver.observe(event);
    switch (event) {
      case Event.Delivered(_, Shard.Prepare prepare) -> {
        prepares.add(prepare);
        entries.propose(prepare.part().ops());
      }
      case Event.Delivered(_, Shard.Read(var attemptId, Subtransaction(_, List<Op> ops), _))
          when ops.size() == 1 && ops.getFirst() instanceof Op.ReadEntries op ->
          reads.computeIfAbsent(attemptId, _ -> new Read(op, committedTo(op.key())));
      case Event.Sent(_, Shard.Voted(var attemptId, _, Vote.Yes(var results), _), _)
          when reads.containsKey(attemptId) -> {
        judge(reads.get(attemptId), (OpResult.Entries) results.getFirst());
        requireNoneAborted();
      }
      case Event.Delivered(_, Shard.Read(var attemptId, Subtransaction(_, List<Op> ops), _))
          when ops.size() == 2 && ops.getLast() instanceof Op.CountEntries ->
          counts.add(attemptId);
      case Event.Sent(_, Shard.Voted(var attemptId, _, Vote.Yes(var results), _), _)
          when counts.contains(attemptId) ->
          requireBalanceAt(
              ((OpResult.Entries) results.getLast()).next(),
              ((OpResult.Value) results.getFirst())
                  .value()
                  .map(it -> Decimal.parse(it).orElseThrow()));
      case Event.Sent(_, Shard.Voted(var attemptId, _, Vote vote, _), _)
          when !(vote instanceof Vote.Yes) -> {
        aborted.add(attemptId);
        requireNoneAborted();
      }
      default -> {}
    }
  }

  private long committedTo(Bytes stream) {
    return commitObserver.parts().stream()
        .flatMap(part -> Streams.entriesIn(part.ops()).stream())
        .filter(op -> op.key().equals(stream))
        .count();
  }

  private void judge(Read read, OpResult.Entries found) {
    Require.that(found.next() >= read.leastNext(), "a read counts every acknowledged entry");
    Bytes stream = read.op().key();
    EntryRange range = read.op().range();
    found.page().forEach(entry -> entries.see(stream, entry));
    found.page().forEach(entry -> requireBalanceAt(entry.number() + 1, entry.balance()));
    List<StreamEntry> due =
        entries.of(stream).stream()
            .filter(it -> it.number() >= found.first() && it.number() < found.next())
            .filter(it -> range.contains(it.id()))
            .toList();
    due = range.newestFirst() ? due.reversed() : due;
    int listed = found.hasMore() ? found.page().size() : range.count();
    Require.that(
        found.page().equals(due.stream().limit(listed).toList())
            && (!found.hasMore() || (listed > 0 && listed < range.count())),
        "a page has the first entries of its range");
    if (range.from().equals(EntryId.LEAST) && range.to().equals(EntryId.GREATEST)) {
      long size = Math.min(listed, found.next() - found.first());
      long first = range.newestFirst() ? found.next() - size : found.first();
      Require.that(
          found.page().size() == size
              && found.page().stream()
                  .allMatch(it -> it.number() >= first && it.number() < first + size),
          "a page leaves no entry out");
    }
  }

  /** It suits a workload with one stream. */
  private void requireBalanceAt(long count, Optional<Long> balance) {
    Require.that(
        balance.isEmpty()
            || balancesByCount.computeIfAbsent(count, _ -> balance.get()).equals(balance.get()),
        "a balance that is read with a count is that of the last entry counted");
  }

  private void requireNoneAborted() {
    Require.that(
        prepares.stream()
            .noneMatch(it -> aborted.contains(it.attempt()) && entries.hasAnyOf(it.part().ops())),
        "only a commit makes entries");
  }
}
