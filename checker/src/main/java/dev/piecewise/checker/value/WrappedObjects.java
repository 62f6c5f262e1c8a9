package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.Agent;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the user's objects to which the JDK's wrappers pass their calls: the map behind a view, the
 * comparator of a sorted set, the base of a clock, the handler of a proxy.
 */
final class WrappedObjects {
  private static final List<Class<?>> WRAPPERS =
      List.of(Collection.class, Map.class, Comparator.class, InstantSource.class, Proxy.class);

  /** The references that a wrapper, or a function, has from the JDK's classes. Others have none. */
  private static final ClassValue<List<Field>> LINKS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          if (!type.isHidden() && WRAPPERS.stream().noneMatch(it -> it.isAssignableFrom(type))) {
            return List.of();
          }
          return Stream.<Class<?>>iterate(type, each -> each != Object.class, Class::getSuperclass)
              .filter(each -> each.getClassLoader() == null)
              .flatMap(WrappedObjects::referencesOf)
              .toList();
        }
      };

  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());

  private static Stream<Field> referencesOf(Class<?> type) {
    Agent.open(type);
    return Stream.of(type.getDeclaredFields())
        .filter(it -> !Modifier.isStatic(it.getModifiers()) && !it.getType().isPrimitive())
        .filter(Field::trySetAccessible);
  }

  /** Those behind an object, through any number of wrappers that no earlier call has met. */
  List<Object> behind(Object object) {
    var found = new ArrayList<>();
    var wrappers = new ArrayList<>(List.of(object));
    while (!wrappers.isEmpty()) {
      Object wrapper = wrappers.removeLast();
      List<Field> links = LINKS.get(wrapper.getClass());
      if (links.isEmpty() || !seen.add(wrapper)) {
        continue;
      }
      for (Field link : links) {
        Object target = read(link, wrapper);
        if (target != null) {
          (target.getClass().getClassLoader() == null ? wrappers : found).add(target);
        }
      }
    }
    return found;
  }

  private static Object read(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new AssertionError("it was made accessible", e);
    }
  }
}
