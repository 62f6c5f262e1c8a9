package dev.piecewise.store.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What this process has used. Memory and writes are 0 where there is no {@code /proc}.
 *
 * @param writtenBytes sent towards the disk, in whole pages: the log, flushes and compactions
 */
public record ResourceUsage(
    long cpuMillis, long residentBytes, long peakResidentBytes, long writtenBytes) {
  static ResourceUsage now() {
    return of(ProcessHandle.current());
  }

  public static ResourceUsage of(ProcessHandle process) {
    return new ResourceUsage(
        process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        1024 * field(process, "status", "VmRSS:"),
        1024 * field(process, "status", "VmHWM:"),
        field(process, "io", "write_bytes:"));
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
