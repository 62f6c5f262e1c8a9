package dev.piecewise.store.identity.quorum;

/**
 * How far a node's disk has come. The node syncs each mark before it sends it, so a disk that lacks
 * a witness's mark has gone back.
 *
 * @param count rises about once a second, and goes on across epochs
 */
public record Mark(Epoch epoch, long count) {
  public static final Mark NONE = new Mark(Epoch.NONE, 0);

  public boolean isAfter(Mark other) {
    return epoch.equals(other.epoch) ? count > other.count : epoch.isAfter(other.epoch);
  }

  public Mark max(Mark other) {
    return isAfter(other) ? this : other;
  }
}
