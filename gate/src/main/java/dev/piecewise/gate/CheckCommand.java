package dev.piecewise.gate;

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
import dev.piecewise.checker.agent.ExecutedMethods;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.aim.ClassFiles;
import dev.piecewise.checker.aim.Edit;
import dev.piecewise.checker.aim.Probes;
import dev.piecewise.checker.aim.Project;
import dev.piecewise.checker.cache.ClassPath;
import dev.piecewise.checker.cache.FullRun;
import dev.piecewise.checker.cache.SearchEffort;
import dev.piecewise.checker.drift.OverApproximation;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.plan.AssumeGuaranteeRules;
import dev.piecewise.checker.search.CheckRunner;
import dev.piecewise.checker.search.GoalTraces;
import dev.piecewise.checker.search.TimeSlicedRunner;
import dev.piecewise.checker.step.SearchInconclusive;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs the proof plan, or some checks. A subclass fits it to the tool that people start it with.
 */
public abstract class CheckCommand implements Callable<Integer> {
  private static final Duration USUAL_SLACK_TIME = Duration.ofSeconds(60);

  /** Verifying them takes seconds. */
  private static final Duration PATIENCE_WITH_PLANS = Duration.ofMinutes(1);

  /** With this much for all threads together, the usual exhaustive searches finish early on. */
  private static final Duration LONG_TIME = Duration.ofHours(2);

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
              + " before the verdict is inconclusive. Default: ten times --time, or none before the"
              + " first full run.")
  private Duration overtime;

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

  /** What people type to replay a trace, up to its file. */
  protected abstract String replayCommand();

  /** What they type for a full run. */
  protected abstract String fullRunCommand();

  /** Returns the exit code, or throws a {@link Refusal}. */
  @Override
  public Integer call() throws IOException {
    if (threads < 1) {
      throw new Refusal(Ending.BAD_INPUT, "--threads must be at least 1.");
    }
    try {
      installProbes();
      Catalogue catalogue = ExecutedMethods.forAll(() -> watched(() -> new Catalogue(Suite.all())));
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
        throw new Refusal(Ending.BAD_INPUT, "there is no such check to run. See check --list.");
      }
      if (names.isEmpty() && !whole && !list && !slack) {
        catalogue.plansBeyond(selected).forEach(this::say);
      }
      Ending code =
          list
              ? list(selected)
              : slack ? slack(selected) : check(selected, catalogue.plansWithin(selected));
      if (json) {
        System.out.println(document.toPrettyString());
      }
      return code.exitCode();
    } catch (CompositionError error) {
      throw new Refusal(Ending.FAILED, error.getMessage());
    }
  }

  private boolean isGate() {
    return time != null && runsAllChecks();
  }

  private boolean isFullRun() {
    return time == null && runsAllChecks() && !noStepRules;
  }

  private boolean runsAllChecks() {
    return names.isEmpty() && !whole && !list && !slack;
  }

  /** Such a gate looks for a violation, but has little hope of a pass. */
  private boolean lacksFullRun() {
    return gate != null && sparesChecks() && gate.fullRun().isEmpty();
  }

  /** A long time is given in order to search further than the full run. */
  private boolean sparesChecks() {
    return !all && !hasLongTime();
  }

  private void installProbes() throws IOException {
    if (!branches.isEmpty()) {
      Edit everything = Edit.ofAll(ClassPath.ofThisProcess().entries(), branches);
      if (everything.isEmpty()) {
        throw new Refusal(
            Ending.BAD_INPUT, "there is no class in " + String.join(" or ", branches) + ".");
      }
      all = true;
      branchProbes = Probes.install(everything);
    } else if (isGate()) {
      gate = new Gate(verdicts, !all, sparesChecks(), this::say);
    }
    if (isFullRun()) {
      ExecutedMethods.record(Project.ofSuites()::contains);
    }
  }

  /** Runs code that may set off the suites' initializers, which the agent must see. */
  private <T> T watched(Supplier<T> code) {
    return list ? code.get() : NondeterminismDetector.watch(code).value();
  }

  private boolean hasLongTime() {
    return time != null && time.multipliedBy(threads).compareTo(LONG_TIME) >= 0;
  }

  private Ending list(List<Catalogue.Entry> selected) {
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
    return Ending.HELD;
  }

  private Ending slack(List<Catalogue.Entry> selected) {
    List<OverApproximation> report =
        OverApproximation.of(
            selected.stream().map(Catalogue.Entry::check).toList(),
            options().time(time == null ? USUAL_SLACK_TIME : time));
    if (report.isEmpty()) {
      throw new Refusal(
          Ending.BAD_INPUT, "none of these checks refines a model. See check --list.");
    }
    ArrayNode models = document.putArray("slack");
    for (OverApproximation each : report) {
      say(each.report());
      ObjectNode entry =
          models.addObject().put("model", each.model()).put("real_runs", each.realRuns());
      each.unseen().forEach(entry.putArray("unseen")::add);
    }
    return Ending.HELD;
  }

  private Duration timeLeft() {
    return time.minusNanos(System.nanoTime() - startNanos);
  }

  private Options options() {
    return Options.standard().threads(threads).seed(seed).traces(traces);
  }

  private Ending check(List<Catalogue.Entry> selected, List<Plan> plans) throws IOException {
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
    if (isFullRun() || fullRun().isPresent()) {
      cachedVerdicts.keepMethods();
    }
    if (time != null && all) {
      cachedVerdicts.prepareFor(selected);
    }
    List<Result> results = recallOrRun(selected, cachedVerdicts);
    var diagnoses = new Diagnoses(options(), cachedVerdicts, replayCommand());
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
    List<String> partial = Gate.partialAmong(results);
    Ending code =
        results.stream().anyMatch(result -> result.verdict() == Verdict.VIOLATED)
            ? Ending.FAILED
            : sound.isPresent() && allHeld(results, cachedVerdicts)
                ? Ending.HELD
                : Ending.INCONCLUSIVE;
    String verdict = code == Ending.HELD ? "pass" : code == Ending.FAILED ? "fail" : "inconclusive";
    document.put("verdict", verdict);
    ArrayNode checks = document.putArray("checks");
    for (Result result : results) {
      ObjectNode entry = checks.addObject();
      describe(result, entry);
      diagnoses.describe(result, entry);
    }
    if (code != Ending.FAILED) {
      var coverage = new CoverageReport(cachedVerdicts.coverageOf(selected));
      coverage.describe(document.putArray("coverage"));
      if (isBrief()) {
        coverage.tellUnruled(this::say);
      } else {
        coverage.tellAll(this::say);
      }
    }
    if (code == Ending.HELD) {
      verified.forEach(document.putArray("plans")::add);
      verified.forEach(argument -> detail("\n" + argument));
    }
    reportReach(selected, results, cachedVerdicts, code);
    if (code != Ending.FAILED && !partial.isEmpty()) {
      detail(
          "\nPartial, since the time ended before all their goals were reached: "
              + Gate.some(partial));
    }
    if (page != null) {
      PlanPage.write(page, document, results.stream().map(Result::check).toList(), plans);
    }
    if (isBrief() && code != Ending.FAILED) {
      say("\n" + Gate.tally(results));
    }
    if (code == Ending.INCONCLUSIVE) {
      adviceOn(results, cachedVerdicts)
          .ifPresent(
              advice -> {
                document.put("advice", advice);
                say("\n" + advice);
              });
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
            + (code == Ending.FAILED || partial.isEmpty()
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
      Ending code) {
    if (branchProbes != null) {
      BranchReport.write(branchProbes, document.putArray("branches"), this::say);
    }
    List<Catalogue.Entry> ran =
        IntStream.range(0, results.size())
            .filter(at -> results.get(at).verdict() != Verdict.REMEMBERED)
            .mapToObj(selected::get)
            .toList();
    if (isAimed() && code != Ending.FAILED && !ran.isEmpty()) {
      gate.report(cachedVerdicts.classesOf(ran), document.putObject("edit"));
    }
    if (code == Ending.HELD && (gate != null || isFullRun())) {
      keepVersion(selected, cachedVerdicts);
    }
  }

  /** For later gates to compare their edits with. */
  private void keepVersion(List<Catalogue.Entry> selected, CachedVerdicts cachedVerdicts) {
    try {
      if (!cachedVerdicts.wereClassesRebuilt()) {
        Project project = Project.ofSuites();
        ClassFiles now = ClassFiles.of(ClassPath.ofThisProcess().entries(), project.packages());
        Gate.baselinesIn(verdicts).add(now);
        if (isFullRun()) {
          FullRun.write(verdicts, project, now, cachedVerdicts.passesOf(selected));
        }
      }
    } catch (IOException e) {
      say("This version could not be kept to compare later edits with: " + e);
    }
  }

  private Optional<String> adviceOn(List<Result> results, CachedVerdicts cachedVerdicts) {
    if (lacksFullRun()) {
      return Optional.of(
          "Run "
              + fullRunCommand()
              + " first, with no time limit: the gate then needs only the checks that reach an"
              + " edit.");
    }
    return shortfallOf(results, cachedVerdicts).map(why -> why + " Give it more time.");
  }

  private boolean allHeld(List<Result> results, CachedVerdicts cachedVerdicts) {
    return shortfallOf(results, cachedVerdicts).isEmpty()
        && results.stream().allMatch(result -> result.verdict().passed());
  }

  /** Why some results are too partial for a pass, or to be remembered. */
  private Optional<String> shortfallOf(List<Result> results, CachedVerdicts cachedVerdicts) {
    return gate == null ? Optional.empty() : gate.shortfallOf(results, cachedVerdicts.methods());
  }

  private Optional<FullRun> fullRun() {
    return gate == null ? Optional.empty() : gate.fullRun();
  }

  private boolean isAimed() {
    return gate != null && gate.isAimed();
  }

  private List<Result> recallOrRun(List<Catalogue.Entry> selected, CachedVerdicts cachedVerdicts) {
    var results = new HashMap<String, Result>();
    var affected = new ArrayList<Catalogue.Entry>();
    for (Catalogue.Entry entry : selected) {
      fullRun()
          .flatMap(it -> cachedVerdicts.recall(entry, it))
          .ifPresentOrElse(
              result -> results.put(entry.check().name(), result), () -> affected.add(entry));
    }
    var unknown = new ArrayList<Catalogue.Entry>();
    for (Catalogue.Entry entry : affected) {
      boolean anew = all || (time == null && GoalTraces.areMissing(entry.check(), goalsFolder()));
      Optional<Result> known =
          anew
              ? Optional.empty()
              : cachedVerdicts.recall(
                  entry, effortOf(affected), it -> !isFullRun() || it.methods().isPresent());
      known.ifPresentOrElse(
          result -> results.put(entry.check().name(), result),
          () -> unknown.add(CachedVerdicts.observed(entry)));
    }
    List<Result> remembered =
        selected.stream()
            .map(it -> results.get(it.check().name()))
            .filter(Objects::nonNull)
            .toList();
    remembered.forEach(this::tell);
    if (fullRun().isPresent()) {
      say(
          affected.size()
              + " of "
              + selected.size()
              + " checks can reach what has changed since the last full run.");
    }
    List<Result> fresh = runAll(unknown, remembered, cachedVerdicts);
    cachedVerdicts.note(unknown, fresh);
    fresh.forEach(result -> results.put(result.check().name(), result));
    List<Result> inOrder =
        selected.stream().map(entry -> results.get(entry.check().name())).toList();
    boolean counts = !calledOff && !noStepRules && shortfallOf(inOrder, cachedVerdicts).isEmpty();
    // An exhausted search counts for other runs even if this one was called off, unless it is the
    // gate's, which no second JVM has confirmed.
    cachedVerdicts.learn(
        unknown,
        fresh,
        counts ? Optional.of(effortOf(unknown)) : Optional.empty(),
        counts || gate == null);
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

  private List<Result> runAll(
      List<Catalogue.Entry> selected, List<Result> remembered, CachedVerdicts cachedVerdicts) {
    List<Result> results;
    try (ProgressDisplay progressDisplay = ProgressDisplay.onStandardError(selected.size())) {
      List<TimeSlicedRunner.Item> items =
          selected.stream().map(entry -> itemOf(entry, progressDisplay)).toList();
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
      var granted = overtimeOf(selected, remembered, cachedVerdicts, progressDisplay);
      results = runnerOf(items, granted).run(tell);
    }
    noteCost();
    // Violations come last, where they are seen.
    results.stream()
        .filter(result -> result.verdict() == Verdict.VIOLATED)
        .forEach(result -> say(result.report(replayCommand())));
    return results;
  }

  private boolean isMerelyCalledOff(Result result) {
    return calledOff
        && result.trace().isEmpty()
        && !SearchInconclusive.raisesAlarm(result.summary());
  }

  private TimeSlicedRunner runnerOf(
      List<TimeSlicedRunner.Item> items, TimeSlicedRunner.Overtime granted) {
    var runner = new TimeSlicedRunner(items, threads, timeLeft(), keepGoing, this::noteFind);
    if (isGate()) {
      runner.allowPartialSamples(granted);
      runner.confirmFewPasses();
    }
    if (isAimed()) {
      runner.aimAt(gate.probes(), fullRun().isPresent() || hasLongTime());
    } else if (branchProbes != null) {
      runner.count(branchProbes);
    }
    return runner;
  }

  /** Only a gate that lacks nothing else for a pass is worth the wait. */
  private TimeSlicedRunner.Overtime overtimeOf(
      List<Catalogue.Entry> running,
      List<Result> remembered,
      CachedVerdicts cachedVerdicts,
      ProgressDisplay progressDisplay) {
    return (inTime, seeking) -> {
      progressDisplay.close();
      cachedVerdicts.note(running, inTime);
      return allHeld(ImmutableLists.concat(remembered, inTime), cachedVerdicts)
          ? grantOvertime(seeking)
          : Duration.ZERO;
    };
  }

  private Duration grantOvertime(List<String> seeking) {
    Duration usual = lacksFullRun() ? Duration.ZERO : time.multipliedBy(USUAL_OVERTIME);
    Duration most = Objects.requireNonNullElse(overtime, usual);
    if (!most.isPositive()) {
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

  private TimeSlicedRunner.Item itemOf(Catalogue.Entry entry, ProgressDisplay progressDisplay) {
    Check check = entry.check();
    return new TimeSlicedRunner.Item(
        noStepRules ? check.withoutStepRules() : check,
        options().suite(entry.suite()).progress(line -> progressDisplay.update(check.name(), line)),
        true,
        goalsFolder());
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
    // Before the first full run most checks lack time, and one line says so for all.
    boolean lacksTime =
        lacksFullRun()
            && result.trace().isEmpty()
            && !SearchInconclusive.raisesAlarm(result.summary());
    if (!isBrief() || !(result.verdict().passed() || lacksTime)) {
      say(result.report(replayCommand()));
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
