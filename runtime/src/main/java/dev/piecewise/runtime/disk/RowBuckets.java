package dev.piecewise.runtime.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.piecewise.machine.Bytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import org.rocksdb.RocksIterator;

/**
 * A set-associative cache of small rows, outside the heap. A key's hash picks a bucket, which holds
 * its rows themselves, the newest first. So a lookup waits for memory once. Not thread-safe.
 *
 * <pre>
 * bucket: rows, and then a zero
 * row:    its length(1) key length(1) key value
 * </pre>
 */
final class RowBuckets implements AutoCloseable {
  private static final int BUCKET_BYTES = 512;
  private static final int BUCKETS_IN_A_CHUNK = 8_192;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int HEADER_BYTES = 2;
  static final int MOST_ROW_BYTES = 255;

  private final Arena arena = Arena.ofShared();
  private final MemorySegment[] chunks;
  private final int count;

  /** For the one {@link Bucket} that is in use. */
  private final byte[] copy = new byte[BUCKET_BYTES];

  @SuppressWarnings("UnusedVariable") // Without it, the compiler would drop the early loads.
  private int preloaded;

  /** The first use of so much memory can take seconds, so it pauses after each chunk. */
  RowBuckets(long bytes, Runnable pause) {
    count = Math.toIntExact(Math.max(1, bytes / BUCKET_BYTES));
    chunks = new MemorySegment[Math.ceilDiv(count, BUCKETS_IN_A_CHUNK)];
    for (int i = 0; i < chunks.length; i++) {
      long buckets = Math.min(BUCKETS_IN_A_CHUNK, count - i * BUCKETS_IN_A_CHUNK);
      chunks[i] = arena.allocate(buckets * BUCKET_BYTES, BUCKET_BYTES);
      pause.run();
    }
  }

  /** What a row takes, or 0 if it is too large to be kept. */
  static int bytesFor(int keyLength, int valueLength) {
    int bytes = HEADER_BYTES + keyLength + valueLength;
    return bytes <= MOST_ROW_BYTES ? bytes : 0;
  }

  long bytes() {
    return (long) count * BUCKET_BYTES;
  }

  int count() {
    return count;
  }

  /** Null if it is not here. */
  byte[] find(byte[] key) {
    var bucket = new Bucket(numberOf(key, 0, key.length));
    int at = bucket.search(key, 0, key.length);
    return bucket.lengthAt(at) == 0
        ? null
        : Arrays.copyOfRange(bucket.rows, at + HEADER_BYTES + key.length, at + bucket.lengthAt(at));
  }

  /** Adds a row unless its key is here, and may evict others. */
  void add(byte[] key, byte[] value) {
    var bucket = new Bucket(numberOf(key, 0, key.length));
    if (bucket.lengthAt(bucket.search(key, 0, key.length)) == 0) {
      bucket.prepend(key, 0, key.length, value, 0, value.length);
      bucket.store();
    }
  }

  /** A few rows on their way in, as buckets hold them. */
  static final class Batch {
    static final int ROWS = 32;

    private final byte[] rows = new byte[ROWS * MOST_ROW_BYTES + 1];
    private final int[] starts = new int[ROWS + 1];
    private final BitSet prefixes = new BitSet();
    private int size;
    private long seenBytes;

    /** Takes the iterator's row, unless that is too large. */
    void take(RocksIterator row) {
      int at = starts[size];
      int room = MOST_ROW_BYTES - HEADER_BYTES;
      int keyLength = row.key(rows, at + HEADER_BYTES, room);
      int valueRoom = Math.max(0, room - keyLength);
      int valueLength = row.value(rows, at + MOST_ROW_BYTES - valueRoom, valueRoom);
      seenBytes += (long) keyLength + valueLength;
      int length = bytesFor(keyLength, valueLength);
      if (length > 0) {
        rows[at] = (byte) length;
        rows[at + 1] = (byte) keyLength;
        starts[++size] = at + length;
        prefixes.set(keyLength == 0 ? 0 : rows[at + HEADER_BYTES] & 0xff);
      }
    }

    /** Of all the rows that it has been shown. */
    long seenBytes() {
      return seenBytes;
    }

    /** The first bytes of its keys. */
    BitSet prefixes() {
      return prefixes;
    }

    void clear() {
      size = 0;
      prefixes.clear();
    }
  }

