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
  private final SequencedMap<Ref<?>, Deque<Pass>> byClient = new LinkedHashMap<>();

  boolean isEmpty() {
    return byClient.isEmpty();
  }

  void add(Pass pass) {
    byClient.computeIfAbsent(pass.request.client(), _ -> new ArrayDeque<>(4)).add(pass);
  }

  Pass next() {
    Map.Entry<Ref<?>, Deque<Pass>> first = byClient.pollFirstEntry();
    Pass pass = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      byClient.putLast(first.getKey(), first.getValue());
    }
    return pass;
  }

  /** Ages every request by a tick, and hands over those that have waited for {@code mostTicks}. */
  void tick(int mostTicks, Consumer<Pass> overdue) {
    for (Deque<Pass> passes : byClient.values()) {
      for (int left = passes.size(); left > 0; left--) {
        Pass pass = passes.removeFirst();
        if (++pass.ticks < mostTicks) {
          passes.addLast(pass);
        } else {
          overdue.accept(pass);
        }
      }
    }
    byClient.values().removeIf(Deque::isEmpty);
  }
}
