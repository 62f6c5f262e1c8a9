package dev.piecewise.audit.trial;

import dev.piecewise.audit.faults.Fault;
import java.time.Duration;
import java.util.List;

/**
 * What a run is to do. It goes on until each kind of fault has struck, {@code count} faults have,
 * and {@code time} has passed.
 *
 * @param insists whether a kind that cannot be had here is an error, and not just left out
 * @param churns whether shards split and move behind the faults
 * @param backsUp whether backups are taken all along, and restored afterwards
 * @param crowds of recorded clients, each about 30 strong and on keys of its own
 * @param rate the transfers that the ledger load offers each second
 */
public record Plan(
    long seed,
    List<Fault> faults,
    boolean insists,
    boolean churns,
    boolean backsUp,
    int count,
    Duration time,
    Duration warmUp,
    int crowds,
    int rate,
    int accounts) {
  public Plan {
    if (crowds < 1 || rate < 1 || accounts < 100 || count < 0) {
      throw new IllegalArgumentException(
          "--crowds and --rate begin at 1, --accounts at 100 and --count at 0");
    }
    if (count > 0 && faults.isEmpty()) {
      throw new IllegalArgumentException("--count needs some kind of fault");
    }
  }
}
