package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Waiting requests. Clients take turns, so one that asks for much delays mostly itself.
 *
 * <p>A client's reads take turns of their own. A connection has few reads open and replies in
 * order, so reads that waited behind its transactions would fall ever further behind, and hold up
 * every reply.
 */
final class FairQueue {
  private final SequencedMap<Flow, Line> byFlow = new LinkedHashMap<>();
  private int size;

  private record Flow(Ref<?> client, boolean reads) {}

  /** One flow's requests, the oldest first. */
  private static final class Line {
    final Deque<Pass> passes = new ArrayDeque<>(4);

    /** Since its turns last kept up with it. */
    int standingTicks;
  }

  boolean isEmpty() {
    return size == 0;
  }

  int size() {
    return size;
  }

  void add(Pass pass) {
    byFlow
        .computeIfAbsent(new Flow(pass.request.client(), pass.isRead()), _ -> new Line())
        .passes
        .add(pass);
    size++;
  }

  /** Of a client that is being refused, the newest goes first: it is least likely to be resent. */
  Pass next(Refusals refusals) {
    Map.Entry<Flow, Line> first = byFlow.pollFirstEntry();
    Deque<Pass> passes = first.getValue().passes;
    boolean newest =
        !passes.getFirst().request.patient() && refusals.isGreedy(first.getKey().client());
    Pass pass = newest ? passes.removeLast() : passes.removeFirst();
    if (!passes.isEmpty()) {
      byFlow.putLast(first.getKey(), first.getValue());
    }
    size--;
    return pass;
  }

  /**
   * Ages every request by a tick, and hands over those that have waited for too long. In overload
   * that is soon, unless the client is patient or within its share.
   */
  void tick(boolean overloaded, Refusals refusals, Settings settings, Consumer<Pass> overdue) {
    int longTicks = settings.door().periodTicks() * settings.door().growingPeriods();
    int share = size / Math.max(1, byFlow.size());
    for (Map.Entry<Flow, Line> entry : byFlow.entrySet()) {
      Line line = entry.getValue();
      line.standingTicks = Math.min(line.standingTicks + 1, longTicks);
      boolean excessive = 2 * line.standingTicks >= longTicks && line.passes.size() >= share;
      boolean cut = (overloaded && excessive) || refusals.isGreedy(entry.getKey().client());
      int hastyTicks = cut ? refusals.holdTicks() : settings.patienceTicks();
      int before = line.passes.size();
      for (int left = before; left > 0; left--) {
        Pass pass = line.passes.removeFirst();
        if (++pass.ticks < (pass.request.patient() ? settings.patienceTicks() : hastyTicks)) {
          line.passes.addLast(pass);
        } else {
          size--;
          overdue.accept(pass);
        }
      }
      if (cut && line.passes.size() < before) {
        refusals.refused(entry.getKey().client(), before - line.passes.size());
      }
    }
    byFlow.values().removeIf(line -> line.passes.isEmpty());
  }
}
