package dev.piecewise.machine;

/**
 * One model that answers at several addresses, as a replicated service does. In {@link #receive},
 * {@link Context#self()} is the address that the message was sent to. It outlives the crashes of
 * its nodes, and is told of them instead.
 */
public interface SharedModel<M> extends Machine<M>, Spontaneous {
  /** A node with one of this model's addresses crashed, and its local messages are lost. */
  void crashed(int node, Crash crash);
}
