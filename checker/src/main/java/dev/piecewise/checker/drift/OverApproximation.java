package dev.piecewise.checker.drift;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * What one model does that its real piece has never been seen to do. The two take turns in the
 * checks that refine the model, among the same neighbours. Slack is no fault: it keeps a model
 * small and leaves the code room to change. But neighbours must cope with it for nothing, and a bug
 * that needs it cannot be confirmed.
 *
 * @param behaviours how many kinds the model has shown
 * @param unseen those that no real run has, in words
 */
public record OverApproximation(String model, long realRuns, int behaviours, List<String> unseen) {
  /** The real side gets most of the time, so that what it lacks means something. */
  private static final int REAL_SHARES = 5;

  private static final int MISHAPS = 6;
  private static final int RUNS = 10_000;
  private static final int STEPS_EACH = 200;
  private static final int LONGEST_EXAMPLE = 120;

  /** For each model that one of these checks refines, within the options' time for them all. */
  public static List<OverApproximation> of(List<Check> checks, Options options) {
    Map<String, List<Check>> byModel =
        checks.stream()
            .filter(check -> check.model().isPresent())
            .collect(
                Collectors.groupingBy(
                    check -> check.model().orElseThrow().name(),
                    TreeMap::new,
                    Collectors.toList()));
    var report = new ArrayList<OverApproximation>();
    try (var diagnosisBudget = new DiagnosisBudget(options)) {
      byModel.forEach(
          (model, refining) ->
              report.add(measure(model, refining, diagnosisBudget.share(1.0 / byModel.size()))));
    }
    return report;
  }

  private static OverApproximation measure(
      String model, List<Check> checks, DiagnosisBudget diagnosisBudget) {
    try (var modelled = new Behaviours.Notebook();
        var real = new Behaviours.Notebook()) {
      run(
          checks,
          check -> ofModel(check, modelled),
          diagnosisBudget.share(1.0 / (1 + REAL_SHARES)));
      long runs = run(checks, check -> ofRealPiece(check, real), diagnosisBudget);
      // A kind that is never sent at all is told once, and not again in each order.
      Predicate<String> isNew =
          kind -> {
            var alone = new Behaviours.Behaviour(kind, "");
            return modelled.examples.containsKey(alone) && !real.examples.containsKey(alone);
          };
      List<String> unseen =
          modelled.examples.entrySet().stream()
              .filter(each -> !real.examples.containsKey(each.getKey()))
              .filter(
                  each ->
                      each.getKey().after().isEmpty()
                          || !(isNew.test(each.getKey().kind())
                              || isNew.test(each.getKey().after())))
              .map(each -> describe(each.getKey(), each.getValue()))
              .sorted()
              .toList();
      return new OverApproximation(model, runs, modelled.examples.size(), unseen);
    }
  }

  private static Check ofModel(Check check, Behaviours.Notebook notebook) {
    Bounds bounds = check.search().bounds().mishaps(MISHAPS).inFlight(50).queued(50);
    return check
        .surroundingsFor(
            check.name(), notebook.watching(check.model().orElseThrow()), check.environment())
        .search(Search.deep(bounds, RUNS, STEPS_EACH));
  }

  private static Check ofRealPiece(Check check, Behaviours.Notebook notebook) {
    Check real =
        check
            .surroundingsFor(check.name(), notebook.watching(check.subject()), check.environment())
            .search(AlternativeCounterexamples.sampling(check.search(), MISHAPS));
    for (Condition guard : check.damageGuards()) {
      real = real.damageOnlyWhen(guard.name(), guard.predicate());
    }
    return real;
  }

  private static long run(
      List<Check> checks, UnaryOperator<Check> side, DiagnosisBudget diagnosisBudget) {
    return diagnosisBudget.runTogether(checks.stream().map(side).toList(), 0, true).stream()
        .mapToLong(Result::schedules)
        .sum();
  }

  private static String describe(Behaviours.Behaviour behaviour, String example) {
    return behaviour.after().isEmpty()
        ? "sends "
            + behaviour.kind()
            + ", such as "
            + example.substring(0, Math.min(example.length(), LONGEST_EXAMPLE))
        : "sends " + behaviour.kind() + " next after " + behaviour.after();
  }

  /** A report for people. */
  public String report() {
    return String.format(
        Locale.ROOT,
        "%s: %d kinds of behaviour; %s %,d real runs%s",
        model,
        behaviours,
        unseen.isEmpty() ? "all of them were seen in" : "these were not seen in",
        realRuns,
        unseen.stream().map(line -> "\n  " + line).collect(Collectors.joining()));
  }
}
