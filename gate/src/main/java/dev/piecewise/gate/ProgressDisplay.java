package dev.piecewise.gate;

import java.io.PrintStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Shows how far the running checks are. On a terminal that is a few lines below the results, which
 * are drawn again and again. Anywhere else the same lines are printed now and then. Thread-safe.
 */
final class ProgressDisplay implements AutoCloseable {
  private static final int MOST_CHECKS_SHOWN = 5;
  private static final Duration LIVE_PERIOD = Duration.ofMillis(250);
  private static final Duration PLAIN_PERIOD = Duration.ofSeconds(10);

  // A line that wrapped would spoil the count of lines to erase.
  private static final String WRAP_OFF = "\033[?7l";
  private static final String WRAP_ON = "\033[?7h";

  /** A check that is silent for so long has ended, and waits its turn to be printed. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private record Report(String line, long nanos) {}

  private final PrintStream out;
  private final boolean live;
  private final int checks;
  private final LongSupplier nanos;
  private final long startNanos;
  private final Map<String, Report> running = new LinkedHashMap<>();
  private long shownNanos;
  private int done;
  private int drawn;

  ProgressDisplay(PrintStream out, boolean live, int checks, LongSupplier nanos) {
    this.out = out;
    this.live = live;
    this.checks = checks;
    this.nanos = nanos;
    startNanos = nanos.getAsLong();
    shownNanos = startNanos;
  }

  static ProgressDisplay onStandardError(int checks) {
    boolean terminal = Boolean.getBoolean("piecewise.terminal");
    return new ProgressDisplay(System.err, terminal, checks, System::nanoTime);
  }

  synchronized void update(String check, String line) {
    running.put(check, new Report(line, nanos.getAsLong()));
    if (nanos.getAsLong() - shownNanos >= (live ? LIVE_PERIOD : PLAIN_PERIOD).toNanos()) {
      show();
    }
  }

  /** Takes a check off the board, which keeps out of the way while its result is printed. */
  synchronized void finish(String check, Runnable print) {
    running.remove(check);
    done++;
    boolean wasDrawn = drawn > 0;
    close();
    print.run();
    if (wasDrawn) {
      show();
    }
  }

  private void show() {
    shownNanos = nanos.getAsLong();
    running.values().removeIf(report -> shownNanos - report.nanos > SILENCE.toNanos());
    String heading =
        "%d of %d checks done after %d s, %d running"
            .formatted(
                done,
                checks,
                Duration.ofNanos(shownNanos - startNanos).toSeconds(),
                running.size());
    List<String> lines =
        Stream.concat(
                Stream.of(heading),
                running.values().stream().limit(MOST_CHECKS_SHOWN).map(it -> "  " + it.line))
            .toList();
    String text = String.join("\n", lines) + "\n";
    out.print(live ? erasure() + WRAP_OFF + text + WRAP_ON : text);
    out.flush();
    drawn = live ? lines.size() : 0;
  }

  /** Goes up so many lines, and clears all below. */
  private String erasure() {
    return drawn == 0 ? "" : "\033[" + drawn + "A\033[J";
  }

  @Override
  public synchronized void close() {
    out.print(erasure());
    out.flush();
    drawn = 0;
  }
}
