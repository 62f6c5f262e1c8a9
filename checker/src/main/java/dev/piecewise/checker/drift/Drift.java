package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.Part;
import dev.piecewise.checker.step.GaveUp;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final Pattern CAST_NAME =
      Pattern.compile("(.*)" + Pattern.quote(Cast.SUFFIX) + "(\\d{1,4})");

  private final List<Check> checks;
  private final Counterparts counterparts;

  /** The suites say which real piece each model stands for. */
  public Drift(List<? extends Suite> suites) {
    checks = suites.stream().flatMap(suite -> suite.checks().stream()).toList();
    counterparts = new Counterparts(suites, checks);
  }

  /**
   * Looks into a result that has a violation, for about the options' time at most. If they have
   * none, its run is tried on real code for a number of steps, however slow the machine is.
   */
  public Diagnosis diagnose(Result result, Options options) {
    Violation violation = result.violation().orElseThrow();
    Check check = result.check();
    Optional<Finding> ownModel = Optional.empty();
    Optional<Finding> neighbours = Optional.empty();
    if (result.trace().isEmpty()
        || check.library().isPresent()
        || !DIAGNOSED.contains(violation.kind())) {
      return new Diagnosis(violation.blames(), ownModel, neighbours);
    }
    try (var budget = new Budget(options)) {
      if (violation.kind() == Violation.Kind.REFINEMENT) {
        ownModel = onOwnModel(result, options);
      }
      // A check of models alone has no real code to clear.
      if (!check.surrounding(check.subject()).composition().parts().stream()
          .allMatch(Part::model)) {
        neighbours = budget.supervise(() -> onRealCode(result, budget));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // The violation stands, whatever goes wrong in looking into it.
      String why = Objects.requireNonNullElse(e.getMessage(), e.toString());
      neighbours = Optional.of(Finding.undecided(why, violation.blames()));
    }
    // A failure to steer real code raises a suspicion. Only what has changed can bear it out.
    String blames =
        neighbours
            .filter(it -> it.kind() != Finding.Kind.TOO_LOOSE)
            .map(Finding::blames)
            .orElse(violation.blames());
    return new Diagnosis(blames, ownModel, neighbours);
  }

  /** It has threads of its own, so that they can be abandoned while the diagnosis goes on. */
  private static Optional<Finding> onOwnModel(Result result, Options options) {
    try (var own = new Budget(options)) {
      Budget share = own.timedOr(USUAL_TIME).share(0.1);
      return Optional.of(
          share.supervise(() -> new Shortest(result.check(), share).explain(result)));
    } catch (GaveUp _) {
      return Optional.empty();
    }
  }

  private Optional<Finding> onRealCode(Result result, Budget budget) {
    Optional<Finding> first = new PuttingBack(result, counterparts, budget.share(0.4)).run();
    return first.map(
        it ->
            it.kind() == Finding.Kind.TOO_LOOSE
                ? afterWitnesses(result, it, budget.timedOr(USUAL_TIME))
                : it);
  }

  private Finding afterWitnesses(Result result, Finding first, Budget budget) {
    var witnesses = new Witnesses(result, first.blames(), checks);
    int heard = 0;
    for (int round = 0; round < MOST_WITNESSES && !budget.isSpent(); round++) {
      Optional<Result> other =
          witnesses
              .next(budget.share(0.05))
              .filter(it -> DIAGNOSED.contains(it.violation().orElseThrow().kind()));
      Optional<Finding> second = other.flatMap(it -> hear(it, budget.share(0.1)));
      if (second.isPresent() && second.get().clears(first.blames())) {
        String note = "That is another failing run, of %s. Real code could not follow the first.";
        return second.get().adding(note.formatted(other.get().check().name()));
      }
      heard += second.isPresent() ? 1 : 0;
    }
    return first.adding("Other failing runs that were tried, and not confirmed: " + heard + ".");
  }

  /** A witness that the time runs out on takes nothing from the first finding. */
  private Optional<Finding> hear(Result witness, Budget budget) {
    try {
      return new PuttingBack(witness, counterparts, budget).run();
    } catch (GaveUp _) {
      return Optional.empty();
    }
  }

  /** The promises of a check about safety, with real pieces for all the models that have any. */
  public Check withoutModels(Check check) {
    Cast cast = Cast.of(check);
    for (var next = cast.next(counterparts); next.isPresent(); next = cast.next(counterparts)) {
      cast = next.get().after();
    }
    return cast.safety();
  }

  /** Finds a check by the name in a trace, which may be that of one with real pieces put back. */
  public static Optional<Check> find(String name, List<? extends Suite> suites) {
    Matcher derived = CAST_NAME.matcher(name);
    if (!derived.matches()) {
      return suites.stream().flatMap(suite -> suite.find(name).stream()).findFirst();
    }
    Counterparts counterparts = new Drift(suites).counterparts;
    Optional<Cast> cast = find(derived.group(1), suites).map(Cast::of);
    for (int count = Integer.parseInt(derived.group(2)); count > 0; count--) {
      cast = cast.flatMap(each -> each.next(counterparts)).map(Cast.Change::after);
    }
    return cast.map(Cast::check);
  }
}
