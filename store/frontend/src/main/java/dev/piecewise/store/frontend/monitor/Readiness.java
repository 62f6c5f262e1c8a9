package dev.piecewise.store.frontend.monitor;

/** Whether clients should be sent to a node. It is ready while it can reach any shard's leader. */
public enum Readiness {
  /** Requests wait for a leader, as they do during any election. */
  STARTING("this node is starting"),
  READY("this node is ready"),
  CUT_OFF("this node cannot serve: no other node answers it"),
  NO_LEADER("this node cannot serve: it reaches no shard's leader"),
  NO_LEASE("this node cannot serve: it has no lease, and status says why"),
  STOPPED("this node is stopping");

  private final String text;

  Readiness(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
