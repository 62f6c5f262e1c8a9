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
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.aim.Edit;
import dev.piecewise.checker.aim.Probes;
import dev.piecewise.checker.cache.ClassPath;
import dev.piecewise.checker.cache.SearchEffort;
import dev.piecewise.checker.drift.OverApproximation;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.plan.AssumeGuaranteeRules;
import dev.piecewise.checker.search.CheckRunner;
import dev.piecewise.checker.search.GoalTraces;
import dev.piecewise.checker.search.TimeSlicedRunner;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.cli.view.PlanPage;
import dev.piecewise.store.admin.CommandLines;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the proof plan, or some checks. */
@Command(name = "check", description = "Runs the proof plan, or the named checks.")
public final class CheckCommand implements Callable<Integer>, CommandLines.WithErrorFields {
  private static final Duration USUAL_SLACK_TIME = Duration.ofSeconds(60);

  /** Verifying them takes seconds. */
  private static final Duration PATIENCE_WITH_PLANS = Duration.ofMinutes(1);

  /** With this much for all threads together, the usual exhaustive searches finish early on. */
  private static final Duration LONG_TIME = Duration.ofHours(2);

  /** With a larger share of partial samples, the time was too short for a verdict on all checks. */
  private static final double MOST_PARTIAL = 1 / 3.0;

  /** How many times its own time the gate may go on to seek goals, unless it is told. */
  private static final int USUAL_OVERTIME = 10;

  @Parameters(
      paramLabel = "NAME",
      description = "A check, a plan, or the first part of checks' names.")
  private List<String> names = List.of();

  /**
   * A verdict in a known time: in 60 s on 8 cores, 93% of 470 searches found their planted bug
   * (journal/campaign.md). It is off since a pass is then only a sample, which may have missed
   * goals. Turn it on for a quick answer, or with a long time to search further than the checks
   * declare. See journal/search.md.
   */
  @Option(
      names = "--time",
      description =
          "The time for all checks together, such as 60s. They take turns until it is up, or one is"
              + " violated. Without it each check runs as declared.")
  private Duration time;

  @Option(
      names = "--overtime",
      description =
          "With --time and no names: how much longer to seek goals that no run is known to reach,"
              + " before the verdict is inconclusive. Default: ten times --time.")
  private Duration overtime;

  /**
   * Spares the gate of a fresh checkout its overtime. It is off since it writes a file that is
   * meant to be committed. Turn it on when that gate has begun to need overtime. See
   * journal/bug-314-partial-gate.md.
   */
  @Option(
      names = "--save-goal-runs",
      description =
          "After a pass of all checks, write a run to each goal into "
              + GoalRunArchive.NAME
              + ", for the gate.")
  private boolean saveGoalRuns;

  /**
   * Shows every check that fails, and not just the first; that gain was not measured. It is off so
   * that a violation is reported at once. Turn it on to see how far a fault reaches. No journal
   * entry covers it.
   */
  @Option(names = "--keep-going", description = "With --time: go on after a violation.")
  private boolean keepGoing;

