package dev.piecewise.checker.packed;

/** A small map from numbers that is read without locks. A racing read may miss, and no more. */
final class Memo<V> {
  private record Entry(int key, Object value) {}

  private static final Entry[] EMPTY = new Entry[1];

  private volatile Entry[] entries = EMPTY;
  private int size;

  @SuppressWarnings("unchecked")
  V get(int key) {
    Entry[] table = entries;
    for (int at = indexOf(key, table); ; at = (at + 1) & (table.length - 1)) {
      Entry entry = table[at];
      if (entry == null) {
        return null;
      } else if (entry.key == key) {
        return (V) entry.value;
      }
    }
  }

  synchronized V put(int key, V value) {
    V known = get(key);
    if (known != null) {
      return known;
    }
    Entry[] table = entries;
    if (2 * ++size > table.length) {
      table = new Entry[Math.max(4, 2 * table.length)];
      for (Entry entry : entries) {
        if (entry != null) {
          insert(table, entry);
        }
      }
    }
    insert(table, new Entry(key, value));
    entries = table;
    return value;
  }

  private static void insert(Entry[] table, Entry entry) {
    int at = indexOf(entry.key, table);
    while (table[at] != null) {
      at = (at + 1) & (table.length - 1);
    }
    table[at] = entry;
  }

  private static int indexOf(int key, Entry[] table) {
    return ((key * 0x9E3779B1) >>> 12) & (table.length - 1);
  }
}
