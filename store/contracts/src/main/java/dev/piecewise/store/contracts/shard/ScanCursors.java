package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.contracts.ops.Slots;
import java.nio.ByteBuffer;

/**
 * The order of a scan. A key's cursor is its slot followed by 32 bits of its hash, so a scan's
 * place is one number that means the same on any node, and after any split.
 *
 * <p>A page cannot end among the keys of one cursor, so clients must not be able to make many. With
 * SHA-256, each costs some 2^32 tries. Keys that are no longer than the hash are too few to crowd
 * any cursor, and take the cheaper FNV-1a.
 */
public final class ScanCursors {
  /** Above the cursor of every key. */
  public static final long END = startOf(Slots.COUNT);

  private static final int FNV_OFFSET = 0x811c9dc5;
  private static final int FNV_PRIME = 0x01000193;

  private ScanCursors() {}

  public static long of(Bytes key) {
    int hash = key.length() <= Integer.BYTES ? fnv(key) : sha256(key);
    return startOf(Slots.of(key)) | Integer.toUnsignedLong(hash);
  }

  private static int sha256(Bytes key) {
    return ByteBuffer.wrap(Sha256.of(key.unwrap(), key.length())).getInt();
  }

  private static int fnv(Bytes key) {
    int hash = FNV_OFFSET;
    for (int index = 0; index < key.length(); index++) {
      hash = (hash ^ key.at(index)) * FNV_PRIME;
    }
    return hash;
  }

  public static long startOf(int slot) {
    return (long) slot << Integer.SIZE;
  }

  public static int slotOf(long cursor) {
    return (int) (cursor >>> Integer.SIZE);
  }
}
