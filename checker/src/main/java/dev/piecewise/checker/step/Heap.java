package dev.piecewise.checker.step;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;

/**
 * Ends a search whose heap is full. The JVM need not throw an {@link OutOfMemoryError}: it can
 * instead collect the whole heap before each allocation.
 */
public final class Heap {
  /** Beyond this share of the old generation, the JVM would do little but collect garbage. */
  private static final double FULL = 0.9;

  private static final List<MemoryPoolMXBean> POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(MemoryPoolMXBean::isCollectionUsageThresholdSupported)
          .toList();

  private static final long OLD_GENERATION_BYTES =
      POOLS.stream()
          .filter(MemoryPoolMXBean::isUsageThresholdSupported)
          .mapToLong(pool -> pool.getUsage().getMax())
          .filter(most -> most > 0)
          .max()
          .orElse(Runtime.getRuntime().maxMemory());

  private Heap() {}

  public static void requireRoom() {
    if (wasFull()) {
      requireAfterCollection(0); // The last reading may be from before an earlier search ended.
    }
  }

  /** An array that does not fit in the old generation stays in the young one, and may fill it. */
  public static void requireRoomFor(long bytes) {
    Runtime runtime = Runtime.getRuntime();
    if (isTooMuch(runtime.totalMemory() - runtime.freeMemory() + bytes)) {
      requireAfterCollection(bytes);
    }
  }

  /** Whether it was full after the last collection. */
  static boolean wasFull() {
    return isTooMuch(survivingBytes());
  }

  private static void requireAfterCollection(long moreBytes) {
    System.gc();
    if (isTooMuch(survivingBytes() + moreBytes)) {
      throw new SearchInconclusive(ResourceLimits.OUT_OF_MEMORY);
    }
  }

  private static long survivingBytes() {
    long bytes = 0;
    for (MemoryPoolMXBean pool : POOLS) {
      bytes += pool.getCollectionUsage().getUsed();
    }
    return bytes;
  }

  private static boolean isTooMuch(long bytes) {
    return bytes > FULL * OLD_GENERATION_BYTES;
  }
}
