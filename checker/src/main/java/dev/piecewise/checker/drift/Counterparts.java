package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Counterpart;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.module.Part;
import dev.piecewise.checker.plan.Identity;
import dev.piecewise.machine.Interface;
import java.util.List;
import java.util.Optional;

/** Knows, from some suites, which real piece each model stands for. */
final class Counterparts {
  /** The real piece for a run of a composition's parts, which ends before {@code to}. */
  record Match(int from, int to, Piece real, List<Condition> damageGuards) {}

  private final List<Counterpart> declared;
  private final List<Check> refinements;

  Counterparts(List<? extends Suite> suites, List<Check> checks) {
    declared = suites.stream().flatMap(suite -> suite.counterparts().stream()).toList();
    refinements =
        checks.stream()
            .filter(
                check -> check.model().isPresent() && check.occasion() != Check.Occasion.CONTROL)
            .toList();
  }

  /** Empty if the part is real, or is a driver that stands for nothing in particular. */
  Optional<Match> at(Piece piece, int index) {
    Part part = piece.composition().parts().get(index);
    return part.model() ? declared(part, index).or(() -> refined(piece, index)) : Optional.empty();
  }

  private Optional<Match> declared(Part part, int index) {
    List<Object> makers =
        part.bindings().stream()
            .<Object>map(
                it -> it.factory() instanceof Part.Sharing(var maker) ? maker : it.factory())
            .toList();
    for (Object model :
        part.links().isEmpty() ? Lists.concat(makers, part.machines().toList()) : List.of()) {
      for (Counterpart each : declared) {
        if (each.model().isInstance(model)) {
          Piece real = each.real().apply(model, part.addresses().toList());
          return Optional.of(
              new Match(index, index + 1, hidingTheRest(real, part), each.damageGuards()));
        }
      }
    }
    return Optional.empty();
  }

  /** The model's neighbours know nothing of any further interface that the real piece has. */
  private static Piece hidingTheRest(Piece real, Part model) {
    return real.hide(
        real.composition().exported().stream()
            .filter(face -> model.binding(face) == null)
            .toArray(Interface<?>[]::new));
  }

  private Optional<Match> refined(Piece piece, int index) {
    List<Identity> used = Identity.ofParts(piece, true);
    for (Check check : refinements) {
      Piece model = check.model().orElseThrow();
      int to = index + model.composition().parts().size();
      if (to <= used.size()
          && model.composition().parts().getFirst().name().equals(used.get(index).name())
          && used.subList(index, to).equals(Identity.ofParts(model, true))) {
        return Optional.of(new Match(index, to, check.subject(), List.of()));
      }
    }
    return Optional.empty();
  }
}
