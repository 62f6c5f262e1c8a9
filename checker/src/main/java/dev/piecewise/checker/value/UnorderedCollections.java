package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.agent.UnorderedStandIn;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Stand-ins for the sets and maps that promise no order. They iterate in the order they were filled
 * in, so the checker can try two orders and see whether a handler notices.
 */
final class UnorderedCollections {
  private UnorderedCollections() {}

  /** Whether this is an immutable stand-in that has more than one order. */
  static boolean isReversible(Object object) {
    return (object instanceof FixedSet set && set.size() > 1)
        || (object instanceof FixedMap map && map.size() > 1);
  }

  /** The JDK's class that can take a stand-in's place. Any other class stays. */
  static Class<?> ordinaryClassOf(Class<?> type) {
    if (type.getNestHost() != UnorderedCollections.class) {
      return type;
    }
    return Set.class.isAssignableFrom(type) ? HashSet.class : HashMap.class;
  }

  static class MutableSet extends LinkedHashSet<Object> implements UnorderedStandIn {
    private boolean hasJvmOrder;

    @Override
    public boolean hasJvmOrder() {
      return hasJvmOrder;
    }

    @Override
    public void takeJvmOrder() {
      hasJvmOrder = true;
    }

    Iterator<Object> ordered() {
      return super.iterator();
    }

    @Override
    public final Iterator<Object> iterator() {
      NondeterminismDetector.iterates(this);
      return ordered();
    }

    @Override
    public final Object[] toArray() {
      return toList().toArray();
    }

    @Override
    public final <T> T[] toArray(T[] array) {
      return toList().toArray(array);
    }

    private List<Object> toList() {
      var list = new ArrayList<Object>(size());
      iterator().forEachRemaining(list::add);
      return list;
    }
  }

  static class MutableMap extends LinkedHashMap<Object, Object> implements UnorderedStandIn {
    private boolean hasJvmOrder;

    @Override
    public boolean hasJvmOrder() {
      return hasJvmOrder;
    }

    @Override
    public void takeJvmOrder() {
      hasJvmOrder = true;
    }
  }

  /**
   * It iterates from the last to the first, so that what a handler adds is in another order too.
   */
  static final class BackwardSet extends MutableSet {
    @Override
    Iterator<Object> ordered() {
      return reversed().iterator();
    }
  }

  /** The same for a map. */
  static final class BackwardMap extends MutableMap {
    @Override
    public Set<Object> keySet() {
      return sequencedKeySet().reversed();
    }

    @Override
    public Collection<Object> values() {
      return sequencedValues().reversed();
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return sequencedEntrySet().reversed();
    }

    @Override
    public void forEach(BiConsumer<? super Object, ? super Object> action) {
      entrySet().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
    }

    @Override
    public void replaceAll(BiFunction<? super Object, ? super Object, ?> change) {
      entrySet().forEach(entry -> entry.setValue(change.apply(entry.getKey(), entry.getValue())));
    }
  }

  /** As strict as {@code Set.of}: it refuses null, and mutators that would change nothing. */
  static final class FixedSet extends AbstractSet<Object> implements UnorderedStandIn {
    private final Set<Object> elements;

    FixedSet(Collection<?> ordered) {
      elements = Collections.unmodifiableSet(new LinkedHashSet<>(ordered));
    }

    @Override
    public boolean hasJvmOrder() {
      return true;
    }

    @Override
    public Iterator<Object> iterator() {
      NondeterminismDetector.iterates(this);
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }

    @Override
    public boolean contains(Object element) {
      return elements.contains(Objects.requireNonNull(element));
    }

    @Override
    public boolean addAll(Collection<?> others) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean remove(Object element) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean removeAll(Collection<?> others) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean removeIf(Predicate<? super Object> test) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean retainAll(Collection<?> others) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void clear() {
      throw new UnsupportedOperationException();
    }
  }

  /** As strict as {@code Map.of}. */
  static final class FixedMap extends AbstractMap<Object, Object> {
    private final Map<Object, Object> entries;

    FixedMap(MutableMap ordered) {
      ordered.takeJvmOrder();
      entries = Collections.unmodifiableMap(ordered);
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return entries.entrySet();
    }

    @Override
    public Object get(Object key) {
      return entries.get(Objects.requireNonNull(key));
    }

    @Override
    public boolean containsKey(Object key) {
      return entries.containsKey(Objects.requireNonNull(key));
    }

    @Override
    public boolean containsValue(Object value) {
      return entries.containsValue(Objects.requireNonNull(value));
    }

    @Override
    public void putAll(Map<?, ?> others) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object putIfAbsent(Object key, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object remove(Object key) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean remove(Object key, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object replace(Object key, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean replace(Object key, Object old, Object value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void replaceAll(BiFunction<? super Object, ? super Object, ?> change) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object compute(Object key, BiFunction<? super Object, ? super Object, ?> change) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object computeIfAbsent(Object key, Function<? super Object, ?> make) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object computeIfPresent(
        Object key, BiFunction<? super Object, ? super Object, ?> change) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Object merge(
        Object key, Object value, BiFunction<? super Object, ? super Object, ?> change) {
      throw new UnsupportedOperationException();
    }
  }
}
