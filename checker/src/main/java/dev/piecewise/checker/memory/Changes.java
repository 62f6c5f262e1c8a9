package dev.piecewise.checker.memory;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.module.Part;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has changed since a check last passed. No run can tell whether a piece is wrong or its model
 * too strict, but this often can.
 *
 * @param classes by their full names, each with its nested classes
 * @param onlyInModel whether all of them are used by the model that the check refines, and by no
 *     other machine
 */
public record Changes(List<String> classes, boolean onlyInModel) {
  private static final int MOST_SHOWN = 6;

  /** Empty if nothing has, so that the search has merely gone further this time. */
  public static Optional<Changes> between(
      Map<String, String> then, Fingerprints.Hash now, Check check, Fingerprints code) {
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
        : Optional.of(new Changes(changed, ofModel.containsAll(changed)));
  }

  private static List<Class<?>> machinesOf(Piece piece) {
    return piece.composition().parts().stream()
        .flatMap(Part::machines)
        .<Class<?>>map(Object::getClass)
        .toList();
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
