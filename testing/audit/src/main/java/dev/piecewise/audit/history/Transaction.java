package dev.piecewise.audit.history;

import java.util.List;

/** Steps that must have taken effect together at one moment between two times, or not at all. */
record Transaction(
    Fate fate, long earliestNanos, long latestNanos, List<Step> steps, List<Exchange> evidence) {
  enum Fate {
    HAPPENED,
    REFUSED,
    UNKNOWN
  }

  sealed interface Step {}

  /** An absent key reads as empty. */
  record Read(String key, String value) implements Step {}

  /** The length is that of the list afterwards, in bytes. */
  record Append(String key, String element, long length) implements Step {
    static final long UNTOLD = -1;

    /** Setting a list that is known to be unchanged to itself and one more element. */
    static Append bySetting(String key, String value) {
      int start = value.lastIndexOf(Names.SEPARATOR, value.length() - 2) + 1;
      return new Append(key, value.substring(start), value.length());
    }
  }

  record Add(String key, long delta) implements Step {}

  /** What a declined {@code ADDMIN} claims. */
  record Below(String key, long limit) implements Step {}

  /** What a declined condition claims, of a list that was once seen to have this value. */
  record Outgrew(String key, String value) implements Step {}

  /** What a null {@code EXEC} claims: that one of these was written. */
  record Touched(List<String> keys) implements Step {}
}
