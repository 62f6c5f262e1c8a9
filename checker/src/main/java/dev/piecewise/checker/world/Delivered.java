package dev.piecewise.checker.world;

/**
 * A remote message that has been delivered.
 *
 * @param step the index of the delivery among its run's steps
 */
public record Delivered(Ready message, int step) {}
