package dev.piecewise.runtime.codec;

/**
 * Finds a record's generated code in one step, where the {@link TypeRegistry} takes four, each a
 * likely cache miss. The first to come keeps a slot. Codes are immutable, so threads may race.
 */
final class RecordCodeCache {
  private static final int SLOTS = 1 << 14;

  private final RecordCode[] byType = new RecordCode[SLOTS];
  private final RecordCode[] byNumber = new RecordCode[SLOTS];

  /** Null unless it is here. */
  RecordCode of(Class<?> type) {
    RecordCode code = byType[slotOf(type)];
    return code != null && code.type == type ? code : null;
  }

  /** Null unless it is here. */
  RecordCode numbered(int number) {
    RecordCode code = byNumber[number & (SLOTS - 1)];
    return code != null && code.number == number ? code : null;
  }

  RecordCode remember(RecordCode code) {
    fill(byType, slotOf(code.type), code);
    fill(byNumber, code.number & (SLOTS - 1), code);
    return code;
  }

  private static int slotOf(Class<?> type) {
    return System.identityHashCode(type) & (SLOTS - 1);
  }

  private static void fill(RecordCode[] slots, int slot, RecordCode code) {
    if (slots[slot] == null) {
      slots[slot] = code;
    }
  }
}
