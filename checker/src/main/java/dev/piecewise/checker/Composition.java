package dev.piecewise.checker;

import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.machine.Interface;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * For the checker's own use: what a {@link Piece} is made of, with the side conditions that the
 * declarations alone decide.
 */
public record Composition(
    List<PrimitivePiece> parts, List<HidingScope.Hiding> hidings, List<Watch> watches) {
  /** A monitor, and the piece that it was attached to. */
  public record Watch(String name, Supplier<? extends Monitor> factory, HidingScope scope) {}

  public HidingScope scope() {
    return new HidingScope(0, parts.size(), hidings);
  }

  public String name() {
    return name(scope());
  }

  /** The names of the real parts in a scope, or of its models if it has no real part. */
  public String name(HidingScope hidingScope) {
    List<PrimitivePiece> inside = parts.subList(hidingScope.from(), hidingScope.to());
    boolean onlyModels = hasOnlyModels(hidingScope);
    return inside.stream()
        .filter(primitivePiece -> onlyModels || !primitivePiece.model())
        .map(PrimitivePiece::name)
        .distinct()
        .collect(Collectors.joining(" + "));
  }

  public boolean hasOnlyModels(HidingScope hidingScope) {
    return parts.subList(hidingScope.from(), hidingScope.to()).stream()
        .allMatch(PrimitivePiece::model);
  }

  /** The interfaces that are bound here and not hidden. */
  public Set<Interface<?>> exported() {
    var faces = new LinkedHashSet<Interface<?>>();
    for (int index = 0; index < parts.size(); index++) {
      int part = index;
      parts.get(part).faces().filter(face -> scope().shows(part, face)).forEach(faces::add);
    }
    return faces;
  }

  public Composition and(Composition other) {
    requireKeepsOut(other);
    other.requireKeepsOut(this);
    parts.forEach(mine -> other.parts.forEach(theirs -> requireOneOwner(mine, theirs)));
    int by = parts.size();
    return new Composition(
        ImmutableLists.concat(parts, other.parts),
        ImmutableLists.concat(hidings, other.scope().shifted(by).hidings()),
        ImmutableLists.concat(
            watches,
            other.watches.stream()
                .map(each -> new Watch(each.name, each.factory, each.scope.shifted(by)))
                .toList()));
  }

  private void requireKeepsOut(Composition other) {
    Set<Interface<?>> theirs = other.exported();
    for (HidingScope.Hiding hiding : hidings) {
      if (theirs.contains(hiding.face())) {
        throw new CompositionError(
            "Interface %s is private to %s, but %s binds it in public. Hide it there too, or rename"
                + " one of them.",
            hiding.face(), name(), other.name());
      }
    }
  }

  private static void requireOneOwner(PrimitivePiece mine, PrimitivePiece theirs) {
    for (Interface<?> face : mine.faces().toList()) {
      if (theirs
          .faces()
          .anyMatch(other -> other.name().equals(face.name()) && !other.equals(face))) {
        throw new CompositionError(
            "%s and %s have different interfaces that are both called %s. Give one another name.",
            mine.name(), theirs.name(), face);
      }
      if (theirs.binding(face) != null && !areSiblings(mine, theirs)) {
        throw new CompositionError(
            "Interface %s is bound by both %s and %s. Rename it in one, or start them at different"
                + " nodes or names.",
            face, mine.name(), theirs.name());
      }
    }
  }

  private static boolean areSiblings(PrimitivePiece mine, PrimitivePiece theirs) {
    return mine.addresses().findAny().isPresent()
        && theirs.addresses().findAny().isPresent()
        && mine.addresses().noneMatch(theirs::claims);
  }

  public Composition hide(List<Interface<?>> faces) {
    var all = new ArrayList<>(hidings);
    for (Interface<?> face : faces) {
      if (!exported().contains(face)) {
        throw new CompositionError(
            "Cannot hide interface %s, since %s does not bind it or has hidden it already. Compose"
                + " with the piece that binds it first.",
            face, name());
      }
      all.add(new HidingScope.Hiding(face, 0, parts.size()));
    }
    var hidden = new Composition(parts, List.copyOf(all), watches);
    faces.forEach(hidden::requireNotCarried);
    return hidden;
  }

  /** Whoever gets a reference may send to it, so no public message may hold a private one. */
  private void requireNotCarried(Interface<?> secret) {
    Set<Interface<?>> exported = exported();
    if (exported.stream().anyMatch(face -> face.messages() == secret.messages())) {
      return; // The types cannot tell the two apart, so each send is tested instead.
    }
    for (Interface<?> face : exported) {
      for (Class<?> message : MessageTypes.of(face)) {
        if (MessageTypes.canCarry(message, secret)) {
          throw new CompositionError(
              "Cannot hide interface %s, since the public message %s of %s carries a reference to"
                  + " it. Hide %s with it, or take the reference out.",
              secret, message.getSimpleName(), face, face);
        }
      }
    }
  }

  public Composition rename(Interface<?> from, Interface<?> to) {
    if (from.messages() != to.messages()) {
      throw new CompositionError(
          "Cannot rename interface %s to %s, since they take different messages. Declare %s with"
              + " %s.",
          from, to, to, from.messages().getSimpleName());
    }
    if (parts.stream()
        .anyMatch(
            primitivePiece ->
                primitivePiece.binding(to) != null || primitivePiece.links().containsValue(to))) {
      throw new CompositionError(
          "Cannot rename interface %s to %s, which %s uses already. Pick a new name.",
          from, to, name());
    }
    return new Composition(
        parts.stream().map(primitivePiece -> primitivePiece.renamed(from, to)).toList(),
        scope().renamed(from, to).hidings(),
        watches.stream()
            .map(each -> new Watch(each.name, each.factory, each.scope.renamed(from, to)))
            .toList());
  }

  /** Puts a piece in the place of a run of parts. What hid or watched those does so to it. */
  public Composition replacing(int from, int to, Composition other) {
    HidingScope inner = other.scope().shifted(from);
    var all = new ArrayList<Watch>();
    for (Watch each : watches) {
      if (!each.scope.isInside(from, to)) {
        all.add(new Watch(each.name, each.factory, each.scope.replacing(to, inner)));
      }
    }
    other.watches.forEach(
        each -> all.add(new Watch(each.name, each.factory, each.scope.shifted(from))));
    return new Composition(
        ImmutableLists.concat(
            ImmutableLists.concat(parts.subList(0, from), other.parts),
            parts.subList(to, parts.size())),
        scope().replacing(to, inner).hidings(),
        List.copyOf(all));
  }

  /** A model can stand in for a piece only if the two look alike from outside. */
  public void requireSameOutside(Composition model) {
    for (Interface<?> face : exported()) {
      if (!model.exported().contains(face)) {
        throw new CompositionError(
            "%s shows interface %s, but its model %s does not. Hide it, or bind it in the model.",
            name(), face, model.name());
      }
    }
    for (Interface<?> face : model.exported()) {
      if (!exported().contains(face)) {
        throw new CompositionError(
            "The model %s shows interface %s, but %s does not. Hide it in the model, or bind it in"
                + " both.",
            model.name(), face, name());
      }
    }
  }
}
