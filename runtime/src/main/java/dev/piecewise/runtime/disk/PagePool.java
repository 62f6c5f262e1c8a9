package dev.piecewise.runtime.disk;

import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * The arrays that write-back tables are done with. Each table lives for most of a minute, so new
 * ones would fill the old generation, at several megabytes a second. Thread-safe.
 */
final class PagePool {
  static final int BITS = 15;
  static final int BYTES = 1 << BITS;

  private final Queue<byte[]> spare;

  PagePool(long mostSpareBytes) {
    spare = new ArrayBlockingQueue<>(Math.toIntExact(mostSpareBytes / BYTES + 1));
  }

  /** It may hold anything. */
  byte[] take(int size) {
    byte[] used = size == BYTES ? spare.poll() : null;
    return used != null ? used : new byte[size];
  }

  void giveBack(byte[] page) {
    if (page.length == BYTES) {
      spare.offer(page);
    }
  }
}
