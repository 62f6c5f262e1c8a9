package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.PackedChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One machine's rows in the node's RocksDB, behind write-back buffers. Rows that are written again
 * and again reach RocksDB once, and the rest reach it in key order, which is far cheaper.
 *
 * <p>A buffer is <em>sealed</em> only between writes, and then <em>spilled</em> as one batch, after
 * the ones before it. So RocksDB always holds a prefix of the writes.
 */
final class RocksRows {
  private static final int FULL_BYTES = 256 << 10;
  private static final int SLACK_BYTES = 4 << 10;
  private static final int MOST_RANGES = 16;
  private static final Bytes LAST_LETTER = Bytes.wrap(new byte[] {(byte) 0xff});

  private final RocksDB database;
  private final WriteOptions writing;
  private final Bytes prefix;
  private final Codec codec;
  private final Spiller spiller;
  private final Reclaimer reclaimer;
  private final Object spilling = new Object();

  /** The newest first. Each leaves only once RocksDB has it. */
  private final Deque<Pending> sealed = new ConcurrentLinkedDeque<>();

  private Pending open = new Pending(SLACK_BYTES);

  RocksRows(
      RocksDB database,
      WriteOptions writing,
      String owner,
      Codec codec,
      Spiller spiller,
      Reclaimer reclaimer) {
    this.database = database;
    this.writing = writing;
    // UTF-8 never uses this byte, so no prefix begins another.
    this.prefix = Bytes.of(owner).concat(Bytes.wrap(new byte[] {(byte) 0xff}));
    this.codec = codec;
    this.spiller = spiller;
    this.reclaimer = reclaimer;
  }

  synchronized Object get(Bytes key) {
    byte[] value = open.find(key);
    for (var older = sealed.iterator(); value == null && older.hasNext(); ) {
      value = older.next().find(key);
    }
    try {
      value = value == null ? database.get(prefixed(key)) : value;
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
    return value == null || value.length == 0 ? null : codec.decode(value);
  }

  synchronized List<Disk.Row> scan(Bytes from, Bytes to, int limit) {
    if (from.compareTo(to) >= 0 || limit == 0) {
      return List.of();
    }
    // Buffers first: one that is spilled meanwhile is then seen twice, and not missed.
    NavigableMap<Bytes, byte[]> newer = pendingWithin(from, to);
    var rows = new ArrayList<Disk.Row>();
    try (var bound = new Slice(prefixed(to));
        var options = new ReadOptions();
        RocksIterator stored = database.newIterator(options.setIterateUpperBound(bound))) {
      for (stored.seek(prefixed(from)); stored.isValid() && rows.size() < limit; stored.next()) {
        byte[] whole = stored.key();
        Bytes key = Bytes.wrap(Arrays.copyOfRange(whole, prefix.length(), whole.length));
        boolean replaced = newer.containsKey(key);
        moveRows(newer.headMap(key, true), rows, limit);
        if (!replaced && rows.size() < limit) {
          rows.add(new Disk.Row(key, codec.decode(stored.value())));
        }
      }
      // Damage ends an iteration just as the last row does.
      stored.status();
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
    moveRows(newer, rows, limit);
    return Collections.unmodifiableList(rows);
  }

  private NavigableMap<Bytes, byte[]> pendingWithin(Bytes from, Bytes to) {
    var buffers = new ArrayList<>(sealed);
    buffers.addFirst(open);
    var rows = new TreeMap<Bytes, byte[]>();
    if (buffers.stream()
        .flatMap(buffer -> buffer.ranges().stream())
        .anyMatch(range -> range.from().compareTo(to) < 0 && from.compareTo(range.to()) < 0)) {
      seal();
      spill();
    } else {
      buffers.reversed().forEach(buffer -> buffer.forEachWithin(from, to, rows::put));
    }
    return rows;
  }

  private void moveRows(NavigableMap<Bytes, byte[]> source, List<Disk.Row> rows, int limit) {
    while (!source.isEmpty() && rows.size() < limit) {
      Map.Entry<Bytes, byte[]> row = source.pollFirstEntry();
      if (row.getValue().length > 0) {
        rows.add(new Disk.Row(row.getKey(), codec.decode(row.getValue())));
      }
    }
  }

  /** All of them together are one write. */
  synchronized void write(PackedChanges... parts) {
    for (PackedChanges part : parts) {
      part.visit(open);
    }
    if (open.bytes() >= FULL_BYTES || open.ranges().size() >= MOST_RANGES) {
      seal();
    }
  }

  /** Whatever the spiller is asked to do after this finds all the writes so far in RocksDB. */
  synchronized void seal() {
    if (open.isEmpty()) {
      return;
    }
    int bytes = open.bytes();
    sealed.addFirst(open);
    open = new Pending(Math.min(bytes, FULL_BYTES) + SLACK_BYTES);
    spiller.add(bytes + SLACK_BYTES, this::spill);
    if (spiller.isFull()) {
      spill();
    }
  }

  private void spill() {
    synchronized (spilling) {
      for (Pending oldest; (oldest = sealed.peekLast()) != null; sealed.removeLast()) {
        spill(oldest);
      }
    }
  }

  /** The ranges go first: any survivor within them was written after them. */
  private void spill(Pending pending) {
    try (var batch = new WriteBatch(pending.bytes())) {
      for (Pending.Range range : pending.ranges()) {
        if (range.from().length() == 0 && range.to().compareTo(LAST_LETTER) > 0) {
          reclaimer.erasing(prefixed(range.from()), prefixed(range.to()));
        }
        batch.deleteRange(prefixed(range.from()), prefixed(range.to()));
      }
      pending.forEachSurvivor((key, value) -> add(batch, prefixed(key), value));
      database.write(writing, batch);
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  private static void add(WriteBatch batch, byte[] key, byte[] value) {
    try {
      if (value.length == 0) {
        batch.delete(key);
      } else {
        batch.put(key, value);
      }
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  private byte[] prefixed(Bytes key) {
    return prefix.concat(key).unwrap();
  }
}
