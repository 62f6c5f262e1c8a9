package dev.piecewise.checker.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Numbers objects by identity, as they are met. To give a new object its identity hash takes as
 * long as to look through some hundred, so the first ones are merely listed.
 */
final class ObjectNumbers {
  private static final int MOST_LISTED = 256;

  private Object[] listed = new Object[32];
  private IdentityHashMap<Object, Integer> others;
  private int size;

  /** The number of an object that was met before. Otherwise it gets the next, and this is -1. */
  int meet(Object object) {
    for (int at = 0; at < size; at++) {
      if (Values.isSame(listed[at], object)) {
        return at;
      }
    }
    if (size == MOST_LISTED) {
      others = others == null ? new IdentityHashMap<>(MOST_LISTED) : others;
      Integer number = others.putIfAbsent(object, size + others.size());
      return number == null ? -1 : number;
    }
    listed = size < listed.length ? listed : Arrays.copyOf(listed, 2 * size);
    listed[size++] = object;
    return -1;
  }

  int count() {
    return size + (others == null ? 0 : others.size());
  }

  List<Object> all() {
    var all = new ArrayList<>(Arrays.asList(listed).subList(0, size));
    if (others != null) {
      others.keySet().stream().sorted(Comparator.comparing(others::get)).forEach(all::add);
    }
    return all;
  }
}
