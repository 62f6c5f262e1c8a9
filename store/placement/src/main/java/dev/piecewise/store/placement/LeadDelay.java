package dev.piecewise.store.placement;

/**
 * The one measure of a node's health: what it would add to a request that it leads, in
 * milliseconds, if nothing were queued ahead of that. So a node that is only busy measures well.
 *
 * @param cpu the wait while its process cannot run: for a quota, its host, swapping or its garbage
 *     collector
 * @param disk one sync and one read
 * @param network a round trip to the nearer half of its peers, with what TCP has to send again
 */
public record LeadDelay(int cpu, int disk, int network) {
  static final LeadDelay NONE = new LeadDelay(0, 0, 0);

  public enum Part {
    CPU,
    DISK,
    NETWORK
  }

  public int millis() {
    return cpu + disk + network;
  }

  public Part largestPart() {
    if (network > Math.max(cpu, disk)) {
      return Part.NETWORK;
    }
    return cpu > disk ? Part.CPU : Part.DISK;
  }

  /** A quarter of the way to another. */
  LeadDelay towards(LeadDelay other) {
    return new LeadDelay(
        (3 * cpu + other.cpu) / 4, (3 * disk + other.disk) / 4, (3 * network + other.network) / 4);
  }
}
