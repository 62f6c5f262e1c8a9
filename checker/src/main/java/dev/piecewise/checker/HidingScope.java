package dev.piecewise.checker;

import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.machine.Interface;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * A piece inside a composition, as seen from outside: a run of parts, and what is hidden in it.
 *
 * @param to the index after its last part
 */
public record HidingScope(int from, int to, List<Hiding> hidings) {
  /** An interface that is private to a run of parts. */
  public record Hiding(Interface<?> face, int from, int to) {
    public boolean contains(int part) {
      return from <= part && part < to;
    }
  }

  public boolean contains(int part) {
    return from <= part && part < to;
  }

  /** Whether what a part does under an interface can be seen from outside. */
  public boolean shows(int part, Interface<?> face) {
    return contains(part)
        && hidings.stream().noneMatch(each -> each.contains(part) && each.face.equals(face));
  }

  HidingScope shifted(int by) {
    return new HidingScope(
        from + by,
        to + by,
        hidings.stream().map(each -> new Hiding(each.face, each.from + by, each.to + by)).toList());
  }

  /** Whether this is a part of a run of parts, and not all of it. */
  boolean isInside(int first, int end) {
    return first <= from && to <= end && to - from < end - first;
  }

  /** This scope once {@code inner} has replaced the parts from its own start up to {@code end}. */
  HidingScope replacing(int end, HidingScope inner) {
    IntUnaryOperator moved = index -> index < end ? index : index - end + inner.to;
    List<Hiding> kept =
        hidings.stream()
            .filter(
                each -> !new HidingScope(each.from, each.to, List.of()).isInside(inner.from, end))
            .map(
                each ->
                    new Hiding(each.face, moved.applyAsInt(each.from), moved.applyAsInt(each.to)))
            .toList();
    return new HidingScope(
        moved.applyAsInt(from), moved.applyAsInt(to), ImmutableLists.concat(kept, inner.hidings));
  }

  HidingScope renamed(Interface<?> old, Interface<?> face) {
    return new HidingScope(
        from,
        to,
        hidings.stream()
            .map(each -> each.face.equals(old) ? new Hiding(face, each.from, each.to) : each)
            .toList());
  }
}
