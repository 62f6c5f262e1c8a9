package dev.piecewise.store.placement;

/** What makes a node far slower than most. */
public enum Slowness {
  /** Its process is kept from running: by a quota, its host, swapping or its garbage collector. */
  CPU,
  DISK
}
