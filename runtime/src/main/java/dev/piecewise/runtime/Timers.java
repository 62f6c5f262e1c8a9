package dev.piecewise.runtime;

import java.util.Arrays;

/**
 * One lane's timers, in a binary heap. Most are cancelled or replaced long before they are due, so
 * each knows its place and leaves at once.
 */
final class Timers {
  private Reminder[] heap = new Reminder[64];
  private int size;

  /** Null if there is none. */
  Reminder earliest() {
    return heap[0];
  }

  void add(Reminder timer) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    settle(timer, size++);
  }

  void remove(Reminder timer) {
    int index = timer.heapIndex;
    Reminder last = heap[--size];
    heap[size] = null;
    timer.heapIndex = Reminder.NOWHERE;
    if (index < size) {
      settle(last, index);
    }
  }

  /** Fills a hole, having moved it up or down to where the timer belongs. */
  private void settle(Reminder timer, int start) {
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

  private static boolean isBefore(Reminder one, Reminder other) {
    return one.deadlineNanos - other.deadlineNanos < 0;
  }
}
