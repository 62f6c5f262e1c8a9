package dev.piecewise.checker.module;

import dev.piecewise.checker.rules.Draw;
import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What one call of {@code Piece.real} or {@code Piece.model} declared. Composition never looks
 * inside it, so every machine belongs to exactly one part.
 *
 * @param links from an interface that the code names to the one that it really gets
 */
public record PrimitivePiece(
    String name,
    boolean model,
    List<Binding> bindings,
    List<Root> roots,
    Map<Interface<?>, Interface<?>> links) {

  /**
   * Which class serves some interfaces.
   *
   * @param faces the first is the machine's main interface
   * @param shared the addresses of a shared model, or empty
   * @param drawn gives the factory for a run with drawn settings, if there are any to draw
   */
  public record Binding(
      List<Interface<?>> faces,
      Function<Ref<?>, ? extends Machine<?>> factory,
      List<Ref<?>> shared,
      List<Supplier<? extends StepRules>> rules,
      Optional<Function<Draw, Blueprint>> drawn) {
    public Binding(
        List<Interface<?>> faces,
        Function<Ref<?>, ? extends Machine<?>> factory,
        List<Ref<?>> shared) {
      this(faces, factory, shared, List.of(), Optional.empty());
    }

    public Binding obeying(Supplier<? extends StepRules> more) {
      return new Binding(faces, factory, shared, ImmutableLists.plus(rules, more), drawn);
    }

    public Binding drawnAs(Function<Draw, Blueprint> other) {
      return new Binding(faces, factory, shared, rules, Optional.of(other));
    }
  }

  /** The factory of a shared model, which is the same at all of its addresses. */
  public record Sharing(Supplier<? extends Machine<?>> maker)
      implements Function<Ref<?>, Machine<?>> {
    @Override
    public Machine<?> apply(Ref<?> address) {
      return maker.get();
    }
  }

  /**
   * A machine's address, with the disk that it has at first.
   *
   * @param boots whether it starts at boot and after each crash, or only when it is created
   */
  public record Root(Ref<?> address, Map<Bytes, ?> disk, boolean boots) {}

  public PrimitivePiece with(Binding binding) {
    return new PrimitivePiece(name, model, ImmutableLists.plus(bindings, binding), roots, links);
  }

  public PrimitivePiece withLastBinding(UnaryOperator<Binding> change) {
    List<Binding> changed =
        ImmutableLists.plus(
            bindings.subList(0, bindings.size() - 1), change.apply(bindings.getLast()));
    return new PrimitivePiece(name, model, changed, roots, links);
  }

  public PrimitivePiece with(Root root) {
    return new PrimitivePiece(name, model, bindings, ImmutableLists.plus(roots, root), links);
  }

  public Stream<Interface<?>> faces() {
    return bindings.stream().flatMap(binding -> binding.faces.stream());
  }

  /** The binding for an interface, or null. */
  public Binding binding(Interface<?> face) {
    return bindings.stream()
        .filter(binding -> binding.faces.contains(face))
        .findFirst()
        .orElse(null);
  }

  /** Every address that exists from the beginning. */
  public Stream<Ref<?>> addresses() {
    return Stream.concat(
        roots.stream().map(Root::address),
        bindings.stream().flatMap(binding -> binding.shared.stream()));
  }

  /** Those of a binding. If its machines are only ever created, one that they might be given. */
  public List<Ref<?>> samplesOf(Binding binding) {
    Interface<?> main = binding.faces.getFirst();
    List<Ref<?>> own = addresses().filter(address -> address.face().equals(main)).toList();
    return own.isEmpty() ? List.of(main.at(addresses().mapToInt(Ref::node).min().orElse(0))) : own;
  }

  /** Machines of each binding, as they are before their first step. Created ones come last. */
  public Stream<Object> machines() {
    return Stream.concat(
        addresses().map(address -> binding(address.face()).factory.apply(address)),
        bindings.stream()
            .filter(binding -> addresses().noneMatch(it -> binding.faces.contains(it.face())))
            .flatMap(this::createdBy));
  }

  private Stream<Object> createdBy(Binding binding) {
    try {
      return Stream.of(binding.factory.apply(samplesOf(binding).getFirst()));
    } catch (RuntimeException _) {
      return Stream.empty(); // It may need a name that only a run gives it.
    }
  }

  /** Whether it has a shared model that overrides {@link SharedModel#abstractionOf}. */
  public boolean abstracts() {
    return bindings.stream()
        .filter(binding -> !binding.shared.isEmpty())
        .map(binding -> binding.factory.apply(binding.shared.getFirst()).getClass())
        .anyMatch(PrimitivePiece::overridesAbstraction);
  }

  private static boolean overridesAbstraction(Class<?> model) {
    try {
      return model.getMethod("abstractionOf", Object.class).getDeclaringClass()
          != SharedModel.class;
    } catch (NoSuchMethodException e) {
      throw new AssertionError(model + " is shared, and no SharedModel", e);
    }
  }

  /** Whether an address is at one of this part's own nodes and names, or descends from one. */
  public boolean claims(Ref<?> address) {
    int generated = address.name().indexOf(Ref.GENERATED);
    String base = generated < 0 ? address.name() : address.name().substring(0, generated);
    return addresses().anyMatch(own -> own.node() == address.node() && own.name().equals(base));
  }

  public PrimitivePiece renamed(Interface<?> from, Interface<?> to) {
    UnaryOperator<Interface<?>> face = each -> each.equals(from) ? to : each;
    UnaryOperator<Ref<?>> address = each -> each.as(face.apply(each.face()));
    var newLinks = new HashMap<>(links);
    newLinks.replaceAll((_, target) -> face.apply(target));
    newLinks.putIfAbsent(from, to);
    return new PrimitivePiece(
        name,
        model,
        bindings.stream()
            .map(
                each ->
                    new Binding(
                        each.faces.stream().map(face).toList(),
                        each.factory,
                        each.shared.stream().map(address).toList(),
                        each.rules,
                        each.drawn))
            .toList(),
        roots.stream()
            .map(each -> new Root(address.apply(each.address), each.disk, each.boots))
            .toList(),
        Map.copyOf(newLinks));
  }
}
