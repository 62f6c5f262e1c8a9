package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * So many permits, and the requests that wait for them. Clients take turns, so one that asks for
 * much delays mostly itself.
 */
final class AdmissionWindow {
  static final int NO_SHARD = -1;

  /** Timeouts leave at least one in so many permits. */
  private static final int MOST_NARROWING = CoordinatorSettings.Admission.K("N",8);

  /** The shard that it is for, or {@link #NO_SHARD}. */
  final int shard;

  /** The next client to be served is first, and so is the oldest request of each. */
  private final SequencedMap<Ref<?>, Deque<OpenRequest>> waiting = new LinkedHashMap<>();

  private int size;
  private int inUse;
  private int withheld;

  // These count from when the queue was last empty.
  private int ticks;
  private int servedAtTick;
  private int movingSinceTick;

  AdmissionWindow(int shard, int size) {
    this.shard = shard;
    this.size = size;
  }

  boolean isForAShard() {
    return shard != NO_SHARD;
  }

  void resize(int permits) {
    size = permits;
    withheld = 0;
  }

  boolean hasRoom() {
    return inUse + withheld < size;
  }

  boolean isIdle() {
    return inUse == 0 && isEmpty();
  }

  void acquire(int permits) {
    inUse += permits;
  }

  void release(int permits) {
    Require.that(inUse >= permits, "a permit is released once");
    inUse -= permits;
  }

  /**
   * Each timeout withholds a permit, and each timely vote gives one back. Only a machine or a key
   * that is very slow needs this: a whole window would take it longer than a request may.
   */
  void note(boolean isTimely) {
    withheld = Math.clamp(withheld + (isTimely ? -1 : 1), 0, size - Math.ceilDiv(size, MOST_NARROWING));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  Set<Ref<?>> waitingClients() {
    return waiting.keySet();
  }

  void add(OpenRequest open) {
    if (isEmpty()) {
      ticks = 0;
      servedAtTick = -1;
      movingSinceTick = 0;
    }
    open.queuedAtTick = ticks;
    waiting.computeIfAbsent(open.request.client(), _ -> new ArrayDeque<>(4)).add(open);
  }

  OpenRequest next() {
    Map.Entry<Ref<?>, Deque<OpenRequest>> first = waiting.firstEntry();
    OpenRequest open = first.getValue().removeFirst();
    if (first.getValue().isEmpty()) {
      waiting.remove(first.getKey());
    } else {
      waiting.putLast(first.getKey(), first.getValue());
    }
    servedAtTick = ticks;
    return open;
  }

  /** Hands over each client's oldest requests, for as long as they meet a condition. */
  void removeOldestIf(Predicate<OpenRequest> condition, Consumer<OpenRequest> taker) {
    for (Deque<OpenRequest> requests : waiting.values()) {
      while (!requests.isEmpty() && condition.test(requests.getFirst())) {
        taker.accept(requests.removeFirst());
      }
    }
    waiting.values().removeIf(Deque::isEmpty);
  }

  /** Only a window with a queue needs ticks. */
  void tick() {
    if (servedAtTick != ticks++) {
      movingSinceTick = ticks;
    }
  }

  int ticksWaitedBy(OpenRequest open) {
    return ticks - open.queuedAtTick;
  }

  int ticksSinceServed() {
    return ticks - servedAtTick;
  }

  /** For how long the queue has kept moving, and has not drained. */
  int backlogTicks() {
    return ticks - movingSinceTick;
  }
}
