package dev.piecewise.store.replication;

/**
 * Who vouches for a vote or an acknowledgement: one start of one replica.
 *
 * @param trusted false while the replica is a suspect, whose disk may have lost what it promised
 */
public record Witness(int node, long incarnation, boolean trusted) {
  @Override
  public String toString() {
    return node + "." + incarnation + (trusted ? "" : "?");
  }
}
