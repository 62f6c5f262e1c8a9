package dev.piecewise.store.identity.quorum;

/**
 * What was decided when a cluster was founded. A witness serves one founding.
 *
 * @param details any text that the cluster's nodes must agree on
 */
public record Founding(String id, String details) {}
