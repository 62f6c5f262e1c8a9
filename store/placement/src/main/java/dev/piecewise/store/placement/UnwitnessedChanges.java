package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.Topology;

/**
 * The row of the directory's table that holds the changes which are logged, and not yet known to be
 * in the witness. The other rows hold the topology that nodes may be told.
 */
public record UnwitnessedChanges(Topology changes) {}
