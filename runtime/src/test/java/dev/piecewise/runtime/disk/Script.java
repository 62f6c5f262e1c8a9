package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * An endless, repeatable series of writes, with what they should add up to. Each write also puts
 * its own number, so a disk says which prefix it claims to hold.
 */
final class Script {
  static final Bytes END = Bytes.of("~");

  private static final Bytes COUNT = Bytes.of("count");
  private static final int KEYS = 200;

  private final TreeMap<Bytes, Object> rows = new TreeMap<>();
  private final SplittableRandom random;
  private long count;

  /** The script of one owner, with its first writes already made. */
  Script(String owner, long done) {
    random = new SplittableRandom(owner.hashCode());
    while (count < done) {
      next();
    }
  }

  static long countOn(Disk disk) {
    return disk.get(COUNT) instanceof Long count ? count : 0;
  }

  static List<Disk.Row> rowsOn(Disk disk) {
    return disk.scan(Bytes.EMPTY, END, Integer.MAX_VALUE);
  }

  static Bytes anyKey(SplittableRandom random) {
    return Bytes.ofLong(random.nextInt(KEYS));
  }

  long count() {
    return count;
  }

  List<Disk.Change> next() {
    var changes = new ArrayList<Disk.Change>();
    for (int left = random.nextInt(5); left > 0; left--) {
      changes.add(anyChange());
    }
    changes.add(random.nextInt(changes.size() + 1), new Disk.Put(COUNT, ++count));
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(Bytes key, Object value) -> rows.put(key, value);
        case Disk.Delete(Bytes key) -> rows.remove(key);
        case Disk.DeleteRange(Bytes from, Bytes to) ->
            rows.keySet().removeIf(key -> isWithin(key, from, to));
      }
    }
    return changes;
  }

  private Disk.Change anyChange() {
    int kind = random.nextInt(100);
    if (kind == 0) {
      return new Disk.DeleteRange(anyKey(random), anyKey(random));
    }
    if (kind < 15) {
      return new Disk.Delete(anyKey(random));
    }
    var value = new byte[random.nextInt(kind < 97 ? 100 : 6000)];
    random.nextBytes(value);
    return new Disk.Put(anyKey(random), Bytes.wrap(value));
  }

  Object get(Bytes key) {
    return rows.get(key);
  }

  List<Disk.Row> rows() {
    return scan(Bytes.EMPTY, END, Integer.MAX_VALUE);
  }

  List<Disk.Row> scan(Bytes from, Bytes to, int limit) {
    return rows.entrySet().stream()
        .filter(row -> isWithin(row.getKey(), from, to))
        .limit(limit)
        .map(row -> new Disk.Row(row.getKey(), row.getValue()))
        .toList();
  }

  private static boolean isWithin(Bytes key, Bytes from, Bytes to) {
    return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
  }
}
