package dev.piecewise.runtime.disk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/** Hashes keys for tables in memory, a word at a time. */
final class KeyHash {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Unknown to clients, and different in each process. */
  static final long SEED = new SecureRandom().nextLong();

  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private KeyHash() {}

  static long of(byte[] bytes, int from, int length) {
    return of(SEED, bytes, from, length);
  }

  static long of(long seed, byte[] bytes, int from, int length) {
    long hash = mix(seed + length);
    int end = from + length;
    long last = 0;
    if (length < Long.BYTES) {
      for (int at = from; at < end; at++) {
        last = (last << Byte.SIZE) | (bytes[at] & 0xff);
      }
    } else {
      for (int at = from; at < end - Long.BYTES; at += Long.BYTES) {
        hash = mix(hash ^ (long) LONG.get(bytes, at));
      }
      last = (long) LONG.get(bytes, end - Long.BYTES);
    }
    return mix(mix(hash ^ last));
  }

  private static long mix(long word) {
    return (word * GOLDEN_RATIO) ^ Math.unsignedMultiplyHigh(word, GOLDEN_RATIO);
  }
}
