/**
 * Placement: a replicated {@link dev.piecewise.store.placement.PlacementDirectory} that logs each
 * change and drives it, and on every node a {@link dev.piecewise.store.placement.NodeAgent} that
 * makes the node's replicas match the topology. Neither is on the path of a transaction.
 */
package dev.piecewise.store.placement;
