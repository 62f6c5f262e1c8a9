package dev.piecewise.checker.value;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the names of a constant. */
final class StaticFields {
  private StaticFields() {}

  /** Looks in the nests of the object's class and its superclasses, other than the JDK's. */
  static Set<Field> holding(Object object) {
    if (!ClassLayout.of(object).equalsOnlyItself()) {
      return Set.of();
    }
    return Stream.<Class<?>>iterate(object.getClass(), Objects::nonNull, Class::getSuperclass)
        .filter(type -> type.getClassLoader() != null)
        .flatMap(type -> Stream.of(type.getNestMembers()))
        .flatMap(StaticFields::declaredBy)
        .filter(field -> holds(field, object))
        .collect(Collectors.toSet());
  }

  private static Stream<Field> declaredBy(Class<?> type) {
    try {
      return Stream.of(type.getDeclaredFields());
    } catch (LinkageError _) {
      return Stream.empty(); // The type of one is missing from the class path.
    }
  }

  private static boolean holds(Field field, Object object) {
    try {
      return Modifier.isStatic(field.getModifiers())
          && field.getType().isInstance(object)
          && field.trySetAccessible()
          && Values.isSame(field.get(null), object);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(field + " was made accessible", impossible);
    }
  }
}
