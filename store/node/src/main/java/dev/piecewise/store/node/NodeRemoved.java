package dev.piecewise.store.node;

/** Ends a node's process for good: the node has learned that it is no longer in the cluster. */
final class NodeRemoved extends RuntimeException {
  private static final long serialVersionUID = 1;

  NodeRemoved(int id) {
    super(
        "Node "
            + id
            + " has been removed from the cluster, and stops: to use this machine again, erase its"
            + " data folder and join as a new node.");
  }
}