  @Option(names = "--threads", description = "Default: one for each core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "For the random strategies. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  /**
   * With this no verdict rests on the memory of a pass. It is off for its cost: the plan took 150 s
   * on 8 cores, and 2 s when nothing had changed (journal/campaign.md). Turn it on to measure a
   * search, or if a remembered pass is in doubt. The gain was not measured. See
   * journal/remembered-verdicts.md.
   */
  @Option(names = "--all", description = "Ignore remembered verdicts.")
  private boolean all;

  /**
   * The control rests on no model, and by the median seed found one planted bug of 94 that the plan
   * missed. It is off since it finds fewer: 67% of its searches found a bug in code, against the
   * plan's 93%. Turn it on for a second opinion, or to compare the two. See journal/campaign.md.
   */
  @Option(names = "--whole", description = "The control: real components together, without models.")
  private boolean whole;

  /**
   * Shows where a model may be looser than it need be: in 25 s it found three such places in the
   * models of the log and the shard. It is off since slack is no fault, and much of the list is
   * merely rare. Turn it on when writing or tightening a model. See journal/drift.md.
   */
  @Option(
      names = "--slack",
      description =
          "Instead of checking, list what each refined model does and real code was not seen to.")
  private boolean slack;

  /**
   * Saves the time of a diagnosis, which was 1 to 14 s where that confirmed a bug. It is off since
   * code may then be blamed for a model's fault. Turn it on when only the verdict matters. See
   * journal/drift.md.
   */
  @Option(names = "--no-diagnosis", description = "Do not try violations on real neighbours.")
  private boolean noDiagnosis;

  /**
   * Lets a run go on past a wrong step, to the promise that it breaks in the end. It is off since
   * that takes far longer to find. Turn it on to see what harm a broken rule does. See
   * journal/step-rules.md.
   */
  @Option(names = "--no-step-rules", description = "Do not hold machines to their step rules.")
  private boolean noStepRules;

  @Option(
      names = "--verbose",
      description =
          "With --time and no names: also print each check that held, what was reached, and the"
              + " plan.")
  private boolean verbose;

  @Option(names = "--list", description = "List the checks instead of running them.")
  private boolean list;

  @Option(
      names = "--json",
      description = "Print one JSON document; progress goes to standard error.")
  private boolean json;

  @Option(names = "--page", paramLabel = "FILE", description = "Also write the report as a page.")
  private Path page;

  @Option(names = "--traces", description = "Where traces go. Default: ${DEFAULT-VALUE}.")
  private Path traces = Options.standard().traces();

  @Option(
      names = "--verdicts",
      description = "Where passes are remembered. Default: ${DEFAULT-VALUE}.")
  private Path verdicts = Path.of(".piecewise", "verdicts");

  /**
   * Shows what no check reaches. It is off since counting slows every search, and nothing can be
   * recalled. Turn it on after adding code or checks. See journal/step-rules.md.
   */
  @Option(
      names = "--branches",
      split = ",",
      paramLabel = "PACKAGE",
      description = "Run the checks anew, and list the branches of these packages that none takes.")
  private Set<String> branches = Set.of();

  /** Null unless all checks run against the clock. */
  private Gate gate;

  /** Null unless branches are counted. */
  private Probes branchProbes;

  private volatile boolean calledOff;
  private final long startNanos = System.nanoTime();
  private final ObjectNode document = new ObjectMapper().createObjectNode();

  /** Scripts go straight to this list. */
  @Override
  public Map<String, Object> errorFields() {
    return Map.of("checks", List.of());
  }

  @Override
  public Integer call() throws IOException {
    if (threads < 1) {
      throw new Exit(Exit.BAD_INPUT, "--threads must be at least 1.");
    }
    if (saveGoalRuns && (!names.isEmpty() || whole || list || slack)) {
      throw new Exit(Exit.BAD_INPUT, "--save-goal-runs needs a run of all checks.");
    }
    try {
      installProbes();
      Catalogue catalogue = watched(() -> new Catalogue(Suite.all()));
      List<Catalogue.Entry> selected =
          list && names.isEmpty() && !whole
              ? catalogue.all()
              : catalogue.select(names, whole ? Check.Occasion.CONTROL : Check.Occasion.ALWAYS);
      if (names.isEmpty() && !whole && !list && hasLongTime()) {
        Stream<Catalogue.Entry> lengthy =
            catalogue.all().stream().filter(entry -> entry.check().isLengthy());
        selected = Stream.concat(selected.stream(), lengthy).toList();
      }
      if (selected.isEmpty()) {
        throw new Exit(Exit.BAD_INPUT, "there is no such check to run. See check --list.");
      }
      if (names.isEmpty() && !whole && !list && !slack) {
        catalogue.plansBeyond(selected).forEach(this::say);
      }
      int code =
          list
              ? list(selected)
              : slack ? slack(selected) : check(selected, catalogue.plansWithin(selected));
      if (json) {
        System.out.println(document.toPrettyString());
      }
      return code;
    } catch (CompositionError error) {
      throw new Exit(Exit.FAILED, error.getMessage());
    }
  }

  private boolean isGate() {
    return time != null && names.isEmpty() && !whole && !list && !slack;
  }

  private void installProbes() throws IOException {
    if (!branches.isEmpty()) {
      Edit everything = Edit.ofAll(ClassPath.ofThisProcess().entries(), branches);
      if (everything.isEmpty()) {
        throw new Exit(
            Exit.BAD_INPUT, "there is no class in " + String.join(" or ", branches) + ".");
      }
      all = true;
      branchProbes = Probes.install(everything);
    } else if (isGate()) {
      gate = new Gate(verdicts, !all, this::say);
    }
  }

  /** Runs code that may set off the suites' initializers, which the agent must see. */
  private <T> T watched(Supplier<T> code) {
    return list ? code.get() : NondeterminismDetector.watch(code).value();
  }

  private boolean hasLongTime() {
    return time != null && time.multipliedBy(threads).compareTo(LONG_TIME) >= 0;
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

  private int slack(List<Catalogue.Entry> selected) {
    List<OverApproximation> report =
        OverApproximation.of(
            selected.stream().map(Catalogue.Entry::check).toList(),
            options().time(time == null ? USUAL_SLACK_TIME : time));
    if (report.isEmpty()) {
      throw new Exit(Exit.BAD_INPUT, "none of these checks refines a model. See check --list.");
    }
    ArrayNode models = document.putArray("slack");
    for (OverApproximation each : report) {
      say(each.report());
      ObjectNode entry =
          models.addObject().put("model", each.model()).put("real_runs", each.realRuns());
      each.unseen().forEach(entry.putArray("unseen")::add);
    }
    return Exit.HELD;
  }

  private Duration timeLeft() {
    return time.minusNanos(System.nanoTime() - startNanos);
  }

  private Options options() {
    return Options.standard().threads(threads).seed(seed).traces(traces);
  }

  private int check(List<Catalogue.Entry> selected, List<Plan> plans) throws IOException {
    List<Check> running = selected.stream().map(Catalogue.Entry::check).toList();
    Supplier<List<AssumeGuaranteeRules>> verify =
        () ->
            plans.stream().map(plan -> new AssumeGuaranteeRules(plan).verifyFor(running)).toList();
    // It calls factories, which may never return. Against the clock the searches do not wait for
    // it.
    var arguments = CompletableFuture.supplyAsync(() -> watched(verify));
    if (time == null) {
      awaited(arguments, PATIENCE_WITH_PLANS);
    }
    var cachedVerdicts = new CachedVerdicts(verdicts, this::say);
    if (time != null && all) {
      cachedVerdicts.prepareFor(selected);
    }
    List<Result> results = recallOrRun(selected, cachedVerdicts);
    var diagnoses = new Diagnoses(options(), cachedVerdicts);
    if (!noDiagnosis) {
      diagnoses.make(results, time == null ? null : timeLeft(), this::say);
    }
    Duration left =
        time == null
            ? options().patience()
            : calledOff ? Collections.min(List.of(timeLeft(), options().patience())) : timeLeft();
    Optional<List<AssumeGuaranteeRules>> sound = awaited(arguments, left);
    if (sound.isEmpty()) {
      say(
          "\n"
              + "The plan was not verified in time. Give it longer, or look for a factory that"
              + " never returns.");
    }
    List<String> verified =
        sound.orElse(List.of()).stream()
            .map(assumeGuaranteeRules -> assumeGuaranteeRules.describe(results))
            .toList();
    List<String> partial = partialAmong(results);
    int code =
        results.stream().anyMatch(result -> result.verdict() == Verdict.VIOLATED)
            ? Exit.FAILED
            : sound.isPresent() && allHeld(results) ? Exit.HELD : Exit.INCONCLUSIVE;
    String verdict = code == Exit.HELD ? "pass" : code == Exit.FAILED ? "fail" : "inconclusive";
    document.put("verdict", verdict);
    ArrayNode checks = document.putArray("checks");
    for (Result result : results) {
      ObjectNode entry = checks.addObject();
      describe(result, entry);
      diagnoses.describe(result, entry);
    }
    if (code != Exit.FAILED) {
      cachedVerdicts.reportCoverage(selected, document.putArray("coverage")).forEach(this::detail);
    }
    if (code == Exit.HELD) {
      verified.forEach(document.putArray("plans")::add);
      verified.forEach(argument -> detail("\n" + argument));
    }
    reportReach(selected, results, cachedVerdicts, code);
    if (saveGoalRuns && code == Exit.HELD) {
      try (var archive = GoalRunArchive.open(_ -> {})) {
        int saved = archive.save(running, goalsFolder());
        say("\nSaved the runs to " + saved + " goals in " + GoalRunArchive.NAME + ".");
      }
    }
    if (code != Exit.FAILED && !partial.isEmpty()) {
      say(
          "\nPartial, since the time ended before all their goals were reached: "
              + Gate.some(partial));
    }
    if (code == Exit.INCONCLUSIVE) {
      shortfallOf(results).ifPresent(why -> say("\n" + why + " Give it more time."));
    }
    if (page != null) {
      PlanPage.write(page, document, results.stream().map(Result::check).toList(), plans);
    }
    if (isBrief() && code != Exit.FAILED) {
      say("\n" + Gate.tally(results));
    }
    long remembered = results.stream().filter(it -> it.verdict() == Verdict.REMEMBERED).count();
    say(
        "\n"
            + verdict
            + ": "
            + results.stream().filter(result -> result.verdict().passed()).count()
            + " of "
            + results.size()
            + " checks held"
            + (code == Exit.FAILED || partial.isEmpty()
                ? ""
                : "; " + partial.size() + " are only partial samples")
            + (remembered == 0
                ? ""
                : "; " + remembered + " were remembered (--all runs them again)"));
    return code;
  }

  private void reportReach(
      List<Catalogue.Entry> selected,
      List<Result> results,
      CachedVerdicts cachedVerdicts,
      int code) {
    if (branchProbes != null) {
      BranchReport.write(branchProbes, document.putArray("branches"), this::say);
    }
    List<Catalogue.Entry> ran =
        IntStream.range(0, results.size())
            .filter(at -> results.get(at).verdict() != Verdict.REMEMBERED)
            .mapToObj(selected::get)
            .toList();
    if (isAimed() && code != Exit.FAILED && !ran.isEmpty()) {
      gate.report(cachedVerdicts.classesOf(ran), document.putObject("edit"));
    }
    if (gate != null && code == Exit.HELD) {
      gate.notePass();
    }
  }

  private boolean allHeld(List<Result> results) {
    return shortfallOf(results).isEmpty()
        && results.stream().allMatch(result -> result.verdict().passed());
  }

  /** Why some results are too partial for a pass, or to be remembered. */
  private Optional<String> shortfallOf(List<Result> results) {
    List<String> partial = partialAmong(results);
    if (partial.size() > MOST_PARTIAL * results.size()) {
      return Optional.of("Over a third of the checks are only partial samples.");
    }
    List<String> atTheEdit = isAimed() ? gate.probes().reachedBy() : List.of();
    return !atTheEdit.isEmpty() && partial.containsAll(atTheEdit)
        ? Optional.of("Only partial samples have reached the edit.")
        : Optional.empty();
  }

  private static List<String> partialAmong(List<Result> results) {
    return results.stream().filter(Result::isPartial).map(it -> it.check().name()).toList();
  }

  private boolean isAimed() {
    return gate != null && !gate.probes().all().isEmpty();
  }

  private List<Result> recallOrRun(List<Catalogue.Entry> selected, CachedVerdicts cachedVerdicts)
      throws IOException {
    var results = new HashMap<String, Result>();
    var unknown = new ArrayList<Catalogue.Entry>();
    for (Catalogue.Entry entry : selected) {
      boolean anew = all || (time == null && GoalTraces.areMissing(entry.check(), goalsFolder()));
      Optional<Result> known =
          anew ? Optional.empty() : cachedVerdicts.recall(entry, effortOf(selected));
      known.ifPresent(this::tell);
      known.ifPresentOrElse(
          result -> results.put(entry.check().name(), result),
          () -> unknown.add(CachedVerdicts.observed(entry)));
    }
    List<Result> fresh = runAll(unknown, List.copyOf(results.values()));

    fresh.forEach(result -> results.put(result.check().name(), result));
    List<Result> inOrder =
        selected.stream().map(entry -> results.get(entry.check().name())).toList();
    boolean counts = !calledOff && !noStepRules && shortfallOf(inOrder).isEmpty();
    cachedVerdicts.learn(
        unknown, fresh, counts ? Optional.of(effortOf(unknown)) : Optional.empty());
    return inOrder;
  }

  /** Empty if it is not done in time. */
  private static <T> Optional<T> awaited(CompletableFuture<T> future, Duration time) {
    try {
      return future
          .thenApply(Optional::of)
          .completeOnTimeout(Optional.empty(), time.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException wrapper) {
      throw wrapper.getCause() instanceof CompositionError error ? error : wrapper;
    }
  }

  private SearchEffort effortOf(List<Catalogue.Entry> sharing) {
    if (time == null) {
      return SearchEffort.asDeclared(seed);
    }
    SearchEffort effort = SearchEffort.timed(seed, time, threads, sharing.size());
    return isGate() ? effort.inGate() : effort;
  }

  private List<Result> runAll(List<Catalogue.Entry> selected, List<Result> remembered)
      throws IOException {
    List<Result> results;
    try (var archive = GoalRunArchive.open(this::say);
        ProgressDisplay progressDisplay = ProgressDisplay.onStandardError(selected.size())) {
      List<Path> goals = archive.after(goalsFolder());
      List<TimeSlicedRunner.Item> items =
          selected.stream().map(entry -> itemOf(entry, goals, progressDisplay)).toList();
      Consumer<Result> tell =
          result ->
              progressDisplay.finish(
                  result.check().name(),
                  () -> {
                    if (time == null
                        || (result.verdict() != Verdict.VIOLATED && !isMerelyCalledOff(result))) {
                      tell(result);
                    }
                  });
      if (time == null) {
        return CheckRunner.run(items, threads, tell);
      }
      results = runnerOf(items, remembered, progressDisplay).run(tell);
    }
    noteCost();
    // Violations come last, where they are seen.
    results.stream()
        .filter(result -> result.verdict() == Verdict.VIOLATED)
        .forEach(result -> say(result.report()));
    return results;
  }

  private boolean isMerelyCalledOff(Result result) {
    return calledOff
        && result.trace().isEmpty()
        && !SearchInconclusive.raisesAlarm(result.summary());
  }

  private TimeSlicedRunner runnerOf(
      List<TimeSlicedRunner.Item> items, List<Result> remembered, ProgressDisplay progressDisplay) {
    var runner = new TimeSlicedRunner(items, threads, timeLeft(), keepGoing, this::noteFind);
    if (isGate()) {
      runner.allowPartialSamples(
          (results, seeking) -> {
            progressDisplay.close();
            return grantOvertime(ImmutableLists.concat(remembered, results), seeking);
          });
    }
    if (isAimed()) {
      runner.aimAt(gate.probes());
    } else if (branchProbes != null) {
      runner.count(branchProbes);
    }
    return runner;
  }

  /** Only a gate that lacks nothing else for a pass is worth the wait. */
  private Duration grantOvertime(List<Result> results, List<String> seeking) {
    Duration most = overtime == null ? time.multipliedBy(USUAL_OVERTIME) : overtime;
    if (!most.isPositive() || !allHeld(results)) {
      return Duration.ZERO;
    }
    say(
        "The time is up, but some checks have goals that no run is known to reach. They seek those"
            + " for up to "
            + most.toSeconds()
            + " s more: "
            + Gate.some(seeking));
    return most;
  }

  private TimeSlicedRunner.Item itemOf(
      Catalogue.Entry entry, List<Path> goals, ProgressDisplay progressDisplay) {
    Check check = entry.check();
    return new TimeSlicedRunner.Item(
        noStepRules ? check.withoutStepRules() : check,
        options().suite(entry.suite()).progress(line -> progressDisplay.update(check.name(), line)),
        true,
        goals);
  }

  private Path goalsFolder() {
    return verdicts.resolve("goals");
  }

  /** A find calls the other checks off even if it then does not repeat. */
  private void noteFind() {
    calledOff = !keepGoing;
    noteCost();
  }

  /** What this process has used up to the first violation, or else to the end of the search. */
  private synchronized void noteCost() {
    if (!document.has("search_seconds")) {
      document.put("search_seconds", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3);
      ProcessHandle.current()
          .info()
          .totalCpuDuration()
          .ifPresent(cpu -> document.put("search_cpu_seconds", cpu.toMillis() / 1e3));
    }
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
        .put("partial", result.isPartial())
        .put("stored_bytes", result.storedBytes())
        .put("covered", result.summary());
  }

  private void tell(Result result) {
    if (!isBrief() || !result.verdict().passed()) {
      say(result.report());
    }
  }

  private void detail(String text) {
    if (!isBrief()) {
      say(text);
    }
  }

  private boolean isBrief() {
    return isGate() && !verbose;
  }

  private void say(String text) {
    (json ? System.err : System.out).println(text);
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
