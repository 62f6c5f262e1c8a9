package dev.piecewise.runtime;

/** The threads that a kind of machine runs on. */
public enum Pool {
  /** For machines that never wait. Client sockets can share these threads. */
  EVENT_LOOPS,
  /** For machines whose disk may block. */
  STORAGE_THREADS
}
