package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Bytes;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The keys that have lately lacked the money for a debit. Their next debits ask before they begin.
 */
final class ShortKeys {
  private static final int MOST_KEYS = 256;
  private static final int DEBITS_THAT_ASK = Integer.getInteger("ask", 64);

  private final SequencedMap<Bytes, Integer> debitsLeft = new LinkedHashMap<>();

  void add(Bytes key) {
    debitsLeft.putLast(key, DEBITS_THAT_ASK);
    if (debitsLeft.size() > MOST_KEYS) {
      debitsLeft.pollFirstEntry();
    }
  }

  boolean contains(Bytes key) {
    return debitsLeft.containsKey(key);
  }

  void wentAhead(Bytes key) {
    debitsLeft.computeIfPresent(key, (_, left) -> left == 1 ? null : left - 1);
  }
}
