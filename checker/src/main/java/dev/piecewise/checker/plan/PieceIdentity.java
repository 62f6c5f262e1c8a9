package dev.piecewise.checker.plan;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.agent.StaticObjects;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Ref;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What makes a part in one check the same as a part in another.
 *
 * @param code its interfaces with the classes behind them
 * @param size its machines as they begin, or nothing if sizes do not count
 * @param factories what builds its machines at any other address, or nothing if that does not count
 */
public record PieceIdentity(
    String name, boolean model, Set<Object> code, Set<Object> size, Set<Object> factories) {
  /** Parts that are equal by this run alike, whatever machines are created in them. */
  static List<PieceIdentity> ofPartsExactly(Piece piece, StaticObjects statics) {
    return piece.composition().parts().stream()
        .map(part -> of(part, true, statics).with(factoriesOf(part, statics)))
        .toList();
  }

  public static List<PieceIdentity> ofParts(Piece piece, boolean withSize, StaticObjects statics) {
    return piece.composition().parts().stream()
        .map(primitivePiece -> of(primitivePiece, withSize, statics))
        .toList();
  }

  private static PieceIdentity of(
      PrimitivePiece primitivePiece, boolean withSize, StaticObjects statics) {
    var code = new HashSet<>();
    var size = new HashSet<>();
    for (PrimitivePiece.Binding binding : primitivePiece.bindings()) {
      List<Ref<?>> sampled = primitivePiece.samplesOf(binding);
      code.add(
          List.of(
              Set.copyOf(binding.faces()), binding.factory().apply(sampled.getFirst()).getClass()));
      for (Ref<?> address : withSize ? sampled : List.<Ref<?>>of()) {
        size.add(
            List.of(
                address,
                ObjectSnapshot.identityOf(() -> binding.factory().apply(address), statics)));
      }
    }
    code.add(primitivePiece.links());
    size.addAll(primitivePiece.roots());
    primitivePiece.addresses().forEach(size::add);
    return new PieceIdentity(
        primitivePiece.name(), primitivePiece.model(), code, withSize ? size : Set.of(), Set.of());
  }

  private PieceIdentity with(Set<Object> factories) {
    return new PieceIdentity(name, model, code, size, factories);
  }

  /** A machine may be created under any name, so no sample of addresses tells two apart. */
  private static Set<Object> factoriesOf(PrimitivePiece part, StaticObjects statics) {
    return part.bindings().stream()
        .filter(binding -> binding.shared().isEmpty())
        .map(binding -> List.of(binding.faces().getFirst(), pictureOf(binding.factory(), statics)))
        .collect(Collectors.toSet());
  }

  /** Its class and what it captures. One that cannot be copied equals only itself. */
  private static Object pictureOf(Object factory, StaticObjects statics) {
    try {
      return ObjectSnapshot.identityOf(() -> factory, statics);
    } catch (CannotCopy _) {
      return factory;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
