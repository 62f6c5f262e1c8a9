package dev.piecewise.checker.value;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Stand-ins for the sets and maps that promise no order. They iterate in the order they were filled
 * in, so the checker can try two orders and see whether a handler notices.
 */
final class Unordered {
  private Unordered() {}

  static final class MutableSet extends LinkedHashSet<Object> {}

  static final class MutableMap extends LinkedHashMap<Object, Object> {}

  static final class FixedSet extends AbstractSet<Object> {
    private final Set<Object> elements;

    FixedSet(Collection<?> ordered) {
      elements = Collections.unmodifiableSet(new LinkedHashSet<>(ordered));
    }

    @Override
    public Iterator<Object> iterator() {
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  static final class FixedMap extends AbstractMap<Object, Object> {
    private final Map<Object, Object> entries;

    FixedMap(Map<Object, Object> ordered) {
      entries = Collections.unmodifiableMap(ordered);
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return entries.entrySet();
    }

    @Override
    public Object get(Object key) {
      return entries.get(key);
    }
  }
}
