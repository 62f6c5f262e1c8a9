package dev.piecewise.ignite;

import java.util.List;
import java.util.Map;

/**
 * One transfer. Its journal entry doubles as the record of its id, which spares Ignite a row; one
 * that is declined leaves {@link #DECLINED} there, so that a resend is declined too.
 */
record Payment(String from, String to, long amount, String journalKey, String entry) {
  static final String DECLINED = "";

  /** From {@code TXN id ADDMIN from -amount 0 ADD to amount SET key entry}. */
  static Payment of(List<String> words) {
    return new Payment(
        words.get(3), words.get(7), Long.parseLong(words.get(8)), words.get(10), words.get(11));
  }

  List<String> keys() {
    return List.of(journalKey, from, to);
  }

  /** Whether it is committed, now or earlier. The writes of a transaction hide what it has read. */
  boolean apply(Map<String, Object> read, Map<String, Object> written) {
    Object earlier = written.getOrDefault(journalKey, read.get(journalKey));
    if (earlier != null) {
      return !earlier.equals(DECLINED);
    }
    long left = (Long) written.getOrDefault(from, read.get(from)) - amount;
    if (left < 0) {
      written.put(journalKey, DECLINED);
      return false;
    }
    written.put(from, left);
    written.put(to, (Long) written.getOrDefault(to, read.get(to)) + amount);
    written.put(journalKey, entry);
    return true;
  }
}
