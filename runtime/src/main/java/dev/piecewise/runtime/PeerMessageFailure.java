package dev.piecewise.runtime;

/**
 * A handler threw on a message from another node. Its machine may be half changed, so the node
 * stops as it does for any bug. But the fault may be the sender's, and a new start need not meet
 * it.
 */
public final class PeerMessageFailure extends RuntimeException {
  PeerMessageFailure(RuntimeException failure) {
    super("a peer's message: " + failure.getMessage(), failure.getCause());
  }
}
