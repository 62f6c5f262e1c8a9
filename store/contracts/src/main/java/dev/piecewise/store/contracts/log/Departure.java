package dev.piecewise.store.contracts.log;

/** No request for members has named this node from this epoch on. */
public record Departure(int node, long epoch) {}
