package dev.piecewise.runtime;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bytes that any number of a node's machines draw on, from any threads. Fixed parts would not do:
 * with many machines, each part would be smaller than one request.
 *
 * <p>Large work may fill three quarters of it, so that it cannot keep small work out. A machine
 * that holds next to nothing may always take on small work.
 */
public final class MemoryPool {
  /** Shares are counted in steps of this size, so ordinary traffic seldom writes what is shared. */
  static final long SMALL_BYTES = 16 << 10;

  private final long limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicInteger shares = new AtomicInteger();

  public MemoryPool(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The size of the smallest pool in which so much large work fits. */
  public static long sizeFor(long workBytes) {
    return Math.ceilDiv(workBytes, 3) * 4;
  }

  /** Counts bytes that no machine holds, or takes them off again if the number is negative. */
  void add(long bytes) {
    heldBytes.addAndGet(bytes);
  }

  Share newShare() {
    shares.incrementAndGet();
    return new Share();
  }

  /** One machine's part. Used only on its thread. */
  final class Share {
    private long countedBytes;

    long evenBytes() {
      return limitBytes / shares.get();
    }

    void close() {
      nowHolds(0);
      shares.decrementAndGet();
    }

    boolean tryToReserve(long bytes) {
      if (bytes < SMALL_BYTES) {
        return countedBytes == 0 || heldBytes.get() < limitBytes;
      }
      long most = limitBytes / 4 * 3 - bytes;
      boolean fits = heldBytes.getAndUpdate(held -> held <= most ? held + bytes : held) <= most;
      countedBytes += fits ? bytes : 0;
      return fits;
    }

    void nowHolds(long bytes) {
      long rounded = bytes - bytes % SMALL_BYTES;
      if (rounded != countedBytes) {
        heldBytes.addAndGet(rounded - countedBytes);
        countedBytes = rounded;
      }
    }
  }
}
