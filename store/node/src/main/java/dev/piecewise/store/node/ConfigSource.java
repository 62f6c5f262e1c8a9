package dev.piecewise.store.node;

/** Where a node's description of its cluster comes from, and so how current its addresses are. */
public enum ConfigSource {
  /** Given at this start. That is how an operator says that addresses have changed. */
  OPERATOR,
  /** Copied from the cluster when the node joined, and never brought up to date. */
  JOIN
}
