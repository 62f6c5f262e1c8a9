package dev.piecewise.cli.check;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.cli.Exit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the proof plan, or some checks. */
@Command(name = "check", description = "Runs the proof plan, or the named checks.")
public final class CheckCommand implements Callable<Integer> {
  /**
   * Exhaustive searches go first, and may take this much of the time if deep ones are to follow.
   */
  private static final double EXHAUSTIVE_SHARE = 0.85;

  @Parameters(
      paramLabel = "NAME",
      description = "A check, a plan, or the first part of checks' names.")
  private List<String> names = List.of();

  @Option(
      names = "--time",
      description =
          "The time for all checks together, such as 60s. Deep searches use it up. Without it each"
              + " check runs as declared.")
  private Duration time;

  @Option(names = "--threads", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "For the random strategies. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--all", description = "Ignore remembered verdicts. None are remembered yet.")
  boolean all;

  @Option(names = "--whole", description = "The control: real components together, without models.")
  private boolean whole;

  @Option(names = "--list", description = "List the checks instead of running them.")
  private boolean list;

  @Option(
      names = "--json",
      description = "Print one JSON document; progress goes to standard error.")
  private boolean json;

  @Option(names = "--traces", description = "Where traces go. Default: ${DEFAULT-VALUE}.")
  private Path traces = Options.standard().traces();

  private final ObjectNode document = new ObjectMapper().createObjectNode();

  @Override
  public Integer call() {
    if (threads < 1) {
      throw new Exit(Exit.BAD_INPUT, "--threads must be at least 1.");
    }
    try {
      var catalogue = new Catalogue(Suite.all());
      List<Catalogue.Entry> selected =
          list && names.isEmpty() && !whole
              ? catalogue.all()
              : catalogue.select(names, whole ? Check.Occasion.CONTROL : Check.Occasion.ALWAYS);
      if (selected.isEmpty()) {
        throw new Exit(Exit.BAD_INPUT, "there is no such check to run. See check --list.");
      }
      int code = list ? list(selected) : check(selected, catalogue.plansWithin(selected));
      if (json) {
        System.out.println(document.toPrettyString());
      }
      return code;
    } catch (CompositionError error) {
      throw new Exit(Exit.FAILED, error.getMessage());
    }
  }

  private int list(List<Catalogue.Entry> selected) {
    ArrayNode checks = document.putArray("checks");
    for (Catalogue.Entry entry : selected) {
      Check check = entry.check();
      checks
          .addObject()
          .put("name", check.name())
          .put("kind", word(check.kind()))
          .put("runs", word(check.occasion()));
      if (!json) {
        System.out.printf(
            "%-52s %-11s %s%n", check.name(), word(check.kind()), word(check.occasion()));
      }
    }
    return Exit.HELD;
  }

  private int check(List<Catalogue.Entry> selected, List<Plan> plans) {
    List<String> arguments = plans.stream().map(Plan::verify).toList();
    List<Result> results = runAll(selected);
    int code =
        results.stream().anyMatch(result -> result.verdict() == Verdict.VIOLATED)
            ? Exit.FAILED
            : results.stream().allMatch(result -> result.verdict().passed())
                ? Exit.HELD
                : Exit.INCONCLUSIVE;
    String verdict = code == Exit.HELD ? "pass" : code == Exit.FAILED ? "fail" : "inconclusive";
    document.put("verdict", verdict);
    ArrayNode checks = document.putArray("checks");
    results.forEach(result -> describe(result, checks.addObject()));
    if (code == Exit.HELD) {
      arguments.forEach(document.putArray("plans")::add);
      arguments.forEach(argument -> say("\n" + argument));
    }
    say(
        "\n"
            + verdict
            + ": "
            + results.stream().filter(result -> result.verdict().passed()).count()
            + " of "
            + results.size()
            + " checks held");
    return code;
  }

  private List<Result> runAll(List<Catalogue.Entry> selected) {
    List<Catalogue.Entry> ordered =
        selected.stream()
            .sorted(Comparator.comparing(entry -> entry.check().search().samples()))
            .toList();
    long deep = ordered.stream().filter(entry -> entry.check().search().samples()).count();
    long start = System.nanoTime();
    var results = new ArrayList<Result>();
    for (Catalogue.Entry entry : ordered) {
      Options options =
          Options.standard()
              .threads(threads)
              .seed(seed)
              .traces(traces)
              .suite(entry.suite())
              .progress(line -> System.err.println("  " + line));
      if (time != null) {
        long used = System.nanoTime() - start;
        long nanos =
            entry.check().search().samples()
                ? (time.toNanos() - used) / (ordered.size() - results.size())
                : (long) (time.toNanos() * (deep == 0 ? 1 : EXHAUSTIVE_SHARE)) - used;
        options = options.time(Duration.ofNanos(Math.max(0, nanos)));
      }
      results.add(entry.check().run(options));
      say(results.getLast().report());
    }
    return results;
  }

  private static void describe(Result result, ObjectNode into) {
    into.put("name", result.check().name())
        .put("kind", word(result.check().kind()))
        .put("result", word(result.verdict()))
        .put("states", result.states())
        .put("schedules", result.schedules())
        .put("seconds", result.seconds())
        .put("blames", result.violation().map(Violation::blames).orElse(null))
        .put("trace", result.trace().map(file -> file.toAbsolutePath().toString()).orElse(null))
        .put("violation", result.violation().map(Violation::headline).orElse(null))
        .put("steps", result.steps())
        .put("stored_bytes", result.storedBytes())
        .put("covered", result.summary());
  }

  private void say(String text) {
    (json ? System.err : System.out).println(text);
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
