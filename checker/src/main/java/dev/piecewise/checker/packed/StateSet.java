package dev.piecewise.checker.packed;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.step.Heap;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.WorkerPool;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;

/**
 * An exact set of states that many threads add to, through a {@link StateWriter} each. States lie
 * end to end in blocks; an open hash table holds, for each, some hash bits and its position.
 */
public final class StateSet {
  static final int OFFSET_BITS = 12;
  static final int BLOCK_BYTES = 1 << OFFSET_BITS;
  static final VarHandle ENTRIES = MethodHandles.arrayElementVarHandle(long[].class);

  private static final int POSITION_BITS = 40;
  private static final int BLOCK_OVERHEAD_BYTES = 112;
  private static final int ENTRIES_PER_CACHE_LINE = 8;
  private static final double MOST_LOAD = 0.8;
  private static final double GROWTH = 1.8;

  /** A table smaller than this grows twice as fast: moving its entries costs more than its room. */
  private static final int SMALL_TABLE = 1 << 20;

  /** The table while a larger one is being made. It is always full. */
  private static final long[] GIVEN_UP = new long[1];

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Held for reading while a batch is added, and for writing while the table grows. */
  final StampedLock lock = new StampedLock();

  final AtomicLong size = new AtomicLong();
  volatile long[] table;
  volatile byte[][] bytesByBlock = new byte[64][];

  private final List<StateBlock> blocks = new ArrayList<>();
  private final WorkerPool workerPool;
  private final Options options;
  private volatile long blockBytes;

  public StateSet(WorkerPool workerPool, Options options) {
    this.workerPool = workerPool;
    this.options = options;
    // Each thread may add a whole batch after the table is found to be full.
    table = new long[8 * StateWriter.BATCH * options.threads()];
  }

  public long size() {
    return size.get();
  }

  public long storedBytes() {
    return blockBytes + (long) Long.BYTES * table.length;
  }

  synchronized StateBlock newBlock(int leastBytes) {
    // Hashing reads whole words, so it may look a little past the last state.
    int capacity = Math.max(BLOCK_BYTES, leastBytes) + Long.BYTES;
    requireRoom(capacity);
    var stateBlock = new StateBlock(blocks.size() + 1, capacity);
    blocks.add(stateBlock);
    blockBytes += capacity + BLOCK_OVERHEAD_BYTES;
    publish(stateBlock);
    return stateBlock;
  }

  /** Gives back the unused end of a block that is finished. */
  synchronized void trim(StateBlock stateBlock) {
    blockBytes -= stateBlock.bytes.length - stateBlock.used - Long.BYTES;
    stateBlock.bytes = Arrays.copyOf(stateBlock.bytes, stateBlock.used + Long.BYTES);
    publish(stateBlock);
  }

  private void publish(StateBlock stateBlock) {
    byte[][] all =
        stateBlock.number < bytesByBlock.length
            ? bytesByBlock
            : Arrays.copyOf(bytesByBlock, 2 * stateBlock.number);
    all[stateBlock.number] = stateBlock.bytes;
    bytesByBlock = all;
  }

  private void requireRoom(long moreBytes) {
    if (storedBytes() + moreBytes > options.memoryBytes()) {
      throw new SearchInconclusive(ResourceLimits.OUT_OF_MEMORY);
    }
  }

  boolean isFull() {
    return size.get() > MOST_LOAD * table.length;
  }

  void grow() {
    long stamp = lock.writeLock();
    try {
      if (table == GIVEN_UP) {
        // Another thread failed to grow it. No table of a size that follows from this would do.
        throw new SearchInconclusive(ResourceLimits.OUT_OF_MEMORY);
      } else if (isFull()) {
        long length = (long) (table.length * (table.length < SMALL_TABLE ? 2 * GROWTH : GROWTH));
        requireRoom(
            length < Integer.MAX_VALUE
                ? Long.BYTES * (length - table.length)
                : options.memoryBytes());
        rehash((int) length);
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void rehash(int length) {
    table = GIVEN_UP; // The blocks have everything, so the old table can go first.
    Heap.requireRoomFor((long) Long.BYTES * length);
    long[] larger = new long[length];
    var nextBlock = new AtomicInteger();
    workerPool.together(
        Math.min(options.threads(), 1 + blocks.size() / 16),
        _ -> {
          var packedState = new PackedState();
          var hashes = new long[BLOCK_BYTES];
          var offsets = new int[BLOCK_BYTES];
          var scratch = new long[BLOCK_BYTES];
          for (int index; (index = nextBlock.getAndIncrement()) < blocks.size(); ) {
            reinsert(blocks.get(index), larger, packedState, hashes, offsets, scratch);
          }
        });
    table = larger;
  }

  private static void reinsert(
      StateBlock stateBlock,
      long[] into,
      PackedState packedState,
      long[] hashes,
      int[] offsets,
      long[] scratch) {
    int count = 0;
    for (int at = 0; at < stateBlock.used; count++) {
      offsets[count] = at;
      at = packedState.decode(stateBlock.bytes, at);
      hashes[count] = hash(stateBlock.bytes, offsets[count], at);
    }
    prefetch(into, hashes, count, scratch);
    for (int each = 0; each < count; each++) {
      long entry = entry(hashes[each], stateBlock, offsets[each]);
      int index = indexOf(hashes[each], into);
      while (into[index] != 0 || !ENTRIES.compareAndSet(into, index, 0L, entry)) {
        index = nextIndex(index, into);
      }
    }
  }

  /** Reads many entries with nothing in between, so that their cache misses overlap. */
  static void prefetch(long[] table, long[] hashes, int count, long[] into) {
    for (int each = 0; each < count; each++) {
      int index = indexOf(hashes[each], table);
      // A run of entries often goes on into the next cache line.
      into[each] =
          table[index] + table[Math.min(index + ENTRIES_PER_CACHE_LINE - 1, table.length - 1)];
    }
  }

  static long hash(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    for (int at = from; at < to; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      hash =
          mix(
              hash
                  ^ (to - at >= Long.BYTES
                      ? word
                      : word << (Byte.SIZE * (Long.BYTES - (to - at)))));
    }
    return mix(hash);
  }

  private static long mix(long value) {
    long odd = 0x9E3779B97F4A7C15L;
    return (value * odd) ^ Math.unsignedMultiplyHigh(value, odd);
  }

  /** Uses the hash's top bits, and the tag its bottom bits. */
  static int indexOf(long hash, long[] table) {
    return (int) Math.unsignedMultiplyHigh(hash, table.length);
  }

  static int nextIndex(int index, long[] table) {
    return index + 1 == table.length ? 0 : index + 1;
  }

  static long entry(long hash, StateBlock stateBlock, int offset) {
    return (hash << POSITION_BITS) | ((long) stateBlock.number << OFFSET_BITS) | offset;
  }

  static boolean hasTag(long entry, long hash) {
    return (entry ^ (hash << POSITION_BITS)) >>> POSITION_BITS == 0;
  }

  byte[] bytesOf(long entry) {
    return bytesByBlock[(int) ((entry & ((1L << POSITION_BITS) - 1)) >>> OFFSET_BITS)];
  }

  static int offsetOf(long entry) {
    return (int) entry & (BLOCK_BYTES - 1);
  }

  boolean matches(long entry, long hash, byte[] bytes, int from, int to) {
    if (!hasTag(entry, hash)) {
      return false;
    }
    byte[] stored = bytesOf(entry);
    int end = offsetOf(entry) + to - from;
    return end <= stored.length && Arrays.equals(stored, offsetOf(entry), end, bytes, from, to);
  }
}
