package dev.piecewise.checker.agent;

/**
 * The checker's copy of a set or map that promises no order. The copy has a fixed order, so it must
 * tell when that of the original was up to the JVM. A set must also call {@link
 * NondeterminismDetector#iterates} whenever it is iterated.
 */
public interface UnorderedStandIn {
  /** Whether the original's order would be up to the JVM, however its keys hash. */
  boolean hasJvmOrder();

  /** It has been filled in an order that was up to the JVM. */
  default void takeJvmOrder() {}
}
