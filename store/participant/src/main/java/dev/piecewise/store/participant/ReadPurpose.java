package dev.piecewise.store.participant;

/**
 * Why the table was asked for rows. It answers in order, so this is all that a query's id need say.
 */
enum ReadPurpose {
  SUMMARY,
  UNDECIDED,
  LOAD,
  BODIES,
  SCAN,
  SWEEP,
  COPY,
  ADOPTION,
  OUTCOMES,
  VOTES,
  BACKUP,
  INDEX,
  ENTRIES,
  EXPIRIES;

  private static final ReadPurpose[] BY_ID = values();

  static ReadPurpose withId(long id) {
    return BY_ID[(int) id];
  }

  long id() {
    return ordinal();
  }
}
