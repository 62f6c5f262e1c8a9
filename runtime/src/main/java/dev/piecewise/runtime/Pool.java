package dev.piecewise.runtime;

/** The threads that a kind of machine runs on. */
public enum Pool {
  /** For machines that hardly ever wait. Client sockets can share these threads. */
  EVENT_LOOPS,
  /** For machines that often wait for a disk. What they exchange with the others changes cores. */
  STORAGE_THREADS
}
