package dev.piecewise.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * Collects the least keys of a scan, in the order of their bytes.
 *
 * <p>A node scans a range in that order only for a user who may read all of it. Any other gets the
 * keys in the order of their SHA-256, and nothing but that order says so. Such a scan must be read
 * to its end.
 */
final class FirstKeys {
  /** So many hashes ascend with their keys once in 32!, which is 10^35 times. */
  private static final int KEYS_THAT_SHOW_THE_ORDER = 32;

  private final int limit;
  private final TreeSet<byte[]> least = new TreeSet<>(Arrays::compareUnsigned);
  private byte[] previous = {};
  private long seen;
  private boolean ascending = true;

  FirstKeys(int limit) {
    this.limit = limit;
  }

  void add(String text) {
    byte[] key = text.getBytes(UTF_8);
    ascending &= Arrays.compareUnsigned(previous, key) < 0;
    previous = key;
    seen++;
    least.add(key);
    if (least.size() > limit) {
      least.removeLast();
    }
  }

  /** How many more keys are needed, unless the scan ends. */
  int wanted() {
    return ascending
        ? (int) Math.max(0, Math.max(limit, KEYS_THAT_SHOW_THE_ORDER) - seen)
        : Integer.MAX_VALUE;
  }

  List<String> toList() {
    return least.stream().map(key -> new String(key, UTF_8)).toList();
  }
}
