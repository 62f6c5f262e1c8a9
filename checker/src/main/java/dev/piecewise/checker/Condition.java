package dev.piecewise.checker;

import java.util.function.Predicate;

/** A named predicate on states. */
public record Condition(String name, Predicate<View> predicate) {}
