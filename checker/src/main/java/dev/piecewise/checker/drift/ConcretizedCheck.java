package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.module.PrimitivePiece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A check in which real pieces have been put back for some of the models. They are put back one at
 * a time and in a fixed order, the check's own models first and then those beneath them, so a count
 * is enough to name a cast in a trace.
 *
 * @param depths for each part, how many replacements it lies under
 * @param gone the classes of the replaced models
 * @param unseen those of them that no {@link ModelImplementation.Portrait} stands for
 */
record ConcretizedCheck(
    Check original,
    Piece subject,
    Optional<Piece> environment,
    List<Condition> damageGuards,
    List<Integer> depths,
    List<Class<?>> gone,
    List<Class<?>> unseen,
    int replaced) {
  static final String SUFFIX = "+real-";

  /** Models that stand for each other would otherwise be replaced for ever. */
  private static final int DEEPEST = 8;

  /**
   * One replacement. The parts from {@code from} up to {@code modelEnd} of the cast before it have
   * become those up to {@code realEnd}.
   */
  record Change(
      ConcretizedCheck after,
      String model,
      String real,
      boolean direct,
      int from,
      int modelEnd,
      int realEnd) {
    boolean isModel(int partBefore) {
      return from <= partBefore && partBefore < modelEnd;
    }

    boolean isReal(int partAfter) {
      return from <= partAfter && partAfter < realEnd;
    }
  }

  static ConcretizedCheck of(Check check) {
    int parts = check.surrounding(check.subject()).composition().parts().size();
    return new ConcretizedCheck(
        check,
        check.subject(),
        check.environment(),
        List.of(),
        Collections.nCopies(parts, 0),
        List.of(),
        List.of(),
        0);
  }

  /** The next replacement, unless only drivers and real code are left. */
  Optional<Change> next(ModelImplementations modelImplementations) {
    int own = subject.composition().parts().size();
    return IntStream.range(0, depths.size())
        .filter(part -> depths.get(part) < DEEPEST)
        .boxed()
        .sorted(Comparator.comparing(depths::get))
        .flatMap(
            part -> {
              int offset = part < own ? 0 : own;
              Piece piece = part < own ? subject : environment.orElseThrow();
              return modelImplementations
                  .at(piece, part - offset)
                  .map(it -> change(piece, offset, it))
                  .stream();
            })
        .findFirst();
  }

  private Change change(Piece piece, int offset, ModelImplementations.Match match) {
    Piece changed = piece.replacing(match.from(), match.to(), match.real());
    List<PrimitivePiece> models = piece.composition().parts().subList(match.from(), match.to());
    int from = offset + match.from();
    int added = match.real().composition().parts().size();

    var deeper = new ArrayList<>(depths);
    deeper.subList(from, from + models.size()).clear();
    deeper.addAll(from, Collections.nCopies(added, depths.get(from) + 1));
    List<Class<?>> classes =
        models.stream().flatMap(PrimitivePiece::machines).<Class<?>>map(Object::getClass).toList();
    boolean portrayed =
        match.real().composition().watches().stream()
            .anyMatch(watch -> watch.factory().get() instanceof ModelImplementation.Portrait);
    var after =
        new ConcretizedCheck(
            original,
            offset == 0 ? changed : subject,
            offset == 0 ? environment : Optional.of(changed),
            ImmutableLists.concat(damageGuards, match.damageGuards()),
            deeper,
            ImmutableLists.concat(gone, classes),
            portrayed ? unseen : ImmutableLists.concat(unseen, classes),
            replaced + 1);
    return new Change(
        after,
        models.getFirst().name(),
        match.real().name(),
        depths.get(from) == 0,
        from,
        from + models.size(),
        from + added);
  }

  /** The original's promises and assumptions, without its bounds and goals. */
  Check check() {
    Check check = safety();
    // A portrait shows what a model holds, and not what it has yet to do.
    for (Condition each : original.finishes()) {
      check =
          check.finishes(each.name(), view -> AbstractedView.test(each, view, gone).orElse(true));
    }
    return check;
  }

  /** The same without progress. */
  Check safety() {
    Check check =
        original.surroundingsFor(original.name() + SUFFIX + replaced, subject, environment);
    check = original.model().map(check::refines).orElse(check);
    for (Condition each : original.invariants()) {
      check =
          check.invariant(
              each.name(), view -> AbstractedView.test(each, view, unseen).orElse(true));
    }
    for (Condition each : ImmutableLists.concat(original.damageGuards(), damageGuards)) {
      check =
          check.damageOnlyWhen(
              each.name(), view -> AbstractedView.test(each, view, unseen).orElse(true));
    }
    return check;
  }
}
