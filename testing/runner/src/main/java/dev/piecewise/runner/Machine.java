package dev.piecewise.runner;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the tests may use.
 *
 * @param isolates whether each job can have a network of its own, and so any port
 */
record Machine(List<Integer> cores, long mebibytes, boolean isolates) {
  /** The cores that this process may run on, and most of the memory that is free. */
  static Machine here(boolean isolates) throws IOException {
    List<Integer> cores = parseCores(field(Path.of("/proc/self/status"), "Cpus_allowed_list"));
    // A container's quota of CPU time can be less than its affinity.
    int usable = Math.min(cores.size(), Runtime.getRuntime().availableProcessors());
    return new Machine(cores.subList(0, usable), mebibytesWith(0), isolates);
  }

  /** What the tests may have in all, given what they hold now. */
  static long mebibytesWith(long held) throws IOException {
    long limit =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long free = kibibytes(Path.of("/proc/meminfo"), "MemAvailable") >> 10;
    return Math.min(limit, free + held) * 9 / 10;
  }

  /** Reads a list such as {@code 0-3,8}. */
  static List<Integer> parseCores(String list) {
    return Arrays.stream(list.split(","))
        .map(range -> Arrays.stream(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }

  static long kibibytes(Path file, String name) throws IOException {
    return Long.parseLong(field(file, name).replace(" kB", ""));
  }

  private static String field(Path file, String name) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(name + ":"))
        .map(line -> line.substring(name.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException(file + " has no " + name));
  }
}
