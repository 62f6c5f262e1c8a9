package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One machine's view of the node's RocksDB.
 *
 * @param flusher has a reminder delivered once the rows so far are flushed
 * @param reminders has one delivered now, from any thread
 */
record RocksDisk(RocksRows rows, Consumer<Object> flusher, Consumer<Object> reminders)
    implements Disk {
  @Override
  public Object get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public boolean prefetch(List<Bytes> keys, Object reminder) {
    return rows.prefetch(keys, () -> reminders.accept(reminder));
  }

  @Override
  public void expectReads(boolean expected) {
    rows.expectReads(expected);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    var found = new ArrayList<Row>();
    if (limit > 0) {
      scanWhile(from, to, row -> found.add(row) && found.size() < limit);
    }
    return Collections.unmodifiableList(found);
  }

  @Override
  public void scanWhile(Bytes from, Bytes to, Predicate<Row> wantsMore) {
    rows.scan(from, to, wantsMore, null);
  }

  @Override
  public boolean tryToScanWhile(Bytes from, Bytes to, Predicate<Row> wantsMore, Object reminder) {
    return rows.scan(from, to, wantsMore, () -> reminders.accept(reminder));
  }

  @Override
  public boolean readInBackground(
      Bytes from, Bytes to, int bytes, Function<Range, Object> reminder) {
    rows.readInBackground(from, to, bytes, range -> reminders.accept(reminder.apply(range)));
    return true;
  }

  @Override
  public void replace(Range range, Put last) {
    if (!rows.tryToReplaceInBulk(range, last)) {
      Disk.super.replace(range, last);
    }
  }

  @Override
  public boolean isBacklogged() {
    return rows.isBacklogged();
  }

  @Override
  public void write(List<? extends Change> changes) {
    rows.write(rows.pack(changes));
  }

  @Override
  public void write(List<? extends Change> changes, Change last) {
    if (last instanceof Put(Bytes key, Long number)) {
      rows.write(rows.pack(changes), key, number);
    } else {
      Disk.super.write(changes, last);
    }
  }

  @Override
  public List<Change> pack(List<Change> changes) {
    return rows.pack(changes);
  }

  @Override
  public void sync(Object reminder) {
    flusher.accept(reminder);
  }
}
