package dev.piecewise.checker.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.oracle.naive.Enumerator;
import dev.piecewise.checker.oracle.naive.Enumerator.Finding;
import dev.piecewise.checker.oracle.systems.Scenario;
import dev.piecewise.checker.oracle.systems.Snapshot;
import dev.piecewise.checker.oracle.systems.Weather;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The checker and the naive enumerator judge the same generated systems. The checker judges each in
 * four ways: exhaustively, without reductions, on several threads, and by sampling.
 */
class SameVerdictsTest {
  private static final String HOLDS = "holds";
  private static final String MANY_STATES = "many states";
  private static final String BEYOND = "stuck only beyond the bounds";
  private static final String MISSED = ", missed by sampling";
  private static final Set<Violation.Kind> POSSIBLE =
      EnumSet.range(Violation.Kind.ASSERTION, Violation.Kind.PROGRESS);

  @TempDir Path traces;

  @Test
  void onSafety() {
    Trials trials = Trials.run("safety", 2_000, seed -> compare(seed, Scenario.safety(seed)));

    assertThat(trials.count(HOLDS)).isGreaterThan(600);
    assertThat(trials.count("MONITOR")).isGreaterThan(300);
    assertThat(trials.count("ASSERTION")).isGreaterThan(50);
    assertThat(trials.count("INVARIANT")).isGreaterThan(50);
  }

  @Test
  void onRefinement() {
    Trials trials =
        Trials.run("refinement", 1_500, seed -> compare(seed, Scenario.refinement(seed)));

    assertThat(trials.count(HOLDS)).isGreaterThan(600);
    assertThat(trials.count("REFINEMENT")).isGreaterThan(200);
  }

  @Test
  void onProgress() {
    Trials trials =
        Trials.run(
            "progress",
            1_000,
            seed -> {
              Scenario scenario = hardestProgress(seed);
              // The checker lists all states before it looks for stuck ones, so they must be few.
              Enumerator.judge(Scenario.of(scenario.parts(), scenario.weather()));
              // It may or may not come across a stuck state that lies beyond the bounds.
              Weather calmed = scenario.weather().calmed();
              boolean beyond =
                  !calmed.equals(scenario.weather())
                      && !Enumerator.judge(scenario).fails()
                      && Enumerator.judge(scenario.in(calmed)).fails();
              return beyond ? BEYOND : compare(seed, scenario);
            });

    assertThat(trials.count(HOLDS)).isGreaterThan(150);
    assertThat(trials.count(BEYOND)).isLessThan(10);
    assertThat(trials.count("PROGRESS")).isGreaterThan(300);
  }

  /** Far sharper than a verdict: one step too many or too few shows in nearly any system. */
  @Test
  void onWhichStatesAreReached() {
    Trials trials =
        Trials.run("states", 1_500, seed -> compareStates(seed, Scenario.harmless(seed)));

    assertThat(trials.count(MANY_STATES)).isGreaterThan(400);
  }

  @Test
  void onWhatDisksKeep() {
    Trials trials = Trials.run("disks", 600, seed -> compareStates(seed, Scenario.storing(seed)));

    assertThat(trials.count(MANY_STATES)).isGreaterThan(150);
  }

  private String compareStates(long seed, Scenario scenario) {
    Enumerator.Finding finding = Enumerator.judge(scenario);
    Set<Snapshot> expected = finding.reached();
    Check exhaustive = Translation.exhaustive(scenario);
    assertThat(reached(scenario, exhaustive, options(seed).reductions(false)))
        .as("unreduced states of %s", scenario)
        .isEqualTo(expected);
    assertThat(reached(scenario, exhaustive, options(seed)))
        .as("states of %s", scenario)
        .isEqualTo(expected);
    // A random run learns that a step exceeds a bound only by taking it.
    var seeable = new HashSet<>(expected);
    seeable.addAll(finding.justBeyond());
    assertThat(reached(scenario, Translation.deep(scenario), options(seed)))
        .as("sampled states of %s", scenario)
        .isSubsetOf(seeable);
    return expected.size() > 5 ? MANY_STATES : "few states";
  }

  /** Asks for as much as can be finished at boot, so that a failure takes some steps. */
  private static Scenario hardestProgress(long seed) {
    for (int phases = 3; phases > 1; phases--) {
      Scenario scenario = Scenario.progress(seed, phases);
      if (!Enumerator.isStuckAtBoot(scenario)) {
        return scenario;
      }
    }
    return Scenario.progress(seed, 1);
  }

  private String compare(long seed, Scenario scenario) {
    Finding finding = Enumerator.judge(scenario);
    Verdict expected = finding.fails() ? Verdict.VIOLATED : Verdict.EXHAUSTED;
    Check exhaustive = Translation.exhaustive(scenario);

    Result plain = run("exhaustive", scenario, exhaustive, options(seed), expected);
    run("unreduced", scenario, exhaustive, options(seed).reductions(false), expected);
    Result parallel = run("parallel", scenario, exhaustive, options(seed).threads(3), expected);
    if (!finding.fails()) {
      assertThat(parallel.states())
          .as("states on 3 threads of %s", scenario)
          .isEqualTo(plain.states());
      run("deep", scenario, Translation.deep(scenario), options(seed), Verdict.SAMPLED);
      return HOLDS;
    }
    Result sampled =
        run(
            "deep",
            scenario,
            Translation.deep(scenario),
            options(seed),
            Verdict.VIOLATED,
            Verdict.SAMPLED);
    Violation violation = plain.violation().orElseThrow();
    return violation.kind() + (sampled.verdict().passed() ? MISSED : "");
  }

  private static Result run(
      String how, Scenario scenario, Check check, Options options, Verdict... allowed) {
    Result result = Trials.run(check, options, options.seed());
    assertThat(result.verdict())
        .as("%s search of %s%n%s", how, scenario, result.report())
        .isIn((Object[]) allowed);
    if (result.verdict() == Verdict.VIOLATED) {
      Violation violation = result.violation().orElseThrow();
      assertThat(violation.kind()).as("%s%n%s", scenario, result.report()).isIn(POSSIBLE);
      Replay replay = check.replay(result.trace().orElseThrow(), options);
      assertThat(replay.outcome())
          .as("replay of %s search of %s%n%s", how, scenario, replay.report())
          .isEqualTo(Replay.Outcome.RECURRED);
      assertThat(replay.violation().map(Violation::headline)).contains(violation.headline());
    }
    return result;
  }

  private static Set<Snapshot> reached(Scenario scenario, Check check, Options options) {
    Set<Snapshot> reached = ConcurrentHashMap.newKeySet();
    Check noting =
        check.invariant(
            "is noted",
            view -> {
              reached.add(Translation.snapshot(scenario, view));
              return true;
            });
    Result result = Trials.run(noting, options, options.seed());
    assertThat(result.verdict().passed()).as("%s%n%s", scenario, result.report()).isTrue();
    return reached;
  }

  private Options options(long seed) {
    return Options.standard().threads(1).seed(seed).traces(traces.resolve("seed-" + seed));
  }
}
