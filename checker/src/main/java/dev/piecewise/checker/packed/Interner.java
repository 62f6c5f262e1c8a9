package dev.piecewise.checker.packed;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** Gives each distinct key one object and one small number. Thread-safe. */
final class Interner<K, V> {
  private final Map<K, V> byKey = new ConcurrentHashMap<>();
  private volatile Object[] byNumber = new Object[16];

  private volatile int size;

  int size() {
    return size;
  }

  V intern(K key, IntFunction<V> create) {
    V known = byKey.get(key);
    return known != null ? known : add(key, create);
  }

  private synchronized V add(K key, IntFunction<V> create) {
    V value = byKey.get(key);
    if (value == null) {
      int number = size;
      value = create.apply(number);
      Object[] all = number < byNumber.length ? byNumber : Arrays.copyOf(byNumber, 2 * number);
      all[number] = value;
      byNumber = all;
      size = number + 1;
      byKey.put(key, value);
    }
    return value;
  }

  @SuppressWarnings("unchecked")
  V get(int number) {
    return (V) byNumber[number];
  }
}
