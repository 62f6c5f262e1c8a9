package dev.piecewise.machine;

import java.util.Collection;
import java.util.TreeMap;

/** Makes a model's {@link SpillableMap shelves}. */
public interface SpillableMaps {
  SpillableMaps IN_MEMORY = new InMemory();

  /** An empty shelf. */
  <K extends Comparable<K>, V> SpillableMap<K, V> create();

  /** The shelves of searches. */
  record InMemory() implements SpillableMaps {
    @Override
    public <K extends Comparable<K>, V> SpillableMap<K, V> create() {
      return new Sorted<>();
    }

    private static final class Sorted<K, V> implements SpillableMap<K, V> {
      private final TreeMap<K, V> entries = new TreeMap<>();

      @Override
      public V get(K key) {
        return entries.get(key);
      }

      @Override
      public void put(K key, V value) {
        entries.put(key, value);
      }

      @Override
      public void remove(K key) {
        entries.remove(key);
      }

      @Override
      public K ceiling(K key) {
        return entries.ceilingKey(key);
      }

      @Override
      public Collection<K> keys() {
        return entries.keySet();
      }
    }
  }
}
