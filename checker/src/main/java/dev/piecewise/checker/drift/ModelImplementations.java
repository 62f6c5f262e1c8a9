package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.ModelImplementation;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.agent.StaticObjects;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.plan.PieceIdentity;
import dev.piecewise.machine.Interface;
import java.util.List;
import java.util.Optional;

/** Knows, from some suites, which real piece each model stands for. */
final class ModelImplementations {
  /** The real piece for a run of a composition's parts, which ends before {@code to}. */
  record Match(int from, int to, Piece real, List<Condition> damageGuards) {}

  private final List<ModelImplementation> declared;
  private final List<Check> refinements;

  ModelImplementations(List<? extends Suite> suites, List<Check> checks) {
    declared = suites.stream().flatMap(suite -> suite.counterparts().stream()).toList();
    refinements =
        checks.stream()
            .filter(
                check -> check.model().isPresent() && check.occasion() != Check.Occasion.CONTROL)
            .toList();
  }

  /** Empty if the part is real, or is a driver that stands for nothing in particular. */
  Optional<Match> at(Piece piece, int index) {
    PrimitivePiece primitivePiece = piece.composition().parts().get(index);
    return primitivePiece.model()
        ? declared(primitivePiece, index).or(() -> refined(piece, index))
        : Optional.empty();
  }

  private Optional<Match> declared(PrimitivePiece primitivePiece, int index) {
    List<Object> makers =
        primitivePiece.bindings().stream()
            .<Object>map(
                it ->
                    it.factory() instanceof PrimitivePiece.Sharing(var maker)
                        ? maker
                        : it.factory())
            .toList();
    for (Object model :
        primitivePiece.links().isEmpty()
            ? ImmutableLists.concat(makers, primitivePiece.machines().toList())
            : List.of()) {
      for (ModelImplementation each : declared) {
        if (each.model().isInstance(model)) {
          Piece real = each.real().apply(model, primitivePiece.addresses().toList());
          return Optional.of(
              new Match(
                  index, index + 1, hidingTheRest(real, primitivePiece), each.damageGuards()));
        }
      }
    }
    return Optional.empty();
  }

  /** The model's neighbours know nothing of any further interface that the real piece has. */
  private static Piece hidingTheRest(Piece real, PrimitivePiece model) {
    return real.hide(
        real.composition().exported().stream()
            .filter(face -> model.binding(face) == null)
            .toArray(Interface<?>[]::new));
  }

  private Optional<Match> refined(Piece piece, int index) {
    var statics = new StaticObjects();
    List<PieceIdentity> used = PieceIdentity.ofParts(piece, true, statics);
    for (Check check : refinements) {
      Piece model = check.model().orElseThrow();
      int to = index + model.composition().parts().size();
      if (to <= used.size()
          && model.composition().parts().getFirst().name().equals(used.get(index).name())
          && used.subList(index, to).equals(PieceIdentity.ofParts(model, true, statics))) {
        return Optional.of(new Match(index, to, check.subject(), List.of()));
      }
    }
    return Optional.empty();
  }
}
