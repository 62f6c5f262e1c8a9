package dev.piecewise.checker.cache;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.module.PrimitivePiece;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has changed since a check last passed. No run can tell whether a piece is wrong or its model
 * too strict, but this often can.
 *
 * @param classes by their full names, each with its nested classes
 * @param onlyInModel whether all of them are used by the model that the check refines, and by no
 *     other machine
 * @param unchangedModels the neighbours' models that use none of them, if real machines use them
 *     all
 * @param changedModels the neighbours' models that use all of them, if no real machine uses any
 * @param changedPieces the real pieces that use any of them
 */
public record ChangesSincePass(
    List<String> classes,
    boolean onlyInModel,
    Set<String> unchangedModels,
    Set<String> changedModels,
    List<String> changedPieces) {
  private static final int MOST_SHOWN = 6;

  /** Empty if nothing has, so that the search has merely gone further this time. */
  public static Optional<ChangesSincePass> between(
      Map<String, String> then, CodeFingerprints.Hash now, Check check, CodeFingerprints code) {
    List<String> changed =
        Stream.concat(then.keySet().stream(), now.classes().keySet().stream())
            .filter(name -> !Objects.equals(then.get(name), now.classes().get(name)))
            .distinct()
            .sorted()
            .toList();
    var ofModel = new HashSet<String>();
    check.model().ifPresent(model -> ofModel.addAll(code.usedBy(machinesOf(model))));
    ofModel.removeAll(code.usedBy(machinesOf(check.surrounding(check.subject()))));
    return changed.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ChangesSincePass(
                changed,
                ofModel.containsAll(changed),
                unchangedModels(changed, check, code),
                changedModels(changed, check, code),
                changedPieces(changed, check, code)));
  }

  /** A class that no machine uses may be the one that sets a model up. */
  private static Set<String> unchangedModels(
      List<String> changed, Check check, CodeFingerprints code) {
    return usedByRealMachines(check, code).containsAll(changed)
        ? modelsThat(used -> Collections.disjoint(changed, used), check, code)
        : Set.of();
  }

  private static Set<String> changedModels(
      List<String> changed, Check check, CodeFingerprints code) {
    return Collections.disjoint(changed, usedByRealMachines(check, code))
        ? modelsThat(used -> used.containsAll(changed), check, code)
        : Set.of();
  }

  private static List<String> changedPieces(
      List<String> changed, Check check, CodeFingerprints code) {
    return partsOf(check)
        .filter(part -> !part.model())
        .filter(part -> !Collections.disjoint(changed, code.usedBy(machinesOf(Stream.of(part)))))
        .map(PrimitivePiece::name)
        .distinct()
        .toList();
  }

  private static Set<String> usedByRealMachines(Check check, CodeFingerprints code) {
    return code.usedBy(
        machinesOf(partsOf(check).filter(primitivePiece -> !primitivePiece.model())));
  }

  private static Set<String> modelsThat(
      Predicate<Set<String>> use, Check check, CodeFingerprints code) {
    return partsOf(check)
        .filter(PrimitivePiece::model)
        .map(PrimitivePiece::name)
        .distinct()
        .filter(
            name ->
                use.test(
                    code.usedBy(
                        machinesOf(
                            partsOf(check)
                                .filter(primitivePiece -> primitivePiece.name().equals(name))))))
        .collect(Collectors.toSet());
  }

  private static Stream<PrimitivePiece> partsOf(Check check) {
    return check.surrounding(check.subject()).composition().parts().stream();
  }

  private static List<Class<?>> machinesOf(Piece piece) {
    return machinesOf(piece.composition().parts().stream());
  }

  private static List<Class<?>> machinesOf(Stream<PrimitivePiece> parts) {
    return parts.flatMap(PrimitivePiece::machines).<Class<?>>map(Object::getClass).toList();
  }

  /** One line for people. */
  public String report() {
    return "changed since this check last passed: "
        + classes.stream()
            .limit(MOST_SHOWN)
            .map(name -> name.substring(name.lastIndexOf('.') + 1))
            .collect(Collectors.joining(", "))
        + (classes.size() > MOST_SHOWN ? " and " + (classes.size() - MOST_SHOWN) + " more" : "")
        + (onlyInModel ? ", which only its model uses" : "");
  }
}
