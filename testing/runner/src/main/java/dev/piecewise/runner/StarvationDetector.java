package dev.piecewise.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when something else has taken a job's cores. Some tests watch for a few seconds that a
 * cluster does nothing wrong, and would pass if it did nothing at all.
 *
 * <p>A job that overloads its own cores has threads that wait for one too, but then it is using
 * them. So a job is starved while its threads wait and yet it gets little of its cores.
 */
final class StarvationDetector {
  /** Less than the shortest such watch, which is of five seconds. */
  private static final double LIMIT_SECONDS = 4;

  private static final double LEAST_SHARE = 1 / 3.0;

  /** How long a thread has run, and how long it has waited for a core. */
  record Usage(double ranSeconds, double waitedSeconds) {}

  private final int cores;
  private Map<String, Usage> before = Map.of();
  private double lastSeconds;
  private double starvedSeconds;

  StarvationDetector(int cores) {
    this.cores = cores;
  }

  /** Takes the usage of each thread so far. Returns true once the limit is reached. */
  boolean isStarved(double seconds, Map<String, Usage> threads) {
    double ran = 0;
    double waited = 0;
    for (var thread : threads.entrySet()) {
      Usage earlier = before.getOrDefault(thread.getKey(), new Usage(0, 0));
      ran += thread.getValue().ranSeconds() - earlier.ranSeconds();
      waited += thread.getValue().waitedSeconds() - earlier.waitedSeconds();
    }
    double interval = seconds - lastSeconds;
    boolean starved = waited > cores * interval && ran < LEAST_SHARE * cores * interval;
    starvedSeconds = starved ? starvedSeconds + interval : 0;
    before = threads;
    lastSeconds = seconds;
    return starvedSeconds >= LIMIT_SECONDS;
  }

  static Map<String, Usage> threadsOf(List<ProcessHandle> processes) {
    var threads = new HashMap<String, Usage>();
    for (ProcessHandle process : processes) {
      File[] tasks = new File("/proc/" + process.pid() + "/task").listFiles();
      for (File task : tasks == null ? new File[0] : tasks) {
        try {
          String[] nanos = Files.readString(Path.of(task.getPath(), "schedstat")).split(" ", -1);
          threads.put(
              task.getName(),
              new Usage(Long.parseLong(nanos[0]) / 1e9, Long.parseLong(nanos[1]) / 1e9));
        } catch (IOException _) {
          // It has just ended.
        }
      }
    }
    return threads;
  }
}
