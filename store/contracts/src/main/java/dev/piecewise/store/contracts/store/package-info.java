/**
 * What a connection sees of the cluster: one atomic, strictly serializable store with exactly-once
 * ids, reached through any coordinator on its own node.
 */
package dev.piecewise.store.contracts.store;
