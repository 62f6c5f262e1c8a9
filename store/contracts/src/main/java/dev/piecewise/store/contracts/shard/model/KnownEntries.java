package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.Streams;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The contract of streams, as far as their entries have been seen. An entry never changes, is that
 * of one operation, is no older than those before it, and has the balance that its transaction
 * leaves after the entry before it.
 *
 * <p>It suits a workload that erases no stream, gives each entry a text of its own, and changes a
 * stream's balance only by adds that an entry follows.
 */
public final class KnownEntries {
  /** {@code delta} is what its transaction has added to the balance since its last entry. */
  private record Proposal(Op.AddEntry op, long delta) {}

  private final Map<Bytes, VersionedValue> opening;
  private final Map<Bytes, Proposal> byText = new TreeMap<>();
  private final Map<Bytes, NavigableMap<Long, StreamEntry>> streams = new TreeMap<>();

  public KnownEntries(Map<Bytes, VersionedValue> opening) {
    this.opening = Map.copyOf(opening);
  }

  /** These operations may commit. */
  public void propose(List<Op> ops) {
    var deltas = new TreeMap<Bytes, Long>();
    for (Op op : ops) {
      if (op instanceof Op.Add add) {
        deltas.merge(add.key(), add.delta(), Long::sum);
      } else if (op instanceof Op.AddEntry entry) {
        byText.put(entry.text(), new Proposal(entry, deltas.getOrDefault(entry.balanceKey(), 0L)));
        deltas.remove(entry.balanceKey());
      }
    }
  }

  public void see(Bytes stream, StreamEntry entry) {
    NavigableMap<Long, StreamEntry> known = streams.computeIfAbsent(stream, _ -> new TreeMap<>());
    StreamEntry earlier = known.put(entry.number(), entry);
    Require.that(earlier == null || earlier.equals(entry), "an entry that was read never changes");
    Proposal proposal = byText.get(entry.text());
    Require.that(
        proposal != null
            && proposal.op().key().equals(stream)
            && proposal.op().txn().equals(entry.txn())
            && proposal.op().hasBalance() == entry.balance().isPresent()
            && known.values().stream().filter(it -> it.text().equals(entry.text())).count() == 1,
        "each entry is that of one operation");
    StreamEntry previous = null;
    for (StreamEntry next : known.values()) {
      Require.that(previous == null || previous.id().isBelow(next.id()), "ids only rise");
      requireBalance(previous, next);
      previous = next;
    }
  }

  /** In the order of their numbers. */
  public List<StreamEntry> of(Bytes stream) {
    return streams.containsKey(stream) ? List.copyOf(streams.get(stream).values()) : List.of();
  }

  boolean hasAnyOf(List<Op> ops) {
    return Streams.entriesIn(ops).stream()
        .anyMatch(op -> of(op.key()).stream().anyMatch(it -> it.text().equals(op.text())));
  }

  private void requireBalance(StreamEntry previous, StreamEntry entry) {
    Proposal proposal = byText.get(entry.text());
    Optional<Long> before = Optional.empty();
    if (entry.number() == 0) {
      VersionedValue cell = opening.getOrDefault(proposal.op().balanceKey(), VersionedValue.ABSENT);
      before = Optional.of(OpEvaluator.number(cell).orElseThrow());
    } else if (previous != null && previous.number() + 1 == entry.number()) {
      before = previous.balance();
    }
    Require.that(
        before.isEmpty()
            || entry.balance().isEmpty()
            || entry.balance().get() == before.get() + proposal.delta(),
        "an entry has the balance after it");
  }
}
