package dev.piecewise.checker.value;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an object leads to, only so as to tell later whether that has changed. Unlike an {@link
 * ObjectSnapshot} it takes any graph, of any depth, and calls no constructor.
 */
public final class ReachableContents {
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(
                  type, it -> it.getClassLoader() != null, Class::getSuperclass)
              .flatMap(it -> Stream.of(it.getDeclaredFields()))
              .filter(field -> !Modifier.isStatic(field.getModifiers()) && !cachesHashCode(field))
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  private final List<Object> tokens = new ArrayList<>();
  private boolean mayChange;

  public ReachableContents(Object root) {
    var parts = new ArrayList<>();
    parts.add(root);
    var places = new IdentityHashMap<Object, Integer>();
    for (int at = 0; at < parts.size(); at++) {
      Object part = parts.get(at);
      if (part == null
          || (ClassLayout.of(part).kind == ClassLayout.Kind.ATOM && !(part instanceof Enum<?>))) {
        tokens.add(part);
      } else if (places.putIfAbsent(part, at) != null) {
        tokens.add(new ObjectSnapshot.Again(places.get(part)));
      } else {
        tokens.add(part instanceof Enum<?> ? part : part.getClass());
        try {
          addParts(part, parts);
        } catch (RuntimeException | IllegalAccessException e) {
          tokens.add(e.getClass()); // Another thread may be changing it.
        }
        tokens.add(parts.size());
      }
    }
  }

  private void addParts(Object object, List<Object> parts) throws IllegalAccessException {
    ClassLayout layout = ClassLayout.of(object);
    if (layout.kind == ClassLayout.Kind.LOGGER) {
      return;
    }
    if (layout.type.getClassLoader() != null && !layout.type.isArray()) {
      addFields(object, parts);
      return;
    }
    mayChange |= layout.isMutable();
    if (layout.type.isArray()) {
      for (int at = 0; at < Array.getLength(object); at++) {
        parts.add(Array.get(object, at));
      }
    } else if (object instanceof Map<?, ?> map) {
      parts.addAll(map.keySet());
      parts.addAll(map.values());
    } else if (object instanceof Collection<?> elements) {
      parts.addAll(elements);
    } else if (object instanceof Optional<?> optional) {
      parts.add(optional.orElse(null));
    } else if (layout.kind == ClassLayout.Kind.CLONEABLE) {
      parts.add(object.toString());
    } else if (layout.fields.length > 0) {
      parts.addAll(Arrays.asList(layout.read(object)));
    }
  }

  private void addFields(Object object, List<Object> parts) throws IllegalAccessException {
    for (Field field : FIELDS.get(object.getClass())) {
      mayChange |= !Modifier.isFinal(field.getModifiers());
      parts.add(field.get(object));
    }
  }

  private static boolean cachesHashCode(Field field) {
    return field.getType() == int.class && field.getName().matches("(?i).*hash(code)?");
  }

  public boolean mayChange() {
    return mayChange;
  }

  /** How much work it was to list. */
  public int size() {
    return tokens.size();
  }

  public boolean isSameAs(ReachableContents other) {
    return tokens.equals(other.tokens);
  }
}
