package dev.piecewise.runtime;

import java.util.Arrays;
import java.util.Random;

/** Generates the harm that bytes come to. */
public final class Damage {
  private Damage() {}

  /** A copy with one to four flips, overwrites, cuts, insertions or splices. */
  public static byte[] to(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int left = 1 + random.nextInt(4); left > 0 && bytes.length > 0; left--) {
      int at = random.nextInt(bytes.length);
      switch (random.nextInt(6)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        case 2 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 5), (byte) 0xff);
        case 3 -> bytes = Arrays.copyOf(bytes, at);
        case 4 -> bytes = splice(bytes, at, random.nextInt(bytes.length));
        default -> bytes = splice(bytes, at + 1, at);
      }
    }
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int headEnd, int tailStart) {
    byte[] joined = Arrays.copyOf(bytes, headEnd + bytes.length - tailStart);
    System.arraycopy(bytes, tailStart, joined, headEnd, bytes.length - tailStart);
    return joined;
  }
}
