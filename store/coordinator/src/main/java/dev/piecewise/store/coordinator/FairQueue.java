package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Waiting requests. Clients take turns, so one that asks for much delays mostly itself. */
final class FairQueue {
  private final SequencedMap<Ref<?>, Line> byClient = new LinkedHashMap<>();
  private int size;

  /** One client's requests, the oldest first. */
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
    byClient.computeIfAbsent(pass.request.client(), _ -> new Line()).passes.add(pass);
    size++;
  }

  /** Of a client that is being refused, the newest goes first: it is least likely to be resent. */
  Pass next(Refusals refusals) {
    Map.Entry<Ref<?>, Line> first = byClient.pollFirstEntry();
    Deque<Pass> passes = first.getValue().passes;
    boolean newest = !passes.getFirst().request.patient() && refusals.isGreedy(first.getKey());
    Pass pass = newest ? passes.removeLast() : passes.removeFirst();
    if (!passes.isEmpty()) {
      byClient.putLast(first.getKey(), first.getValue());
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
    int share = size / Math.max(1, byClient.size());
    for (Map.Entry<Ref<?>, Line> entry : byClient.entrySet()) {
      Line line = entry.getValue();
      line.standingTicks = Math.min(line.standingTicks + 1, longTicks);
      boolean excessive = 2 * line.standingTicks >= longTicks && line.passes.size() >= share;
      boolean cut = (overloaded && excessive) || refusals.isGreedy(entry.getKey());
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
        refusals.refused(entry.getKey(), before - line.passes.size());
      }
    }
    byClient.values().removeIf(line -> line.passes.isEmpty());
  }
}
