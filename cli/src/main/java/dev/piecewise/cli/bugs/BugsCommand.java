package dev.piecewise.cli.bugs;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.checker.plant.Patch;
import dev.piecewise.cli.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Measures the plan, and the control, on planted bugs. */
@Command(
    name = "bugs",
    description = {
      "Plants each catalogued bug in turn, and reports who finds it: the plan, and then the control"
          + " of check --whole on a small and on a large cluster, each with the same time.",
      "Exits with 1 if the plan never finds some bug, a harmless change raises an alarm, or a"
          + " report does not replay."
    })
public final class BugsCommand implements Callable<Integer> {
  private static final String LARGE = "whole.large.";
  private static final String ROW = "%-46s %-16s %s";

  @Parameters(paramLabel = "NAME", description = "A bug in bugs/, a tag, or a patch file.")
  private List<String> names = List.of();

  @Option(names = "--time", defaultValue = "60s", description = "For each search. Default: 60s.")
  private Duration time;

  @Option(names = "--threads", description = "Default: ${DEFAULT-VALUE}.")
  private int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

  @Option(names = "--seeds", description = "Searches for each bug. Default: ${DEFAULT-VALUE}.")
  private int seeds = 5;

  @Option(names = "--no-whole", description = "Leave out the control.")
  private boolean noWhole;

  @Option(
      names = "--whole-factor",
      paramLabel = "N",
      description = "Give the control N times the CPU that the plan needed, if that is more.")
  private double wholeFactor;

  @Option(
      names = "--checks",
      split = ",",
      paramLabel = "NAME",
      description = "Run only these checks in place of the plan.")
  private List<String> checks = List.of();

  @Option(names = "--list", description = "List the bugs instead.")
  private boolean list;

  @Option(
      names = "--json",
      description = "Print one JSON document; progress goes to standard error.")
  private boolean json;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (threads < 1 || seeds < 1) {
      throw new Exit(Exit.BAD_INPUT, "--threads and --seeds must be at least 1.");
    }
    ObjectNode document = new ObjectMapper().createObjectNode();
    ArrayNode rows = document.putArray("bugs");
    List<Patch> bugs = Bugs.select(names);
    boolean asExpected = true;
    if (!list) {
      say(ROW.formatted("Finds, and median seconds of CPU", "piece by piece", "the whole"));
    }
    for (Patch bug : bugs) {
      ObjectNode row = rows.addObject().put("name", bug.name()).put("harmless", isHarmless(bug));
      bug.tags().forEach(row.putArray("tags")::add);
      if (list) {
        say("%-46s %s".formatted(bug.name(), String.join(" ", bug.tags())));
      } else {
        asExpected &= measure(bug, row);
      }
    }
    if (json) {
      spec.commandLine().getOut().println(document.toPrettyString());
    }
    return asExpected ? Exit.HELD : Exit.FAILED;
  }

  /** Returns whether the searches did what they should. */
  private boolean measure(Patch bug, ObjectNode row) throws IOException, InterruptedException {
    Path folder = Bugs.newFolder(bug);
    Overlay planted = Bugs.plant(bug, folder.resolve("classes"));
    Score plan = score(bug, "plan", planted, new Trial.Search(checks, time, threads), row);
    var controls = new ArrayList<Score>();
    if (!noWhole) {
      long millis = (long) (1000 * wholeFactor * plan.median(Trial::cpuSeconds) / threads);
      Duration allowed = Duration.ofMillis(Math.max(millis, time.toMillis()));
      for (Map.Entry<String, List<String>> cluster : controls().entrySet()) {
        var search = new Trial.Search(cluster.getValue(), allowed, threads);
        controls.add(score(bug, cluster.getKey(), planted, search, row));
      }
    }
    Score whole = controls.stream().min(Score.BEST_FIRST).orElse(null);
    row.put("seeds", seeds)
        .put("found", isHarmless(bug) ? plan.alarms() : plan.found())
        .put("median_seconds", plan.exactMedian(Trial::seconds))
        .put("median_cpu_seconds", plan.exactMedian(Trial::cpuSeconds))
        .put("whole_found", whole == null ? null : whole.found())
        .put(
            "whole_median_cpu_seconds", whole == null ? null : whole.exactMedian(Trial::cpuSeconds))
        .put(
            "whole_median_cpu_seconds_at_least",
            whole == null ? null : whole.median(Trial::cpuSeconds));
    say(
        ROW.formatted(
            bug.name() + (isHarmless(bug) ? " (harmless)" : ""), plan, whole == null ? "" : whole));
    return isHarmless(bug)
        ? plan.alarms() == 0 && controls.stream().allMatch(control -> control.alarms() == 0)
        : plan.found() > 0 && plan.found() == plan.alarms();
  }

  private Score score(Patch bug, String who, Overlay planted, Trial.Search search, ObjectNode row)
      throws IOException, InterruptedException {
    var trials = new ArrayList<Trial>();
    for (int seed = 1; seed <= seeds; seed++) {
      Path folder = Files.createDirectory(planted.folder().resolveSibling(who + "-" + seed));
      trials.add(Trial.run(planted, search, seed, folder));
      trials.getLast().describe(row.withArray("runs").addObject().put("search", who));
      spec.commandLine().getErr().println("  " + bug + ", " + who + ", " + trials.getLast());
    }
    return new Score(trials);
  }

  /** The control's checks, by the size of their cluster. */
  private static Map<String, List<String>> controls() {
    return Suite.all().stream()
        .flatMap(suite -> suite.checks().stream())
        .filter(check -> check.occasion() == Check.Occasion.CONTROL)
        .map(Check::name)
        .collect(
            Collectors.groupingBy(
                name -> name.startsWith(LARGE) ? "large" : "small",
                TreeMap::new,
                Collectors.toList()));
  }

  private static boolean isHarmless(Patch bug) {
    return bug.tags().contains("harmless");
  }

  private void say(String line) {
    (json ? spec.commandLine().getErr() : spec.commandLine().getOut()).println(line);
  }
}
