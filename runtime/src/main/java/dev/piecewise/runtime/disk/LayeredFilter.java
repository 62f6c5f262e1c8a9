package dev.piecewise.runtime.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** A filter of keys that grows without seeing them again, by adding larger layers. Thread-safe. */
final class LayeredFilter {
  private static final int LEAST_CAPACITY = 1 << 15;

  /** Each layer lets some absent keys pass. So many hold eight times what the first does. */
  private static final int MOST_LAYERS = 4;

  private final long seed;
  private final LongPredicate tryToReserve;
  private volatile List<KeyFilter> layers;

  /** Whether it was given a key when there was no memory for a first layer. */
  private volatile boolean hasLostKeys;

  /**
   * @param layers their memory has been reserved
   * @param tryToReserve is asked for the bytes of each further layer
   */
  LayeredFilter(long seed, List<KeyFilter> layers, LongPredicate tryToReserve) {
    this.seed = seed;
    this.layers = layers;
    this.tryToReserve = tryToReserve;
  }

  long seed() {
    return seed;
  }

  List<KeyFilter> layers() {
    return layers;
  }

  long bytes() {
    return layers.stream().mapToLong(KeyFilter::bytes).sum();
  }

  /** Whether a new one, of the right size, would stop far more absent keys. */
  boolean isOutgrown() {
    List<KeyFilter> now = layers;
    return now.isEmpty() ? hasLostKeys : now.size() > MOST_LAYERS || now.getLast().isFull();
  }

  boolean mayContain(byte[] key) {
    return hasLostKeys || anyHas(KeyHash.of(seed, key, 0, key.length));
  }

  private boolean anyHas(long hash) {
    List<KeyFilter> now = layers;
    boolean found = false;
    // With no early exit, the layers' cache misses overlap.
    for (int i = 0; i < now.size(); i++) {
      found |= now.get(i).mayContain(hash);
    }
    return found;
  }

  void add(byte[] bytes, int keyAt, int keyLength) {
    long hash = KeyHash.of(seed, bytes, keyAt, keyLength);
    if (hasLostKeys || anyHas(hash)) {
      return;
    }
    if (layers.isEmpty() || layers.getLast().isFull()) {
      grow();
    }
    if (!hasLostKeys) {
      layers.getLast().add(hash);
    }
  }

  private synchronized void grow() {
    long capacity = LEAST_CAPACITY;
    if (!layers.isEmpty()) {
      if (!layers.getLast().isFull()) {
        return;
      }
      capacity = layers.getLast().capacity() * (layers.size() == 1 ? 1 : 2);
    }
    if (!hasLostKeys && !tryToAddLayer(capacity)) {
      hasLostKeys = layers.isEmpty();
    }
  }

  /** Returns false if there is no memory for so many keys. */
  synchronized boolean tryToAddLayer(long keys) {
    long capacity = Math.max(LEAST_CAPACITY, keys);
    if (!tryToReserve.test(KeyFilter.bytesFor(capacity))) {
      return false;
    }
    var grown = new ArrayList<>(layers);
    grown.add(new KeyFilter(capacity));
    layers = List.copyOf(grown);
    return true;
  }
}
