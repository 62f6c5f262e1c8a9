package dev.piecewise.store.frontend.monitor;

import dev.piecewise.machine.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The summary of Misra and Gries (1982), in flat arrays: every operation of every client passes
 * through it, and most keys are seen only once.
 */
final class FrequentKeys {
  record Tally(Bytes key, long requests, long waits) {}

  private static final int CAPACITY = 1_024;
  private static final int SLOTS = 4 * CAPACITY;
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  /** A hash table of places in the other arrays, counted from 1. */
  private final short[] places = new short[SLOTS];

  private final Bytes[] keys = new Bytes[CAPACITY];
  private final int[] hashes = new int[CAPACITY];
  private final int[] requests = new int[CAPACITY];
  private final int[] waits = new int[CAPACITY];

  /** The sum of those two, less what was taken from every key to make room. */
  private final int[] scores = new int[CAPACITY];

  private int size;

  void count(Bytes key, int moreRequests, int moreWaits) {
    if (size == CAPACITY) {
      dropTheRarerHalf();
    }
    int hash = key.hashCode();
    int slot = slotOf(key, hash);
    if (places[slot] == 0) {
      append(slot, key, hash, 0, 0, 0);
    }
    int place = places[slot] - 1;
    requests[place] += moreRequests;
    waits[place] += moreWaits;
    scores[place] += moreRequests + moreWaits;
  }

  List<Tally> tallies() {
    return IntStream.range(0, size)
        .mapToObj(place -> new Tally(keys[place], requests[place], waits[place]))
        .toList();
  }

  private int slotOf(Bytes key, int hash) {
    int slot = (hash * GOLDEN_RATIO) >>> Integer.numberOfLeadingZeros(SLOTS - 1);
    while (places[slot] != 0
        && !(hashes[places[slot] - 1] == hash && keys[places[slot] - 1].equals(key))) {
      slot = (slot + 1) % SLOTS;
    }
    return slot;
  }

  private void append(int slot, Bytes key, int hash, int requested, int waited, int score) {
    keys[size] = key;
    hashes[size] = hash;
    requests[size] = requested;
    waits[size] = waited;
    scores[size] = score;
    places[slot] = (short) ++size;
  }

  private void dropTheRarerHalf() {
    int[] sorted = scores.clone();
    Arrays.sort(sorted);
    int median = sorted[CAPACITY / 2];
    Arrays.fill(places, (short) 0);
    size = 0;
    for (int old = 0; old < CAPACITY; old++) {
      if (scores[old] > median) {
        int slot = slotOf(keys[old], hashes[old]);
        append(slot, keys[old], hashes[old], requests[old], waits[old], scores[old] - median);
      }
    }
  }
}
