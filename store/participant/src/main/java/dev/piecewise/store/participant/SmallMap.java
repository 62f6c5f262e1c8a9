package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A map in the order of insertion, which needs no hash table while it has only a few entries. */
final class SmallMap<V> {
  private static final int MOST_SEARCHED = 12;

  private final List<Bytes> keys;
  private final List<V> values;

  /** Null until there are too many keys to search. */
  private Map<Bytes, Integer> indexes;

  SmallMap(int expected) {
    keys = new ArrayList<>(expected);
    values = new ArrayList<>(expected);
  }

  /** Null if there is none. */
  V get(Bytes key) {
    int index = indexOf(key);
    return index < 0 ? null : values.get(index);
  }

  /** A key that it has already keeps its place. */
  void put(Bytes key, V value) {
    int index = indexOf(key);
    if (index >= 0) {
      values.set(index, value);
      return;
    }
    keys.add(key);
    values.add(value);
    if (keys.size() > MOST_SEARCHED) {
      indexes = indexes == null ? new HashMap<>() : indexes;
      while (indexes.size() < keys.size()) {
        indexes.put(keys.get(indexes.size()), indexes.size());
      }
    }
  }

  /** A view, which the caller must not change. */
  List<V> values() {
    return values;
  }

  private int indexOf(Bytes key) {
    if (indexes != null) {
      return indexes.getOrDefault(key, -1);
    }
    for (int index = 0; index < keys.size(); index++) {
      Bytes other = keys.get(index);
      if (other.hashCode() == key.hashCode() && other.equals(key)) {
        return index;
      }
    }
    return -1;
  }
}
