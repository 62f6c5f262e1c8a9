package dev.piecewise.checker.plan;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.module.Part;
import dev.piecewise.checker.value.Frozen;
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
public record Identity(String name, boolean model, Set<Object> code, Set<Object> size) {
  public static List<Identity> ofParts(Piece piece, boolean withSize) {
    return piece.composition().parts().stream().map(part -> of(part, withSize)).toList();
  }

  private static Identity of(Part part, boolean withSize) {
    var code = new HashSet<>();
    var size = new HashSet<>();
    for (Part.Binding binding : part.bindings()) {
      List<Ref<?>> own =
          part.addresses()
              .filter(address -> address.face().equals(binding.faces().getFirst()))
              .toList();
      // A class that is only ever created is sampled at an address that it might be given.
      Ref<?> example =
          own.isEmpty()
              ? binding.faces().getFirst().at(part.addresses().mapToInt(Ref::node).min().orElse(0))
              : own.getFirst();
      code.add(List.of(Set.copyOf(binding.faces()), binding.factory().apply(example).getClass()));
      List<Ref<?>> sampled = own.isEmpty() ? List.of(example) : own;
      for (Ref<?> address : withSize ? sampled : List.<Ref<?>>of()) {
        size.add(List.of(address, Frozen.of(binding.factory().apply(address))));
      }
    }
    code.add(part.links());
    size.addAll(part.roots());
    part.addresses().forEach(size::add);
    return new Identity(part.name(), part.model(), code, withSize ? size : Set.of());
  }

  @Override
  public String toString() {
    return name;
  }
}
