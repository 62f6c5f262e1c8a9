package dev.piecewise.audit.ledger;

/** How a request ended. */
enum Answer {
  COMMITTED,
  DECLINED,
  BALANCE,
  /** Refused for good, dropped or never answered. */
  NONE
}
