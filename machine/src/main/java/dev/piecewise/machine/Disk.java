package dev.piecewise.machine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A machine's ordered store of values. Reads see every earlier write at once. A crash keeps what
 * was synced and some prefix of the later writes, each whole or not at all.
 */
public interface Disk {
  /** A key with its value. */
  record Row(Bytes key, Object value) {}

  /** One part of a write. */
  sealed interface Change {}

  record Put(Bytes key, Object value) implements Change {}

  record Delete(Bytes key) implements Change {}

  /** Deletes from {@code from} up to but not including {@code to}. */
  record DeleteRange(Bytes from, Bytes to) implements Change {}

  /**
   * All the rows from {@code from} up to but not including {@code to}.
   *
   * @param rows puts, in the order of their keys. It is immutable and not copied here, so that a
   *     {@linkplain Disk#pack packed} list stays packed
   */
  record Range(Bytes from, Bytes to, List<Change> rows, long sizeBytes) {}

  /** The value under a key, or null. */
  Object get(Bytes key);

  /**
   * If reading these keys would wait for the device, starts to bring them into memory, returns
   * true, and reminds once they are there. Reminders may come in any order. No read's result
   * depends on it.
   */
  default boolean prefetch(List<Bytes> keys, Object reminder) {
    return false;
  }

  /**
   * Says whether many reads are to come, so that it may prepare. No read's result depends on it.
   */
  default void expectReads(boolean expected) {}

  /** The first {@code limit} rows from {@code from} up to but not including {@code to}. */
  List<Row> scan(Bytes from, Bytes to, int limit);

  /**
   * Shows the rows of a range in order, for as long as {@code wantsMore} answers true. It reads
   * none beyond those, so it suits a caller that cannot know their sizes beforehand.
   */
  default void scanWhile(Bytes from, Bytes to, Predicate<Row> wantsMore) {
    List<Row> next = scan(from, to, 1);
    while (!next.isEmpty() && wantsMore.test(next.getFirst())) {
      next = scan(next.getFirst().key().concat(Bytes.wrap(new byte[1])), to, 1);
    }
  }

  /**
   * The same, unless it would hold up the thread by passing over very many deleted rows. Then it
   * stops, returns false, starts to clear them away, and soon reminds.
   */
  default boolean tryToScanWhile(Bytes from, Bytes to, Predicate<Row> wantsMore, Object reminder) {
    scanWhile(from, to, wantsMore);
    return true;
  }

  /**
   * If another thread can read a range, has it do so, returns true, and reminds with the result.
   * That is <b>as of this call</b>. It ends at {@code to}, or else at the next row after the one
   * that takes it to about {@code bytes}.
   */
  default boolean readInBackground(
      Bytes from, Bytes to, int bytes, Function<Range, Object> reminder) {
    return false;
  }

  /**
   * As one write, replaces all of a range's rows and puts one more. Large ranges that follow each
   * other may be stored in bulk, and then a read waits until that is done.
   */
  default void replace(Range range, Put last) {
    var changes = new ArrayList<Change>(range.rows().size() + 1);
    changes.add(new DeleteRange(range.from(), range.to()));
    changes.addAll(range.rows());
    write(changes, last);
  }

  /** Whether ranges are being replaced faster than they are stored, so that more should wait. */
  default boolean isBacklogged() {
    return false;
  }

  /** Makes the changes in order, as one write. */
  void write(List<? extends Change> changes);

  /** The same with one more change at the end. Unlike joining the lists, it keeps one packed. */
  default void write(List<? extends Change> changes, Change last) {
    var all = new ArrayList<Change>(changes);
    all.add(last);
    write(all);
  }

  /**
   * An equal, immutable list that may be cheaper to send, store and write many times, as long as
   * nobody looks inside it.
   */
  default List<Change> pack(List<Change> changes) {
    return List.copyOf(changes);
  }

  default void put(Bytes key, Object value) {
    write(List.of(new Put(key, value)));
  }

  /**
   * Says that no other disk has the writes so far. Once the next {@link #sync} has finished, their
   * loss is reported as damage, and never taken for a write that a crash cut short.
   */
  default void markSoleCopy() {}

  /** Reminds once all the writes so far are durable. Syncs finish in the order they were asked. */
  void sync(Object reminder);
}
