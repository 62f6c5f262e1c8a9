package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;

/**
 * The order of a scan. A key's cursor is its slot followed by 32 bits of its hash, so a scan's
 * place is one number that means the same on any node, and after any split.
 */
public final class Cursors {
  /** Above the cursor of every key. */
  public static final long END = startOf(Slots.COUNT);

  private static final int FNV_OFFSET = 0x811c9dc5;
  private static final int FNV_PRIME = 0x01000193;

  private Cursors() {}

  public static long of(Bytes key) {
    int hash = FNV_OFFSET;
    for (int index = 0; index < key.length(); index++) {
      hash = (hash ^ key.at(index)) * FNV_PRIME;
    }
    return startOf(Slots.of(key)) | Integer.toUnsignedLong(hash);
  }

  public static long startOf(int slot) {
    return (long) slot << Integer.SIZE;
  }

  public static int slotOf(long cursor) {
    return (int) (cursor >>> Integer.SIZE);
  }
}
