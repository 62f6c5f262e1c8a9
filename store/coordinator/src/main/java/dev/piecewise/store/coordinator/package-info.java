/**
 * Drives transactions across shards, and keeps nothing durable. {@link
 * dev.piecewise.store.coordinator.Coordinator} turns each command into an {@code Errand}, which is
 * a series of {@code Question}s. Each is put to the shards in a {@code Round}, over {@code Routes}.
 */
package dev.piecewise.store.coordinator;
