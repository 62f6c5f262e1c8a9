package dev.piecewise.audit.ledger;

/** How a request ended. */
enum Answer {
  COMMITTED,
  DECLINED,
  BALANCE,
  /** Refused, and its client left it at that. */
  REFUSED,
  /** Refused until its client gave up, dropped or never answered. */
  NONE;

  boolean isLost() {
    return this == REFUSED || this == NONE;
  }
}
