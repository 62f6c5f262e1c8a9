package dev.piecewise.runtime;

import java.util.Arrays;

/**
 * One loop's timers, in a binary heap. Most are cancelled or replaced long before they are due, so
 * each knows its place and leaves at once.
 */
final class Timers {
  private TimerEvent[] heap = new TimerEvent[64];
  private int size;

  /** Null if there is none. */
  TimerEvent earliest() {
    return heap[0];
  }

  void add(TimerEvent timer) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    settle(timer, size++);
  }

  void remove(TimerEvent timer) {
    int index = timer.heapIndex;
    TimerEvent last = heap[--size];
    heap[size] = null;
    timer.heapIndex = TimerEvent.NOWHERE;
    if (index < size) {
      settle(last, index);
    }
  }

  /** Fills a hole, having moved it up or down to where the timer belongs. */
  private void settle(TimerEvent timer, int start) {
    int hole = start;
    while (hole > 0 && isBefore(timer, heap[(hole - 1) / 2])) {
      hole = move((hole - 1) / 2, hole);
    }
    for (int child = 2 * hole + 1; child < size; child = 2 * hole + 1) {
      if (child + 1 < size && isBefore(heap[child + 1], heap[child])) {
        child++;
      }
      if (!isBefore(heap[child], timer)) {
        break;
      }
      hole = move(child, hole);
    }
    heap[hole] = timer;
    timer.heapIndex = hole;
  }

  private int move(int from, int to) {
    heap[to] = heap[from];
    heap[to].heapIndex = to;
    return from;
  }

  private static boolean isBefore(TimerEvent one, TimerEvent other) {
    return one.deadlineNanos - other.deadlineNanos < 0;
  }
}
