package dev.piecewise.checker.oracle.naive;

/** Why a step was taken. */
enum Cause {
  START,
  SYNC,
  SOON,
  LOCAL_MESSAGE,
  REMOTE_MESSAGE,
  TIMER,
  WILL,
  SUSPICION,
  MAY,
  MISHAP,
  DUPLICATE,
  LOSS,
  BACKUP,
  CRASH
}
