package dev.piecewise.checker.oracle.systems;

/** What makes a rule run. */
public enum Trigger {
  START,
  PING,
  PONG,
  REMINDER,
  SYNCED,
  WILL,
  MAY,
  MISHAP,
  CRASHED
}
