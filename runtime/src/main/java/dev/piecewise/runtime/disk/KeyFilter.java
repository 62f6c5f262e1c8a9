package dev.piecewise.runtime.disk;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter of {@link KeyHash}es, in which all of a key's bits are in one word, so a question
 * costs one cache miss. When full, it lets about one absent key in 50 pass. Thread-safe.
 */
final class KeyFilter {
  private static final int KEYS_IN_A_WORD = 6;

  private final AtomicLongArray words;
  private final AtomicLong added = new AtomicLong();

  KeyFilter(long capacity) {
    this(new AtomicLongArray(Math.toIntExact(bytesFor(capacity) / Long.BYTES)));
  }

  private KeyFilter(AtomicLongArray words) {
    this.words = words;
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeInt(words.length());
    out.writeLong(added.get());
    for (int i = 0; i < words.length(); i++) {
      out.writeLong(words.get(i));
    }
  }

  static KeyFilter readFrom(DataInput in, long mostBytes) throws IOException {
    int length = in.readInt();
    if (length <= 0 || length > mostBytes / Long.BYTES) {
      throw new IOException("there is no memory for a filter of " + length + " words");
    }
    var filter = new KeyFilter(new AtomicLongArray(length));
    filter.added.set(in.readLong());
    for (int i = 0; i < length; i++) {
      filter.words.setPlain(i, in.readLong());
    }
    return filter;
  }

  static long bytesFor(long capacity) {
    return (capacity / KEYS_IN_A_WORD + 1) * Long.BYTES;
  }

  long bytes() {
    return (long) words.length() * Long.BYTES;
  }

  long capacity() {
    return (long) words.length() * KEYS_IN_A_WORD;
  }

  /** A full filter takes more keys, but lets ever more absent ones pass. */
  boolean isFull() {
    return added.get() >= capacity();
  }

  boolean mayContain(long hash) {
    return (~words.get(wordOf(hash)) & bitsOf(hash)) == 0;
  }

  void add(long hash) {
    if (!mayContain(hash)) {
      words.getAndAccumulate(wordOf(hash), bitsOf(hash), (a, b) -> a | b);
      added.incrementAndGet();
    }
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length()) >>> Integer.SIZE);
  }

  /** A shift takes only the lowest six bits of its distance. */
  private static long bitsOf(long hash) {
    return (1L << hash)
        | (1L << (hash >>> 6))
        | (1L << (hash >>> 12))
        | (1L << (hash >>> 18))
        | (1L << (hash >>> 24));
  }
}
