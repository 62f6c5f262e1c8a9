package dev.piecewise.runtime.net;

/**
 * A logical clock that rides on frames of messages. Whatever a node did before it sent a frame is
 * stamped lower than all that its peer does after reading it. Thread-safe.
 */
public interface LamportClock {
  /** The life of a node that keeps no clock. Its frames carry none. */
  long NO_LIFE = 0;

  LamportClock NONE = new LamportClock() {};

  /** Differs from that of every other start of any node. */
  default long life() {
    return NO_LIFE;
  }

  default long now() {
    return 0;
  }

  /** Called before any of a frame's messages is delivered. */
  default void heard(int node, long life, long stamp) {}
}
