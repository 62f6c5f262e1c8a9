package dev.piecewise.store.frontend.monitor;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What this process has used. Memory and writes are 0 where there is no {@code /proc}.
 *
 * @param writtenBytes sent towards the disk, in whole pages: the log, flushes and compactions
 * @param systemCpuMillis the part of {@code cpuMillis} that was spent in the kernel
 */
public record ResourceUsage(
    long cpuMillis,
    long residentBytes,
    long peakResidentBytes,
    long writtenBytes,
    long systemCpuMillis) {
  public static ResourceUsage now() {
    return of(ProcessHandle.current());
  }

  public static ResourceUsage of(ProcessHandle process) {
    long systemCpuMillis = systemCpuMillis(process);
    return new ResourceUsage(
        process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        1024 * field(process, "status", "VmRSS:"),
        1024 * field(process, "status", "VmHWM:"),
        field(process, "io", "write_bytes:"),
        systemCpuMillis);
  }

  /** The 15th field of {@code stat}, in hundredths of a second. The 2nd may hold spaces. */
  private static long systemCpuMillis(ProcessHandle process) {
    try {
      String stat = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
      return 10 * Long.parseLong(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[13]);
    } catch (IOException _) {
      return 0;
    }
  }

  private static long field(ProcessHandle process, String file, String label) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid(), file)).stream()
          .filter(line -> line.startsWith(label))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
