package dev.piecewise.checker.agent;

/**
 * Is told of the static fields that watched code uses outside initializers, by their full names.
 */
public interface StaticUses {
  /** Whether it has been told of this one, so that further reads are no news. */
  boolean has(String field);

  void read(String field, Object value);

  void written(String field);
}
