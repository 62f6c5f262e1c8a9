package dev.piecewise.store.server.node;

/** Ends the life of a node whose machines have been told a topology that the cluster gave up. */
final class HistoryAbandoned extends RuntimeException {
  HistoryAbandoned() {
    super(
        "This node's folder is from a history that the cluster has abandoned. It has taken the"
            + " cluster's topology, and starts again to copy its replicas anew.");
  }
}
