package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Carries out {@link Reconciliation.MarkUncertain} and {@link Reconciliation.MarkGuess} on a
 * leader, a page of ids at a time. Until an id's new outcome is committed, nothing may claim it or
 * look it up. It also raises the fences that the replica has been sent, before anything is served.
 */
final class UncertainOutcomes {
  private static final long NO_WRITE = Long.MAX_VALUE;

  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final RowCache rowCache;
  private final Keyspace keyspace;
  private final int pageRows;

  /** The replica's own set, which outlives this leadership. */
  private final ListedIds unrecorded;

  /** Those of them that this leader has yet to look at. */
  private final NavigableSet<Bytes> queued;

  /** Who waits to hear that a queued id is marked. */
  private final Map<Bytes, Ref<Reconciliation.Input>> askers = new TreeMap<>();

  /** Null unless a page is being loaded or written. */
  private List<Bytes> page;

  private long awaitedWrite = NO_WRITE;
  private boolean fencesDue;

  UncertainOutcomes(
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      RowCache rowCache,
      Keyspace keyspace,
      ListedIds unrecorded,
      int pageRows) {
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.rowCache = rowCache;
    this.keyspace = keyspace;
    this.unrecorded = unrecorded;
    this.pageRows = pageRows;
    queued = new TreeSet<>(unrecorded.all());
    expectFences();
  }

  void expectFences() {
    fencesDue = !unrecorded.fences().isEmpty();
  }

  void raiseFences() {
    if (fencesDue) {
      fencesDue = false;
      unrecorded.fences().forEach(keyspace::raise);
    }
  }

  void add(List<Bytes> ids) {
    queued.addAll(ids);
  }

  void add(Reconciliation.MarkGuess guess) {
    queued.add(guess.id());
    askers.put(guess.id(), guess.reconciler());
  }

  boolean isIdle() {
    return page == null && queued.isEmpty() && !fencesDue;
  }

  boolean holdsBack(Subtransaction subtransaction) {
    return subtransaction.claim().isPresent()
        && unrecorded.contains(subtransaction.claim().get().id());
  }

  /** The rows to load next, unless a page is under way or none is left. */
  Optional<RowTask.Marking> nextPage() {
    if (page != null || queued.isEmpty()) {
      return Optional.empty();
    }
    page = new ArrayList<>();
    while (page.size() < pageRows && !queued.isEmpty()) {
      page.add(queued.removeFirst());
    }
    return Optional.of(new RowTask.Marking(page.stream().map(RowKeys::id).toList()));
  }

  /** An id that a split has taken away is left to the operator's next order. */
  void mark(RowTask.Marking marking, Context context) {
    for (Bytes id : page) {
      Ref<Reconciliation.Input> asker = askers.remove(id);
      if (asker != null && slotOwnership.owns(Slots.of(id))) {
        writePipeline.sendOnceDurable(asker, new Reconciliation.GuessMarked(id));
      }
    }
    page.removeIf(id -> !slotOwnership.owns(Slots.of(id)));
    page.forEach(keyspace::markUncertain);
    rowCache.leave(marking);
    if (page.isEmpty()) {
      page = null;
      return;
    }
    context.mark("marked an id as uncertain");
    awaitedWrite = writePipeline.nextWrite();
    writePipeline.flush(context);
  }

  void written(long number, Context context) {
    if (number >= awaitedWrite) {
      unrecorded.remove(page, context);
      page = null;
      awaitedWrite = NO_WRITE;
    }
  }
}
