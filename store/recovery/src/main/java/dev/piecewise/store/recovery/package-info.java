/** A node's part in {@code recover}: what its replicas hold, and forced restarts. */
package dev.piecewise.store.recovery;
