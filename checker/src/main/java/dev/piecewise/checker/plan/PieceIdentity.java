package dev.piecewise.checker.plan;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.Ref;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What makes a part in one check the same as a part in another.
 *
 * @param code its interfaces with the classes behind them
 * @param size its machines as they begin, or nothing if sizes do not count
 */
public record PieceIdentity(String name, boolean model, Set<Object> code, Set<Object> size) {
  public static List<PieceIdentity> ofParts(Piece piece, boolean withSize) {
    return piece.composition().parts().stream()
        .map(primitivePiece -> of(primitivePiece, withSize))
        .toList();
  }

  private static PieceIdentity of(PrimitivePiece primitivePiece, boolean withSize) {
    var code = new HashSet<>();
    var size = new HashSet<>();
    for (PrimitivePiece.Binding binding : primitivePiece.bindings()) {
      List<Ref<?>> own =
          primitivePiece
              .addresses()
              .filter(address -> address.face().equals(binding.faces().getFirst()))
              .toList();
      // A class that is only ever created is sampled at an address that it might be given.
      Ref<?> example =
          own.isEmpty()
              ? binding
                  .faces()
                  .getFirst()
                  .at(primitivePiece.addresses().mapToInt(Ref::node).min().orElse(0))
              : own.getFirst();
      code.add(List.of(Set.copyOf(binding.faces()), binding.factory().apply(example).getClass()));
      List<Ref<?>> sampled = own.isEmpty() ? List.of(example) : own;
      for (Ref<?> address : withSize ? sampled : List.<Ref<?>>of()) {
        size.add(List.of(address, ObjectSnapshot.of(binding.factory().apply(address))));
      }
    }
    code.add(primitivePiece.links());
    size.addAll(primitivePiece.roots());
    primitivePiece.addresses().forEach(size::add);
    return new PieceIdentity(
        primitivePiece.name(), primitivePiece.model(), code, withSize ? size : Set.of());
  }

  @Override
  public String toString() {
    return name;
  }
}
