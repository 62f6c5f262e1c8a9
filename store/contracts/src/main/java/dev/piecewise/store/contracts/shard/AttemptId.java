package dev.piecewise.store.contracts.shard;

/**
 * Names one try at a transaction, or one read. No name is used twice.
 *
 * @param stamp the coordinator's clock in seconds, raised to at least the highest {@link
 *     Shard.Sealed} that it has heard. Never negative. Shards forget attempts in this order
 * @param origin differs for each start of each coordinator
 */
public record AttemptId(long stamp, long origin, long number) implements Comparable<AttemptId> {
  @Override
  public int compareTo(AttemptId other) {
    if (stamp != other.stamp) {
      return Long.compare(stamp, other.stamp);
    }
    return origin != other.origin
        ? Long.compare(origin, other.origin)
        : Long.compare(number, other.number);
  }

  @Override
  public String toString() {
    return "attempt " + stamp + "." + origin + "." + number;
  }
}
