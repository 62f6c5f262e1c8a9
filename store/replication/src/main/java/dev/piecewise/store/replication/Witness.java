package dev.piecewise.store.replication;

/**
 * Who vouches for a vote or an acknowledgement: one start of one replica.
 *
 * @param trusted false while the replica is a suspect, whose disk may have lost what it promised
 * @param listed whether the topology is known to list it still: see {@code Log.Listed}
 */
public record Witness(int node, long incarnation, boolean trusted, boolean listed) {
  @Override
  public String toString() {
    return node + "." + incarnation + (trusted ? "" : "?");
  }
}
