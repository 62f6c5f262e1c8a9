package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.step.SearchInconclusive;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells whether a violation is the fault of real code, or of a model that has drifted from it. */
public final class Drift {
  /** Time enough for a diagnosis that the clock bounds. Confirming usually takes far less. */
  public static final Duration USUAL_TIME = Duration.ofSeconds(30);

  /** The other kinds are faults of one handler or of the check, whoever its neighbours are. */
  private static final Set<Violation.Kind> DIAGNOSED =
      Set.of(
          Violation.Kind.ASSERTION,
          Violation.Kind.MONITOR,
          Violation.Kind.INVARIANT,
          Violation.Kind.REFINEMENT,
          Violation.Kind.PROGRESS,
          Violation.Kind.EXCEPTION);

  private static final int MOST_WITNESSES = 5;
  private static final int FRAMES_SHOWN = 12;
  private static final Pattern CAST_NAME =
      Pattern.compile("(.*)" + Pattern.quote(ConcretizedCheck.SUFFIX) + "(\\d{1,4})");

  private final List<Check> checks;
  private final ModelImplementations modelImplementations;

  /** The suites say which real piece each model stands for. */
  public Drift(List<? extends Suite> suites) {
    checks = suites.stream().flatMap(suite -> suite.checks().stream()).toList();
    modelImplementations = new ModelImplementations(suites, checks);
  }

  /**
   * Looks into a result that has a violation, for about the options' time at most. If they have
   * none, its run is tried on real code for a number of steps, however slow the machine is.
   */
  public DriftDiagnosis diagnose(Result result, Options options) {
    Violation violation = result.violation().orElseThrow();
    Check check = result.check();
    Optional<DriftFinding> ownModel = Optional.empty();
    Optional<DriftFinding> neighbours = Optional.empty();
    if (result.trace().isEmpty()
        || check.library().isPresent()
        || !DIAGNOSED.contains(violation.kind())
        || check.finishesDespite().stream().anyMatch(it -> it.name().equals(violation.promise()))) {
      return new DriftDiagnosis(violation.blames(), ownModel, neighbours);
    }
    try (var diagnosisBudget = new DiagnosisBudget(options)) {
      if (violation.kind() == Violation.Kind.REFINEMENT) {
        ownModel = onOwnModel(result, options);
      }
      // A check of models alone has no real code to clear.
      if (!check.surrounding(check.subject()).composition().parts().stream()
          .allMatch(PrimitivePiece::model)) {
        neighbours = diagnosisBudget.supervise(() -> onRealCode(result, diagnosisBudget));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // The violation stands, whatever goes wrong in looking into it.
      neighbours = Optional.of(DriftFinding.undecided(causeOf(e), violation.blames()));
    }
    // A failure to steer real code raises a suspicion. Only what has changed can bear it out.
    String blames =
        neighbours
            .filter(it -> it.kind() != DriftFinding.Kind.TOO_LOOSE)
            .map(DriftFinding::blames)
            .orElse(violation.blames());
    return new DriftDiagnosis(blames, ownModel, neighbours);
  }

  /** A search that gives up says why. Anything else is a fault, which needs its place. */
  private static String causeOf(Throwable failure) {
    if (failure instanceof SearchInconclusive || failure instanceof CompositionError) {
      return failure.getMessage();
    }
    return failure
        + Stream.of(failure.getStackTrace())
            .limit(FRAMES_SHOWN)
            .map(frame -> "\n  at " + frame)
            .collect(Collectors.joining());
  }

  /** It has threads of its own, so that they can be abandoned while the diagnosis goes on. */
  private static Optional<DriftFinding> onOwnModel(Result result, Options options) {
    try (var own = new DiagnosisBudget(options)) {
      DiagnosisBudget share = own.timedOr(USUAL_TIME).share(0.1);
      return Optional.of(
          share.supervise(() -> new ShortestMismatchSearch(result.check(), share).explain(result)));
    } catch (SearchInconclusive _) {
      return Optional.empty();
    }
  }

  private Optional<DriftFinding> onRealCode(Result result, DiagnosisBudget diagnosisBudget) {
    Optional<DriftFinding> first =
        new Concretizer(result, modelImplementations, diagnosisBudget.share(0.4)).run();
    return first.map(
        it ->
            it.kind() == DriftFinding.Kind.TOO_LOOSE
                ? afterWitnesses(result, it, diagnosisBudget.timedOr(USUAL_TIME))
                : it);
  }

  private DriftFinding afterWitnesses(
      Result result, DriftFinding first, DiagnosisBudget diagnosisBudget) {
    var alternativeCounterexamples = new AlternativeCounterexamples(result, first.blames(), checks);
    int heard = 0;
    for (int round = 0; round < MOST_WITNESSES && !diagnosisBudget.isSpent(); round++) {
      Optional<Result> other =
          alternativeCounterexamples
              .next(diagnosisBudget.share(0.05))
              .filter(it -> DIAGNOSED.contains(it.violation().orElseThrow().kind()));
      Optional<DriftFinding> second = other.flatMap(it -> hear(it, diagnosisBudget.share(0.1)));
      if (second.isPresent() && second.get().clears(first.blames())) {
        String note = "That is another failing run, of %s. Real code could not follow the first.";
        return second.get().adding(note.formatted(other.get().check().name()));
      }
      heard += second.isPresent() ? 1 : 0;
    }
    return first.adding("Other failing runs that were tried, and not confirmed: " + heard + ".");
  }

  /** A witness that the time runs out on takes nothing from the first finding. */
  private Optional<DriftFinding> hear(Result witness, DiagnosisBudget diagnosisBudget) {
    try {
      return new Concretizer(witness, modelImplementations, diagnosisBudget).run();
    } catch (SearchInconclusive _) {
      return Optional.empty();
    }
  }

  /** The promises of a check about safety, with real pieces for all the models that have any. */
  public Check withoutModels(Check check) {
    ConcretizedCheck concretizedCheck = ConcretizedCheck.of(check);
    for (var next = concretizedCheck.next(modelImplementations);
        next.isPresent();
        next = concretizedCheck.next(modelImplementations)) {
      concretizedCheck = next.get().after();
    }
    return concretizedCheck.safety();
  }

  /** The check of a trace, if it is a suite's own, or one of those with real pieces put back. */
  public static Optional<Check> findIn(Suite suite, String name) {
    Matcher derived = CAST_NAME.matcher(name);
    return derived.matches()
        ? Suite.checkOf(suite, derived.group(1))
            .flatMap(
                _ -> find(name, Stream.concat(Stream.of(suite), Suite.all().stream()).toList()))
        : Suite.checkOf(suite, name);
  }

  /** Finds a check by the name in a trace, which may be that of one with real pieces put back. */
  public static Optional<Check> find(String name, List<? extends Suite> suites) {
    Matcher derived = CAST_NAME.matcher(name);
    if (!derived.matches()) {
      return suites.stream().flatMap(suite -> Suite.checkOf(suite, name).stream()).findFirst();
    }
    ModelImplementations modelImplementations = new Drift(suites).modelImplementations;
    Optional<ConcretizedCheck> cast = find(derived.group(1), suites).map(ConcretizedCheck::of);
    for (int count = Integer.parseInt(derived.group(2)); count > 0; count--) {
      cast =
          cast.flatMap(each -> each.next(modelImplementations)).map(ConcretizedCheck.Change::after);
    }
    return cast.map(ConcretizedCheck::check);
  }
}
