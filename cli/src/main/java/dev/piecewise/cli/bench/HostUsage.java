package dev.piecewise.cli.bench;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How this machine's processors were used during a run.
 *
 * @param stolenCores what its hypervisor gave to others, on average
 * @param busiestThread the share of one core that the busiest thread of any local node used
 * @param microsPerCommit the local nodes' CPU time, by the names of their threads without numbers
 */
public record HostUsage(
    double stolenCores, double busiestThread, Map<String, Double> microsPerCommit) {
  public static final HostUsage UNKNOWN = new HostUsage(0, 0, Map.of());

  private static final int STEAL_FIELD = 8;
  private static final long NANOS_PER_TICK = 10_000_000;

  record ThreadTime(String name, long nanos) {}

  /** Totals since the machine or the thread started. */
  record Sample(long atNanos, long stolenNanos, Map<String, ThreadTime> threads) {
    static Sample of(List<Long> pids) {
      var threads = new HashMap<String, ThreadTime>();
      for (long pid : pids) {
        File[] tasks = new File("/proc/" + pid + "/task").listFiles();
        for (File task : tasks == null ? new File[0] : tasks) {
          String name = read(task.toPath().resolve("comm")).replaceAll("[-#:. \\d\n]+$", "");
          long nanos = field(task.toPath().resolve("schedstat"), 0);
          threads.put(task.getName(), new ThreadTime(name, nanos));
        }
      }
      long stolen = NANOS_PER_TICK * field(Path.of("/proc/stat"), STEAL_FIELD);
      return new Sample(System.nanoTime(), stolen, threads);
    }

    private static long field(Path file, int index) {
      String[] fields = read(file).split("\\s+", index + 2);
      return fields.length > index + 1 ? Long.parseLong(fields[index]) : 0;
    }

    /** Empty if the thread has ended, or there is no {@code /proc}. */
    private static String read(Path file) {
      try {
        return Files.readString(file);
      } catch (IOException _) {
        return "";
      }
    }
  }

  static HostUsage between(Sample before, Sample after, long commits) {
    double elapsed = (double) (after.atNanos - before.atNanos);
    var micros = new TreeMap<String, Double>();
    long most = 0;
    for (var thread : after.threads.entrySet()) {
      ThreadTime earlier = before.threads.get(thread.getKey());
      long nanos = thread.getValue().nanos - (earlier == null ? 0 : earlier.nanos);
      micros.merge(thread.getValue().name, nanos / 1e3 / Math.max(1, commits), Double::sum);
      most = Math.max(most, nanos);
    }
    micros.values().removeIf(it -> it < 1);
    return new HostUsage(
        (after.stolenNanos - before.stolenNanos) / elapsed, most / elapsed, micros);
  }

  void print(PrintWriter out) {
    if (!microsPerCommit.isEmpty()) {
      out.printf(
          "By thread: %s. The busiest was %.0f%% busy. Stolen cores: %.1f.%n",
          microsPerCommit.entrySet().stream()
              .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
              .map(it -> "%s %.0f".formatted(it.getKey(), it.getValue()))
              .collect(Collectors.joining(", ")),
          100 * busiestThread,
          stolenCores);
    }
  }
}
