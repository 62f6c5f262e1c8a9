package dev.piecewise.machine;

import java.util.Collection;

/**
 * A map in which a model keeps what grows with the length of a run. It is in memory under a search,
 * and on disk when the model follows a recording of a real cluster.
 *
 * <p>A value may be changed in place, but only in the step that got it from the shelf, and it must
 * share no mutable object with anything else. A record is taken to be immutable.
 */
public interface SpillableMap<K, V> {
  /** Null if there is none. */
  V get(K key);

  void put(K key, V value);

  void remove(K key);

  /** The least key at or above this one, or null. Only for keys that are {@link Bytes}. */
  K ceiling(K key);

  /** A view, to be given to {@link Actions#among}: a shelf on disk cannot be listed. */
  Collection<K> keys();
}
