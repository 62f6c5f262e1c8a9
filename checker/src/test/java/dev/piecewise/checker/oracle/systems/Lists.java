package dev.piecewise.checker.oracle.systems;

import java.util.ArrayList;
import java.util.List;

/** Changed copies of immutable lists. */
public final class Lists {
  private Lists() {}

  public static <T> List<T> plus(List<T> list, T last) {
    var copy = new ArrayList<>(list);
    copy.add(last);
    return List.copyOf(copy);
  }

  public static <T> List<T> without(List<T> list, int index) {
    var copy = new ArrayList<>(list);
    copy.remove(index);
    return List.copyOf(copy);
  }

  public static <T> List<T> with(List<T> list, int index, T element) {
    var copy = new ArrayList<>(list);
    copy.set(index, element);
    return List.copyOf(copy);
  }
}
