package dev.piecewise.runner.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runner.worker.Event.Status;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** Runs some tests one after another, and writes an {@link Event} as each ends. */
public final class Worker implements TestExecutionListener {
  private static final double TICKS_PER_SECOND = 100;

  private final PrintStream log = System.out;
  private final PrintStream events;
  private long lastNanos = System.nanoTime();
  private double lastCpuSeconds = cpuSeconds();

  private Worker(PrintStream events) {
    this.events = events;
  }

  /** Takes a file of unique ids, and the file to write. */
  public static void main(String[] arguments) throws IOException {
    List<String> ids =
        Files.readAllLines(Path.of(arguments[0])).stream()
            .flatMap(line -> Lines.split(line).stream())
            .toList();
    try (var events = new PrintStream(arguments[1], UTF_8)) {
      LauncherFactory.create().execute(requestFor(ids).build(), new Worker(events));
    }
    System.exit(0);
  }

  static LauncherDiscoveryRequestBuilder requestFor(List<String> ids) {
    return LauncherDiscoveryRequestBuilder.request()
        .selectors(ids.stream().map(DiscoverySelectors::selectUniqueId).toList())
        // Tests that run side by side would share the job's cores.
        .configurationParameter("junit.jupiter.execution.parallel.enabled", "false");
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    log.println(LocalTime.now(ZoneId.systemDefault()) + " " + test.getDisplayName());
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    ended(test, Status.SKIPPED, reason);
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case SUCCESSFUL -> ended(test, Status.PASSED, "");
      case ABORTED ->
          ended(test, Status.SKIPPED, result.getThrowable().map(Throwable::getMessage).orElse(""));
      case FAILED -> {
        var trace = new StringWriter();
        result.getThrowable().ifPresent(it -> it.printStackTrace(new PrintWriter(trace)));
        ended(test, Status.FAILED, trace.toString());
      }
    }
  }

  private void ended(TestIdentifier test, Status status, String detail) {
    if (status != Status.PASSED) {
      log.println(status + " " + test.getDisplayName() + ": " + detail);
    }
    long nanos = System.nanoTime();
    double cpuSeconds = cpuSeconds();
    var event =
        new Event(
            test.getUniqueId(),
            Found.labelOf(test.getDisplayName()),
            test.isTest(),
            status,
            (nanos - lastNanos) / 1e9,
            cpuSeconds - lastCpuSeconds,
            detail);
    events.println(event.toLine());
    events.flush();
    lastNanos = nanos;
    lastCpuSeconds = cpuSeconds;
  }

  /** The sum of utime, stime, cutime and cstime, as proc(5) calls them. */
  private static double cpuSeconds() {
    try {
      String stat = Files.readString(Path.of("/proc/self/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return Arrays.stream(fields, 11, 15).mapToLong(Long::parseLong).sum() / TICKS_PER_SECOND;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
