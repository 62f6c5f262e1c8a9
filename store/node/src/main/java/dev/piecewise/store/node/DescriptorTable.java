package dev.piecewise.store.node;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;

/**
 * Linux doubles a process's table of descriptors whenever it is full, and never shrinks it. The
 * thread that opened the file or socket meanwhile waits for tens of milliseconds.
 */
final class DescriptorTable {
  private static final int ENOUGH = 2_048;

  private DescriptorTable() {}

  /** Has that happen now, by opening a folder many times. It stays far from the process's limit. */
  static void grow(Path folder) throws IOException {
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix)) {
      return;
    }
    long count = Math.min(ENOUGH, unix.getMaxFileDescriptorCount() / 8);
    var opened = new ArrayList<FileChannel>();
    try {
      while (opened.size() < count) {
        opened.add(FileChannel.open(folder));
      }
    } finally {
      for (FileChannel each : opened) {
        each.close();
      }
    }
  }
}
