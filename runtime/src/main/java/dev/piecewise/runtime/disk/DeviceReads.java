package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells a thread that waited for a device from one that waited for a processor. */
final class DeviceReads {
  private static final Path COUNTERS = Path.of("/proc/thread-self/io");
  private static final ThreadLocal<String> lastCount = new ThreadLocal<>();

  private DeviceReads() {}

  /** Whether this thread has read from a device since it last asked. True if that is unknown. */
  static boolean sinceLastAsked() {
    try {
      for (String line : Files.readAllLines(COUNTERS)) {
        if (line.startsWith("read_bytes:")) {
          boolean hasChanged = !line.equals(lastCount.get());
          lastCount.set(line);
          return hasChanged;
        }
      }
    } catch (IOException _) {
      // Only Linux keeps the count.
    }
    return true;
  }
}
