package dev.piecewise.runner;

import static java.util.stream.Collectors.joining;

import dev.piecewise.runner.Outcome.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Says how a run goes, on the terminal and in its folder. */
final class Report {
  private static final int LINES_AT_EACH_END = 14;
  private static final int SLOWEST = 10;
  private static final Pattern TEST_LINE = Pattern.compile("\\w+Test\\.java:\\d+");

  /** These rows of a status come first and say least. */
  private static final Pattern NODE_THAT_IS_UP =
      Pattern.compile("(?m)^(node +state| *\\d+ +up) .*");

  private final PrintWriter out;
  private final Path folder;
  private final boolean skipsFail;
  private final long began = System.nanoTime();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final Map<String, Cost> costs = new HashMap<>();

  Report(PrintWriter out, Path folder, boolean skipsFail) {
    this.out = out;
    this.folder = folder;
    this.skipsFail = skipsFail;
  }

  void say(String line) {
    out.println(line);
    out.flush();
    try {
      Files.write(
          folder.resolve("summary.txt"),
          (line + "\n").getBytes(StandardCharsets.UTF_8),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  String clock() {
    long seconds = (System.nanoTime() - began) / 1_000_000_000;
    return String.format(Locale.ROOT, "%2d:%02d", seconds / 60, seconds % 60);
  }

  void add(List<Outcome> news, Path log) {
    String lastDetail = "";
    for (Outcome outcome : news) {
      outcomes.add(outcome);
      if (outcome.verdict() != Verdict.PASSED) {
        say(
            "%s %s %s (%s)"
                .formatted(clock(), outcome.verdict(), outcome.name(), log.getFileName()));
        if (!outcome.detail().equals(lastDetail)) {
          excerpt(outcome.detail()).forEach(line -> say("      | " + line));
        }
        lastDetail = outcome.detail();
      }
    }
  }

  /** The start and the end, since a long message may have its point in either. */
  private static List<String> excerpt(String detail) {
    List<String> lines =
        detail
            .lines()
            .filter(
                line ->
                    !line.matches("\\s+at (org\\.junit|java\\.base|dev\\.piecewise\\.runner).*"))
            .map(line -> line.substring(0, Math.min(line.length(), 300)))
            .toList();
    if (lines.size() <= 2 * LINES_AT_EACH_END) {
      return lines;
    }
    var ends = new ArrayList<>(lines.subList(0, LINES_AT_EACH_END));
    ends.add("...");
    ends.addAll(lines.subList(lines.size() - LINES_AT_EACH_END, lines.size()));
    return ends;
  }

  /** Writes the times after each job, so that a run that is cut short leaves them too. */
  void add(Map<Case, Cost> measured) throws IOException {
    measured.forEach(
        (test, cost) ->
            costs.merge(test.name(), cost, (one, other) -> one.then(other).sharedBy(2)));
    new Times(costs).write(folder.resolve("times.txt"));
  }

  /** Returns whether the run has passed. */
  boolean conclude() {
    say("\nThe slowest:");
    costs.entrySet().stream()
        .sorted(Comparator.comparingDouble(entry -> -entry.getValue().seconds()))
        .limit(SLOWEST)
        .forEach(entry -> say("%6.0f s  %s".formatted(entry.getValue().seconds(), entry.getKey())));
    say("");
    for (Verdict verdict : List.of(Verdict.values()).reversed()) {
      if (verdict != Verdict.PASSED) {
        outcomes.stream().filter(outcome -> outcome.verdict() == verdict).forEach(this::sayBriefly);
      }
    }
    long unproven = count(Verdict.SKIPPED) + count(Verdict.STARVED);
    if (unproven > 0) {
      say(unproven + " skipped or starved, which counts as failing only with CI=true.");
    }
    long failed = count(Verdict.FAILED) + (skipsFail ? unproven : 0);
    say("The tests took " + clock().strip() + ". Logs and times are in " + folder + ".");
    say(count(Verdict.PASSED) + " passed, " + failed + " failed");
    return failed == 0;
  }

  /** Some CI systems show only the last lines, so those say why and where each test failed. */
  private void sayBriefly(Outcome outcome) {
    say(outcome.verdict() + " " + outcome.name());
    if (outcome.verdict() == Verdict.FAILED) {
      String whole = outcome.detail().split("\n\\s+at ", 2)[0];
      String message = NODE_THAT_IS_UP.matcher(whole).replaceAll("").replaceAll("\\s+", " ");
      String places =
          TEST_LINE
              .matcher(outcome.detail())
              .results()
              .limit(3)
              .map(MatchResult::group)
              .collect(joining(" "));
      say("  %s %.1200s".formatted(places, message.replaceFirst("^[a-z0-9.]+", "")));
    }
  }

  private long count(Verdict verdict) {
    return outcomes.stream().filter(outcome -> outcome.verdict() == verdict).count();
  }
}
