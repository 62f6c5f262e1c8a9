package dev.piecewise.runner;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What Linux has counted so far for a tree of processes, in seconds.
 *
 * @param ran with the threads and processes that have ended
 * @param waited for a core, by each living thread. Linux keeps that of no other
 * @param stolen from the tree's cores, by a hypervisor
 * @param idle of the tree's cores
 */
record CpuUsage(double clock, double ran, Map<String, Double> waited, double stolen, double idle) {
  private static final double TICKS_IN_A_SECOND = 100;

  /** Of a core's line in proc_stat(5). */
  private static final int IDLE_FIELD = 4;

  private static final int STEAL_FIELD = 8;

  /** Throws if a process ends meanwhile, since its parent may or may not have shown its time. */
  static CpuUsage of(ProcessHandle root, List<Integer> cores) throws IOException {
    List<String> folders =
        Stream.concat(Stream.of(root), root.descendants()).map(it -> "/proc/" + it.pid()).toList();
    double clock = System.nanoTime() / 1e9;
    double ran = 0;
    for (String folder : folders) {
      ran += ranWithReapedChildren(Path.of(folder, "stat"));
    }
    double stolen = timeOf(cores, STEAL_FIELD);
    double idle = timeOf(cores, IDLE_FIELD);
    var waited = new HashMap<String, Double>();
    for (String folder : folders) {
      File[] threads = new File(folder, "task").listFiles();
      for (File thread : threads == null ? new File[0] : threads) {
        try {
          String[] nanos = Files.readString(Path.of(thread.getPath(), "schedstat")).split(" ", -1);
          waited.put(thread.getName(), Long.parseLong(nanos[1]) / 1e9);
        } catch (IOException _) {
          // It has just ended.
        }
      }
    }
    return new CpuUsage(clock, ran, waited, stolen, idle);
  }

  double waitedSince(CpuUsage earlier) {
    return waited.entrySet().stream()
        .mapToDouble(it -> it.getValue() - earlier.waited.getOrDefault(it.getKey(), 0.0))
        .sum();
  }

  /** The fields utime, stime, cutime and cstime of proc_pid_stat(5). */
  private static double ranWithReapedChildren(Path stat) throws IOException {
    String line = Files.readString(stat, StandardCharsets.ISO_8859_1);
    String[] afterTheName = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
    return Arrays.stream(afterTheName, 11, 15).mapToLong(Long::parseLong).sum() / TICKS_IN_A_SECOND;
  }

  private static double timeOf(List<Integer> cores, int field) throws IOException {
    List<String> names = cores.stream().map(core -> "cpu" + core).toList();
    return Files.readAllLines(Path.of("/proc/stat")).stream()
        .map(line -> line.split(" ", -1))
        .filter(fields -> names.contains(fields[0]))
        .mapToDouble(fields -> Long.parseLong(fields[field]) / TICKS_IN_A_SECOND)
        .sum();
  }
}
