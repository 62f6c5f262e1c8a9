package dev.piecewise.examples.twophase;

/** Where a resource manager is in a transaction. */
enum Stage {
  WORKING,
  PREPARED,
  COMMITTED,
  ABORTED
}
