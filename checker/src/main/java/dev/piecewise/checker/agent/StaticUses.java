package dev.piecewise.checker.agent;

/**
 * Is told of the static fields that watched code uses outside initializers, by their full names.
 */
public interface StaticUses {
  /** Takes note of a read if it knows the field already, and returns whether it does. */
  boolean readAgain(String field);

  void read(String field, Object value);

  void written(String field);
}
