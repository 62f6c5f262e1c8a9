package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Crew;
import java.time.Duration;
import java.util.function.Function;
import dev.piecewise.checker.step.GaveUp;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.module.Part;
import java.util.regex.Pattern;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.Result;
import java.util.Set;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.checker.Violation;import java.util.regex.Matcher;

/** Tells whether a violation is the fault of real code, or of a model that has drifted from it. */
public final class Drift {
  /** How long a diagnosis may take unless it is told otherwise. Most need far less. */
  public static final Duration USUAL_TIME = Duration.ofSeconds(20);

  /** The other kinds are faults of one handler or of the check, whoever its neighbours are. */
  private static final Set<Violation.Kind> DIAGNOSED =
      Set.of(
          Violation.Kind.ASSERTION,
          Violation.Kind.MONITOR,
          Violation.Kind.INVARIANT,
          Violation.Kind.REFINEMENT,
          Violation.Kind.PROGRESS,
          Violation.Kind.EXCEPTION);

  private static final Pattern CAST_NAME =
      Pattern.compile("(.*)" + Pattern.quote(Cast.SUFFIX) + "(\\d{1,4})");

  private final Counterparts counterparts;

  /** The suites say which real piece each model stands for. */
  public Drift(List<? extends Suite> suites) {
    counterparts = new Counterparts(suites);
  }

  /** Looks into a result that has a violation, for at most the options' time. */
  public Diagnosis diagnose(Result result, Options options) {
    Violation violation = result.violation().orElseThrow();
    Check check = result.check();
    if (result.trace().isEmpty() || !DIAGNOSED.contains(violation.kind())) {
      return new Diagnosis(violation.blames(), Optional.empty(), Optional.empty());
    }
    Duration time = Objects.requireNonNullElse(options.time(), USUAL_TIME);
    try (var crew = new Crew(options)) {
      return crew.supervise(
          () -> {
            List<Step> steps =
                new Rerun(check, options.time(time), crew).stepsOf(TraceFile.read(result.trace().get()));
            return diagnose(check, new Counterexample(violation, steps), options.time(time), crew);
          });
    } catch (Counterexample | GaveUp | CompositionError e) {
      String text = "not tried on real code to the end: " + e.getMessage();
      var undecided = new Finding(Finding.Kind.UNDECIDED, text, Optional.empty());
      return new Diagnosis(violation.blames(), Optional.empty(), Optional.of(undecided));
    }
  }

  private Diagnosis diagnose(Check check, Counterexample found, Options options, Crew crew) {
    long start = System.nanoTime();
    Optional<Finding> ownModel = Optional.empty();
    if (found.violation.kind() == Violation.Kind.REFINEMENT) {
      var shortest = new Shortest(check, options.time(options.time().dividedBy(4)), crew);
      ownModel = Optional.of(shortest.explain(found));
    }
    // A check of models alone has no real code to clear.
    if (check.surrounding(check.subject()).composition().parts().stream().allMatch(Part::model)) {
      return new Diagnosis(found.violation.blames(), ownModel, Optional.empty());
    }
    Duration left = options.time().minusNanos(System.nanoTime() - start);
    var puttingBack = new PuttingBack(check, found, counterparts, options.time(left), crew);
    Optional<Finding> neighbours = puttingBack.run();
    return new Diagnosis(puttingBack.blames(), ownModel, neighbours);
  }

  /** Finds a check by the name in a trace, which may be that of one with real pieces put back. */
  public static Optional<Check> find(String name, List<? extends Suite> suites) {
    Matcher derived = CAST_NAME.matcher(name);
    if (!derived.matches()) {
      return suites.stream().flatMap(suite -> suite.find(name).stream()).findFirst();
    }
    var counterparts = new Counterparts(suites);
    Optional<Cast> cast = find(derived.group(1), suites).map(Cast::of);
    for (int count = Integer.parseInt(derived.group(2)); count > 0; count--) {
      cast = cast.flatMap(each -> each.next(counterparts)).map(Cast.Change::after);
    }
    return cast.map(Cast::check);
  }
}