  /** Adds those whose keys are not here, where there is free room. */
  void addAll(Batch batch) {
    var numbers = new int[batch.size];
    for (int i = 0; i < batch.size; i++) {
      int at = batch.starts[i];
      numbers[i] = numberOf(batch.rows, at + HEADER_BYTES, batch.rows[at + 1] & 0xff);
    }
    // Waiting for memory was half of a fill. These waits overlap.
    for (int number : numbers) {
      for (int line = 0; line < BUCKET_BYTES; line += CACHE_LINE_BYTES) {
        preloaded += chunks[number / BUCKETS_IN_A_CHUNK].get(JAVA_BYTE, offsetOf(number) + line);
      }
    }
    for (int i = 0; i < batch.size; i++) {
      int from = batch.starts[i];
      int length = batch.starts[i + 1] - from;
      var bucket = new Bucket(numbers[i]);
      int at = bucket.search(batch.rows, from + HEADER_BYTES, batch.rows[from + 1] & 0xff);
      if (bucket.lengthAt(at) == 0 && at + length < BUCKET_BYTES) {
        MemorySegment.copy(batch.rows, from, bucket.memory, JAVA_BYTE, bucket.offset + at, length);
        bucket.memory.set(JAVA_BYTE, bucket.offset + at + length, (byte) 0);
      }
    }
  }

  /** If the key is here, gives it the value that follows it, or removes it if that is empty. */
  void update(byte[] bytes, int keyAt, int keyLength, int valueLength) {
    var bucket = new Bucket(numberOf(bytes, keyAt, keyLength));
    int at = bucket.search(bytes, keyAt, keyLength);
    if (bucket.lengthAt(at) > 0) {
      bucket.remove(at);
      if (valueLength > 0) {
        bucket.prepend(bytes, keyAt, keyLength, bytes, keyAt + keyLength, valueLength);
      }
      bucket.store();
    }
  }

  void removeIf(int bucketNumber, Predicate<Bytes> isDeleted) {
    var bucket = new Bucket(bucketNumber);
    for (int at = 0; bucket.lengthAt(at) > 0; ) {
      byte[] key = Arrays.copyOfRange(bucket.rows, at + HEADER_BYTES, bucket.keyEndAt(at));
      if (isDeleted.test(Bytes.wrap(key))) {
        bucket.remove(at);
      } else {
        at += bucket.lengthAt(at);
      }
    }
    bucket.store();
  }

  private static long offsetOf(int number) {
    return (long) (number % BUCKETS_IN_A_CHUNK) * BUCKET_BYTES;
  }

  private int numberOf(byte[] bytes, int keyAt, int keyLength) {
    return (int) Math.unsignedMultiplyHigh(KeyHash.of(bytes, keyAt, keyLength), count);
  }

  @Override
  public void close() {
    arena.close();
  }

  /** A copy in the heap. Copying asks for all its cache lines at once, which a search would not. */
  private final class Bucket {
    private final byte[] rows = copy;
    private final MemorySegment memory;
    private final long offset;

    Bucket(int number) {
      memory = chunks[number / BUCKETS_IN_A_CHUNK];
      offset = offsetOf(number);
      MemorySegment.copy(memory, JAVA_BYTE, offset, rows, 0, BUCKET_BYTES);
    }

    void store() {
      MemorySegment.copy(rows, 0, memory, JAVA_BYTE, offset, BUCKET_BYTES);
    }

    int lengthAt(int at) {
      return rows[at] & 0xff;
    }

    int keyEndAt(int at) {
      return at + HEADER_BYTES + (rows[at + 1] & 0xff);
    }

    /** Where the key's row is, or else where the rows end. */
    int search(byte[] key, int from, int length) {
      int at = 0;
      while (lengthAt(at) > 0
          && !Arrays.equals(rows, at + HEADER_BYTES, keyEndAt(at), key, from, from + length)) {
        at += lengthAt(at);
      }
      return at;
    }

    void remove(int at) {
      int next = at + lengthAt(at);
      System.arraycopy(rows, next, rows, at, BUCKET_BYTES - next);
    }

    /** Rows that are pushed past the end are lost. */
    void prepend(byte[] key, int keyAt, int keyLength, byte[] value, int valueAt, int valueLength) {
      int length = bytesFor(keyLength, valueLength);
      if (length == 0) {
        return;
      }
      int kept = 0;
      while (lengthAt(kept) > 0 && length + kept + lengthAt(kept) < BUCKET_BYTES) {
        kept += lengthAt(kept);
      }
      System.arraycopy(rows, 0, rows, length, kept);
      rows[length + kept] = 0;
      rows[0] = (byte) length;
      rows[1] = (byte) keyLength;
      System.arraycopy(key, keyAt, rows, HEADER_BYTES, keyLength);
      System.arraycopy(value, valueAt, rows, HEADER_BYTES + keyLength, valueLength);
    }
  }
}
