package dev.piecewise.store.identity.quorum;

import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.Optional;

/**
 * What a node can tell new witnesses when the former ones are lost.
 *
 * @param row as it would renew it
 * @param topology its latest, at the highest position that it knows to have been used
 */
public record NodeReport(
    int node, WitnessSet set, long generation, NodeRow row, Optional<TopologyRecord> topology) {
  /** An old or unvouched disk shows no mark, so it says nothing of which disk is the latest. */
  public boolean vouchesForItsDisk() {
    return !row.mark().equals(Mark.NONE) || !row.hasRun();
  }
}
