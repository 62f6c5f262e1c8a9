package dev.piecewise.checker.module;

import java.util.List;
import java.util.stream.Stream;

/** Appending to immutable lists. */
public final class ImmutableLists {
  private ImmutableLists() {}

  public static <T> List<T> plus(List<? extends T> list, T last) {
    return concat(list, List.of(last));
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
