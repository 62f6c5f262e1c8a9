/** The real coordinator, checked against models of the shards. */
package dev.piecewise.store.coordinator.checks;
