package dev.piecewise.store.replication;

/**
 * Who vouches for a vote or an acknowledgement: one start of one replica.
 *
 * @param epoch that of the {@link Registration} by which it was last cleared; none while it is a
 *     suspect, whose disk may have lost what it promised
 * @param listed whether the topology is known to list it still (see {@code Log.Listed}), and its
 *     client has opened. Only then is its floor known
 * @param refilling whether it began with no log, and has not been cleared since
 */
public record Witness(
    int node, long incarnation, long epoch, boolean listed, boolean refilling, Floor floor) {
  boolean isSuspect() {
    return epoch == Registration.NO_EPOCH;
  }

  @Override
  public String toString() {
    return node + "." + incarnation + (isSuspect() ? "?" : "");
  }
}
