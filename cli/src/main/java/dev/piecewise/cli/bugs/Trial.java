package dev.piecewise.cli.bugs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * One search for one planted bug, in a process of its own.
 *
 * @param check the check that was violated, or null
 * @param replays whether that check's trace showed the violation again in a fresh process
 * @param trace that trace, or null unless it replays
 * @param seconds from the start of the process to the violation, or to the end of the search
 * @param cpuSeconds what the whole process used meanwhile, its compilers and collectors included
 * @param steps of all its checks, with one for each state of an exhaustive search
 * @param searchSeconds what their threads had of the time
 * @param overdue whether it came to a violation, which there was no time left to replay
 */
record Trial(
    long seed,
    String verdict,
    String check,
    String violation,
    boolean replays,
    Path trace,
    double seconds,
    double cpuSeconds,
    long steps,
    double searchSeconds,
    boolean overdue) {

  private static final Pattern OVERDUE =
      Pattern.compile("it ended in .* before a replay in another JVM");

  /** What to run: some arguments of {@code check}, for a time. */
  record Search(List<String> selection, Duration time, int threads) {}

  static Trial run(Overlay planted, Search search, long seed, Path folder)
      throws IOException, InterruptedException {
    var arguments = new ArrayList<>(List.of("check", "--all", "--no-diagnosis", "--json"));
    arguments.addAll(List.of("--time", search.time.toMillis() + "ms", "--seed", "" + seed));
    arguments.addAll(List.of("--threads", "" + search.threads, "--traces", folder.toString()));
    arguments.addAll(List.of("--verdicts", folder.resolve("verdicts").toString()));
    arguments.addAll(List.of("--overtime", "0s")); // What is found late is not found in the time.
    arguments.addAll(search.selection);
    Path output = folder.resolve("output");
    run(planted, arguments, output);
    JsonNode report = new ObjectMapper().readTree(output.toFile());
    if (!report.has("verdict")) {
      throw new Exit(
          Exit.FAILED, "a search gave no verdict: " + Files.readString(errorsOf(output)));
    }
    JsonNode failed =
        report
            .get("checks")
            .valueStream()
            .filter(check -> check.get("result").asText().equals("violated"))
            .max(
                (one, other) -> Boolean.compare(one.hasNonNull("trace"), other.hasNonNull("trace")))
            .orElse(null);
    boolean replays =
        failed != null
            && failed.hasNonNull("trace")
            && run(planted, List.of("replay", failed.get("trace").asText()), output) == Exit.FAILED
            && Files.readString(output).contains("The violation recurs.");
    return new Trial(
        seed,
        report.get("verdict").asText(),
        failed == null ? null : failed.get("name").asText(),
        failed == null ? null : failed.get("violation").asText(),
        replays,
        replays ? Path.of(failed.get("trace").asText()) : null,
        report.path("search_seconds").asDouble(),
        report.path("search_cpu_seconds").asDouble(),
        (long) (sum(report, "steps") + sum(report, "states")),
        sum(report, "seconds"),
        report.findValuesAsText("covered").stream().anyMatch(OVERDUE.asPredicate()));
  }

  private static double sum(JsonNode report, String field) {
    return report.get("checks").valueStream().mapToDouble(it -> it.get(field).asDouble()).sum();
  }

  private static int run(Overlay planted, List<String> arguments, Path output)
      throws IOException, InterruptedException {
    Process child =
        Bugs.verb(planted, arguments)
            .redirectOutput(output.toFile())
            .redirectError(errorsOf(output).toFile())
            .start();
    try {
      return child.waitFor();
    } finally {
      child.destroyForcibly();
    }
  }

  private static Path errorsOf(Path output) {
    return output.resolveSibling("errors");
  }

  boolean raisedAlarm() {
    return check != null;
  }

  void describe(ObjectNode into) {
    into.put("seed", seed)
        .put("verdict", verdict)
        .put("check", check)
        .put("violation", violation)
        .put("replays", replays)
        .put("seconds", seconds)
        .put("cpu_seconds", cpuSeconds);
  }

  @Override
  public String toString() {
    String outcome =
        raisedAlarm()
            ? check + ", " + violation + (replays ? "" : " (no trace that replays)")
            : verdict;
    return String.format(
        Locale.ROOT, "seed %d, %.1f s, %.1f s of CPU: %s", seed, seconds, cpuSeconds, outcome);
  }
}
