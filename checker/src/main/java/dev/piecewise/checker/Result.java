package dev.piecewise.checker;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What a check found, and how far it looked.
 *
 * @param states distinct states of the last exhaustive pass
 * @param storedBytes the memory that those states took, with all that a trace needs
 * @param schedules random runs
 * @param steps steps in those runs
 * @param cutBy the bounds that kept some step from being taken
 * @param summary one sentence on what was covered
 */
public record Result(
    Check check,
    Verdict verdict,
    long states,
    long storedBytes,
    long schedules,
    long steps,
    double seconds,
    List<String> cutBy,
    String summary,
    Optional<Violation> violation,
    Optional<Path> trace) {

  /** In a summary, what follows this was not reached. */
  public static final String PARTIAL = "partial: the time ended before ";

  private static final int MOST_LINES = 14;
  private static final int LAST_LINES = 3;
  private static final int LONGEST_LINE = 300;

  /** Whether it is a sample that has not reached all of its check's goals. */
  public boolean isPartial() {
    return verdict.passed() && summary.contains(PARTIAL);
  }

  /** The same search, made inconclusive for a reason. */
  public Result doubted(String why) {
    String found = violation.map(it -> "; it ended in \"" + it.headline() + "\"").orElse("");
    return new Result(
        check,
        Verdict.INCONCLUSIVE,
        states,
        storedBytes,
        schedules,
        steps,
        seconds,
        cutBy,
        summary + found + "; " + why,
        Optional.empty(),
        trace);
  }

  /** A report for people. The trace has what is too long for it. */
  public String report() {
    return report("./piecewise replay ");
  }

  /** The same, with what goes before a trace's path in the command that replays it. */
  public String report(String replay) {
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%-12s %s (%.1f s): %s",
                verdict.name().toLowerCase(Locale.ROOT),
                check.name(),
                seconds,
                summary));
    violation.ifPresent(
        found -> {
          text.append("\n  ")
              .append(found.headline())
              .append("\n  blames: ")
              .append(found.blames());
          brief(found.detail()).forEach(line -> text.append("\n  ").append(line));
        });
    trace.ifPresent(file -> text.append("\n  replay: ").append(replay).append(file));
    return text.toString();
  }

  private List<String> brief(String detail) {
    var lines = new ArrayList<>(detail.lines().toList());
    if (trace.isPresent()) {
      lines.replaceAll(Result::clipped);
      if (lines.size() > MOST_LINES) {
        List<String> middle = lines.subList(MOST_LINES - LAST_LINES - 1, lines.size() - LAST_LINES);
        String note = "  ... and " + middle.size() + " more lines in the trace";
        middle.clear();
        middle.add(note);
      }
    }
    return lines;
  }

  /** A message's address is at the end. */
  private static String clipped(String line) {
    return line.codePointCount(0, line.length()) <= LONGEST_LINE
        ? line
        : line.substring(0, line.offsetByCodePoints(0, LONGEST_LINE * 3 / 4))
            + " ... "
            + line.substring(line.offsetByCodePoints(line.length(), -LONGEST_LINE / 5));
  }
}
