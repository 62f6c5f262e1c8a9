/**
 * Checks a cluster's recording against the plan's log, shard and placement models. Here are the
 * guides that steer those models, and the reading of the state from which they start.
 */
package dev.piecewise.store.proof.conform;
