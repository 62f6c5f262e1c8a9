package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.LoadStatistics.Second;
import dev.piecewise.audit.ledger.Tick;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A run second by second, in little space. */
final class Sparkline {
  private static final int SECONDS_IN_A_ROW = 30;

  private Sparkline() {}

  static void print(LoadStatistics loadStatistics, PrintWriter out) {
    List<Second> seconds = loadStatistics.timeline();
    out.println("Each second: thousands of commits, and the p99 and longest wait in ms.");
    for (int from = 0; from < seconds.size(); from += SECONDS_IN_A_ROW) {
      int to = Math.min(seconds.size(), from + SECONDS_IN_A_ROW);
      out.printf("%3ds%s%n", from, row(from, to, at -> seconds.get(at).committed() / 1e3));
      out.printf(" p99%s%n", row(from, to, at -> seconds.get(at).p99Ms()));
      out.printf(" max%s%n", row(from, to, at -> longestMs(loadStatistics.ticks(), at)));
    }
  }

  private static double longestMs(List<Tick> ticks, int second) {
    return ticks.subList(second * Tick.PER_SECOND, (second + 1) * Tick.PER_SECOND).stream()
        .mapToDouble(Tick::longestMs)
        .max()
        .orElseThrow();
  }

  private static String row(int from, int to, IntToDoubleFunction value) {
    return IntStream.range(from, to)
        .mapToObj(second -> " %3.0f".formatted(value.applyAsDouble(second)))
        .collect(Collectors.joining());
  }
}
