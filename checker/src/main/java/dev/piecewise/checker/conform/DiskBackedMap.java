package dev.piecewise.checker.conform;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.SpillableMap;
import java.nio.ByteBuffer;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Predicate;

/** One of an {@link SpillStore}'s shelves. */
final class DiskBackedMap<K, V> implements SpillableMap<K, V> {
  /** A value in memory, or the knowledge that there is none. */
  private static final class Item<V> {
    V value;

    /** The disk may have another value. It stays set, since a step may still hold this one. */
    boolean unsaved;

    /** The disk may be wrong about whether there is a value, which a ceiling has to know. */
    boolean unlisted;

    /** So a value that comes and goes in memory needs no deletion. */
    boolean neverSaved;
  }

  private final SpillStore spillStore;
  private final int number;
  private Map<K, Item<V>> recent = new HashMap<>();
  private Map<K, Item<V>> older = new HashMap<>();
  private boolean anyUnlisted;
  private boolean anyOnDisk;

  /** While an excerpt is made: what each key that has been used had before. Otherwise null. */
  private Map<K, V> used;

  DiskBackedMap(SpillStore spillStore, int number) {
    this.spillStore = spillStore;
    this.number = number;
  }

  @Override
  public V get(K key) {
    Item<V> item = item(key, true);
    if (item.value != null
        && !(item.value instanceof Record
            || item.value instanceof Bytes
            || item.value instanceof Enum<?>)) {
      item.unsaved = true;
    }
    return item.value;
  }

  @Override
  public void put(K key, V value) {
    Item<V> item = item(key, used != null);
    item.value = value;
    item.unsaved = true;
    item.unlisted = true;
    anyUnlisted = true;
  }

  @Override
  public void remove(K key) {
    put(key, null);
  }

  @SuppressWarnings("unchecked") // Only values of this shelf are under its keys.
  private Item<V> item(K key, boolean needsValue) {
    Item<V> item = recent.get(key);
    if (item == null) {
      item = older.remove(key);
      if (item == null) {
        item = new Item<>();
        byte[] stored =
            needsValue && anyOnDisk ? spillStore.table.get(spillStore.rowKey(number, key)) : null;
        item.value = stored == null ? null : (V) spillStore.unpickle(stored);
        item.neverSaved = stored == null && (needsValue || !anyOnDisk);
        spillStore.itemCameIn(stored == null ? 0 : stored.length);
      }
      recent.put(key, item);
    }
    if (used != null && !used.containsKey(key)) {
      used.put(
          key, item.value == null ? null : (V) spillStore.unpickle(spillStore.pickle(item.value)));
    }
    return item;
  }

  @Override
  @SuppressWarnings("unchecked") // The interface asks for keys that are Bytes.
  public K ceiling(K key) {
    if (anyUnlisted) {
      save(older, item -> item.unlisted);
      save(recent, item -> item.unlisted);
      anyUnlisted = false;
    }
    byte[] row = spillStore.table.ceiling(spillStore.rowKey(number, key));
    if (row == null || ByteBuffer.wrap(row).getInt() != number) {
      return null;
    }
    K found = (K) Bytes.wrap(Arrays.copyOfRange(row, Integer.BYTES, row.length));
    item(found, true);
    return found;
  }

  @Override
  public Collection<K> keys() {
    return new AbstractCollection<>() {
      @Override
      @SuppressWarnings("unchecked") // Any other key is just not found.
      public boolean contains(Object key) {
        return item((K) key, true).value != null;
      }

      @Override
      public Iterator<K> iterator() {
        throw new ValidationInconclusive("its model lists a shelf that is on disk");
      }

      @Override
      public int size() {
        throw new ValidationInconclusive("its model counts a shelf that is on disk");
      }
    };
  }

  /** Drops from memory whatever has not been used since the last turn. */
  void turn() {
    save(older, item -> item.unsaved);
    older = recent;
    recent = new HashMap<>();
  }

  private void save(Map<K, Item<V>> items, Predicate<Item<V>> due) {
    var rows = new ArrayList<ScratchTable.Row>();
    items.forEach(
        (key, item) -> {
          if (due.test(item) && (item.value != null || !item.neverSaved)) {
            item.unlisted = false;
            item.neverSaved = false;
            byte[] value = item.value == null ? null : spillStore.pickle(item.value);
            rows.add(new ScratchTable.Row(spillStore.rowKey(number, key), value));
          }
        });
    if (!rows.isEmpty()) {
      spillStore.table.write(rows);
      anyOnDisk = true;
    }
  }

  /** The map that is returned fills up with the present values of the keys used from now on. */
  Map<K, V> noteUse() {
    used = new HashMap<>();
    return used;
  }
}
