package dev.piecewise.checker.value;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Any object as rows of text, each named by its path, so that two states compare row by row. */
public final class ObjectDump {
  /** A value that is longer than this is taken apart. */
  private static final int LONGEST_ROW = 60;

  /** Parts often point to each other. Each is drawn once, at the shortest path that leads to it. */
  private final IdentityHashMap<Object, String> homes = new IdentityHashMap<>();

  private final Map<String, String> rows = new LinkedHashMap<>();

  private ObjectDump() {}

  /** Every path begins with {@code name}, which may be empty. */
  public static Map<String, String> of(String name, Object whole) {
    var objectDump = new ObjectDump();
    objectDump.findHomes(name, whole);
    objectDump.draw(name, whole);
    return objectDump.rows;
  }

  private void findHomes(String name, Object whole) {
    homes.put(whole, name);
    for (var waiting = new ArrayDeque<>(List.of(whole)); !waiting.isEmpty(); ) {
      Object object = waiting.remove();
      partsOf(homes.get(object), object)
          .forEach(
              (path, part) -> {
                if (Values.mutablePart(part) != null && homes.putIfAbsent(part, path) == null) {
                  waiting.add(part);
                }
              });
    }
  }

  private void draw(String path, Object object) {
    boolean value = Values.mutablePart(object) == null;
    if (!value
        && !(path.equals(homes.get(object))
            && ClassLayout.of(object).kind != ClassLayout.Kind.LAMBDA)) {
      return;
    }
    Map<String, Object> parts = partsOf(path, object);
    String whole = value ? Values.render(object) : inOneRow(object, parts);
    if (whole != null && (parts.isEmpty() || whole.length() <= LONGEST_ROW)) {
      rows.put(path, whole);
    } else {
      parts.forEach(this::draw);
    }
  }

  /** Null for an object that needs several. */
  private static String inOneRow(Object object, Map<String, Object> parts) {
    if (object instanceof Map<?, ?>) {
      return parts.isEmpty() ? "{}" : null;
    } else if (object instanceof Collection<?> || object.getClass().isArray()) {
      List<Object> members = parts.values().stream().toList();
      return Values.mutablePart(members) == null ? Values.render(members) : null;
    }
    return ClassLayout.of(object).kind == ClassLayout.Kind.CLONEABLE ? object.toString() : null;
  }

  private static Map<String, Object> partsOf(String path, Object object) {
    var parts = new LinkedHashMap<String, Object>();
    switch (object) {
      case null -> {}
      case Map<?, ?> map ->
          inOrder(map.keySet())
              .forEach(key -> parts.put(path + "[" + Values.render(key) + "]", map.get(key)));
      case Set<?> set -> number(path, inOrder(set), parts);
      case Collection<?> members -> number(path, members, parts);
      case Optional<?> optional -> number(path, optional.stream().toList(), parts);
      default -> {
        ClassLayout classLayout = ClassLayout.of(object);
        if (classLayout.kind == ClassLayout.Kind.ARRAY) {
          IntStream indices = IntStream.range(0, Array.getLength(object));
          number(path, indices.mapToObj(index -> Array.get(object, index)).toList(), parts);
        }
        for (int at = 0;
            classLayout.kind != ClassLayout.Kind.LAMBDA && at < classLayout.fields.length;
            at++) {
          String field = classLayout.fields[at].getName();
          parts.put(path.isEmpty() ? field : path + "." + field, classLayout.get(object, at));
        }
      }
    }
    return parts;
  }

  private static Collection<?> inOrder(Set<?> set) {
    return set.stream().allMatch(each -> Values.mutablePart(each) == null)
        ? Values.sorted(set)
        : set;
  }

  private static void number(String path, Collection<?> members, Map<String, Object> into) {
    members.forEach(member -> into.put(path + "[" + into.size() + "]", member));
  }
}
