package dev.piecewise.checker;

import java.nio.file.Path;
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

  /** Whether it is a sample that has not reached all of its check's goals. */
  public boolean isPartial() {
    return verdict.passed() && summary.contains(PARTIAL);
  }

  /** A report for people. */
  public String report() {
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
          found.detail().lines().forEach(line -> text.append("\n  ").append(line));
        });
    trace.ifPresent(file -> text.append("\n  replay: ./piecewise replay ").append(file));
    return text.toString();
  }
}
