package dev.piecewise.runner;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Notices when something else has taken a job's cores. Some tests watch for a few seconds that a
 * cluster does nothing wrong, and would pass if it did nothing at all.
 *
 * <p>A job that overloads its own cores has threads that wait for one too, but then it is using
 * them. On a virtual machine, threads also wait for an idle core to wake, which nobody has taken.
 * So a job is starved while its threads wait and yet little of its cores is its own or idle.
 */
final class StarvationDetector {
  /** Less than the shortest such watch, which is of five seconds. */
  private static final double LIMIT_SECONDS = 4;

  private static final double LEAST_SHARE = 1 / 3.0;
  private static final long SAMPLE_MILLIS = 1_500;
  private static final long RESAMPLE_MILLIS = 50;

  private final List<Integer> cores;
  private CpuUsage previous;
  private CpuUsage lastUnstarved;
  private volatile String finding;

  StarvationDetector(List<Integer> cores) {
    this.cores = cores;
  }

  /**
   * Samples until the process ends. It needs a thread of its own: one that also waits for the disk
   * would take long samples, and a starvation would vanish in their average.
   */
  void watch(Process process) {
    try {
      for (long pause = 0; !process.waitFor(pause, TimeUnit.MILLISECONDS); ) {
        try {
          add(CpuUsage.of(process.toHandle(), cores));
          pause = SAMPLE_MILLIS;
        } catch (IOException _) {
          pause = RESAMPLE_MILLIS;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  void add(CpuUsage now) {
    if (previous == null || !isStarvedBetween(previous, now)) {
      lastUnstarved = now;
    }
    previous = now;
    double seconds = now.clock() - lastUnstarved.clock();
    if (seconds >= LIMIT_SECONDS) {
      finding =
          ("For %.1f s, %.1f of its threads waited for a core, yet it got only %.1f of its %d"
                  + " cores. A hypervisor took %.1f, and other programs or the kernel the rest.")
              .formatted(
                  seconds,
                  now.waitedSince(lastUnstarved) / seconds,
                  (now.ran() - lastUnstarved.ran()) / seconds,
                  cores.size(),
                  (now.stolen() - lastUnstarved.stolen()) / seconds);
    }
  }

  /** Describes the latest time that the job was starved, if it ever was. */
  Optional<String> finding() {
    return Optional.ofNullable(finding);
  }

  private boolean isStarvedBetween(CpuUsage earlier, CpuUsage later) {
    double available = cores.size() * (later.clock() - earlier.clock());
    return later.waitedSince(earlier) > available
        && later.ran() - earlier.ran() + later.idle() - earlier.idle() < LEAST_SHARE * available;
  }
}
