package dev.piecewise.checker.agent;

import java.util.Set;

/**
 * Is told of the static fields that watched code uses outside initializers, by their full names.
 */
public interface StaticUses {
  /** Takes note of a read if it knows the field already, and returns whether it does. */
  boolean readAgain(String field);

  /** Returns the classes whose fields the value can reach by reflection. */
  Set<Class<?>> read(String field, Object value);

  void written(String field);

  boolean compares(Class<?> type);

  /**
   * The static fields of an initialized class may change with no hook. Returns as {@link #read}
   * does.
   */
  Set<Class<?>> compare(Class<?> type);

  /** Code of a class has run that has no other hook. */
  void enteredUnwatched(Class<?> type);
}
