package dev.piecewise.client;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * The keys for which a request has lately waited in vain, as for one that a transaction in doubt
 * holds. Replies come in order, so further requests for them would hold up all that is behind them.
 */
final class BlockedKeys {
  private static final Duration REMEMBERED = Duration.ofSeconds(10);

  /** When each was last found blocked, the oldest first. */
  private final LinkedHashMap<String, Long> blockedNanos = new LinkedHashMap<>();

  private final Set<String> probed = new HashSet<>();

  synchronized void add(List<String> keys) {
    long now = System.nanoTime();
    keys.forEach(key -> blockedNanos.putLast(key, now));
  }

  synchronized void remove(List<String> keys) {
    keys.forEach(blockedNanos::remove);
  }

  /** Those of the keys that are blocked. */
  synchronized List<String> among(List<String> keys) {
    while (!blockedNanos.isEmpty()
        && System.nanoTime() - blockedNanos.firstEntry().getValue() > REMEMBERED.toNanos()) {
      blockedNanos.pollFirstEntry();
    }
    return blockedNanos.isEmpty()
        ? List.of()
        : keys.stream().filter(blockedNanos::containsKey).toList();
  }

  /** False while another request is trying one of these keys. */
  synchronized boolean beginProbe(List<String> keys) {
    if (!Collections.disjoint(probed, keys)) {
      return false;
    }
    probed.addAll(keys);
    return true;
  }

  synchronized void endProbe(List<String> keys) {
    keys.forEach(probed::remove);
  }
}
