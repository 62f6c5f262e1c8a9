package dev.piecewise.checker.drift;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.PrimitivePiece;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Other failing runs of a piece against one model. The first trace may lean on some freedom of the
 * model that has nothing to do with the bug, such as which node leads first, or be of a size at
 * which the real neighbour behaves better. A model is blamed only if these fare no better.
 */
final class AlternativeCounterexamples {
  /** A run with fewer mishaps asks less of a real neighbour, so those are looked for first. */
  private static final int[] MISHAPS = {1, 0, 2, 3, Bounds.UNLIMITED};

  private static final int RUNS = 10_000;
  private static final int STEPS_EACH = 200;

  private final List<Check> checks;
  private final Set<String> heard = new HashSet<>();
  private int round;

  /** Of a failed check, and of the others that have the same real pieces and this model. */
  AlternativeCounterexamples(Result failed, String model, List<Check> all) {
    Check check = failed.check();
    boolean progress = failed.violation().orElseThrow().kind() == Violation.Kind.PROGRESS;
    Stream<Check> others =
        all.stream()
            .filter(each -> each.occasion() == Check.Occasion.ALWAYS)
            .filter(each -> !each.name().equals(check.name()))
            .filter(each -> each.finishes().isEmpty() != progress)
            .filter(each -> names(each, false).equals(names(check, false)))
            .filter(each -> names(each, true).contains(model));
    checks = Stream.concat(Stream.of(check), others).toList();
  }

  private static Set<String> names(Check check, boolean ofModels) {
    return check.surrounding(check.subject()).composition().parts().stream()
        .filter(primitivePiece -> primitivePiece.model() == ofModels)
        .map(PrimitivePiece::name)
        .collect(Collectors.toSet());
  }

  /** Searches for a time. Checks that have not given a run yet go first. */
  Optional<Result> next(DiagnosisBudget diagnosisBudget) {
    int mishaps = MISHAPS[round++ % MISHAPS.length];
    if (heard.size() == checks.size()) {
      heard.clear();
    }
    List<Check> unheard =
        checks.stream()
            .filter(check -> !heard.contains(check.name()))
            .map(check -> check.withoutStepRules().search(sampling(check.search(), mishaps)))
            .toList();
    Optional<Result> found =
        diagnosisBudget.runTogether(unheard, round, false).stream()
            .filter(result -> result.violation().isPresent() && result.trace().isPresent())
            .findFirst();
    found.ifPresent(result -> heard.add(result.check().name()));
    return found;
  }

  /** Random runs in the manner of a search, with this many mishaps. */
  static Search sampling(Search search, int mishaps) {
    Bounds bounds = search.bounds().mishaps(mishaps);
    return switch (search) {
      case Search.Deep deep -> Search.deep(bounds, deep.runs(), deep.stepsEach());
      case Search.Exhaustive _ -> Search.deep(bounds.inFlight(50).queued(50), RUNS, STEPS_EACH);
      case Search.Staged staged ->
          new Search.Staged(
              staged.finder(), staged.goal(), staged.starts(), sampling(staged.then(), mishaps));
    };
  }
}
