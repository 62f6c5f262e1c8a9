package dev.piecewise.checker.value;

import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What can be done with any deeply immutable value: test, order, print and rewrite it. */
public final class Values {
  private static final Class<?> PART_OF_A_LIST = List.of(0).subList(0, 0).getClass();

  private Values() {}

  /** The class of some part that is not immutable, or null if this is a value. */
  public static Class<?> mutablePart(Object value) {
    return obstacle(value, true);
  }

  /** Whether a state takes this for the same as an equal object, though {@code ==} may not. */
  public static boolean lacksIdentity(Object object) {
    return object != null
        && switch (ClassLayout.of(object).kind) {
          case RECORD, OPTIONAL, FIXED_LIST, FIXED_SET, FIXED_MAP -> true;
          case ATOM -> !JdkTypes.isCanonical(object);
          default -> false;
        };
  }

  /** Whether this is a value with nothing inside whose order is left open. */
  static boolean isPlain(Object value) {
    return obstacle(value, false) == null;
  }

  private static Class<?> obstacle(Object value, boolean allowUnordered) {
    if (value == null) {
      return null;
    }
    ClassLayout classLayout = ClassLayout.of(value);
    if (classLayout.flat) {
      return null;
    }
    boolean immutable =
        switch (classLayout.kind) {
          case RECORD, OPTIONAL, FIXED_LIST -> true;
          case FIXED_SET, FIXED_MAP -> allowUnordered;
          default -> false;
        };
    if (!immutable) {
      return classLayout.type;
    }
    Object[] parts =
        classLayout.kind == ClassLayout.Kind.RECORD
            ? classLayout.read(value)
            : parts(value, classLayout).toArray();
    for (Object part : parts) {
      Class<?> found = obstacle(part, allowUnordered);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  /** The parts of an immutable object, in a fixed order. A map's keys and values alternate. */
  static List<?> parts(Object value, ClassLayout classLayout) {
    return switch (classLayout.kind) {
      case RECORD, LAMBDA -> Arrays.asList(classLayout.read(value));
      case OPTIONAL ->
          ((Optional<?>) value).isEmpty() ? List.of() : List.of(((Optional<?>) value).get());
      case FIXED_LIST -> (List<?>) value;
      case FIXED_SET -> sorted((Set<?>) value);
      case FIXED_MAP -> {
        var map = (Map<?, ?>) value;
        var parts = new ArrayList<>();
        for (Object key : sorted(map.keySet())) {
          parts.add(key);
          parts.add(map.get(key));
        }
        yield parts;
      }
      default -> List.of();
    };
  }

  /** Whether this is an immutable collection that may be asked for null, as List.of may not. */
  static boolean toleratesNull(Object value) {
    if (isFromCollections(value) || !(value instanceof List<?> list)) {
      return isFromCollections(value);
    }
    if (value.getClass() != PART_OF_A_LIST) {
      for (int at = 0; at < list.size(); at++) {
        if (list.get(at) == null) {
          return true;
        }
      }
      return !isSame(List.copyOf(list), list);
    }
    try {
      return list.indexOf(null) < list.size();
    } catch (NullPointerException _) {
      return false;
    }
  }

  /** These also allow mutators that change nothing. */
  private static boolean isFromCollections(Object value) {
    return value.getClass().getName().startsWith("java.util.Collections$");
  }

  /** Whether two equal lists of values hold immutable collections that throw in the same cases. */
  public static boolean areEquallyStrict(List<?> left, List<?> right) {
    for (int at = 0; at < left.size(); at++) {
      Object one = left.get(at);
      Object other = right.get(at);
      if (isSame(one, other) || one instanceof ObjectSnapshot.Open || ClassLayout.of(one).flat) {
        continue;
      }
      if ((one instanceof Collection<?> || one instanceof Map<?, ?>)
          && (toleratesNull(one) != toleratesNull(other)
              || isFromCollections(one) != isFromCollections(other))) {
        return false;
      }
      if (!areEquallyStrict(parts(one, ClassLayout.of(one)), parts(other, ClassLayout.of(other)))) {
        return false;
      }
    }
    return true;
  }

  /** In how many of their parts two values of one class agree. */
  public static int countEqualParts(Object one, Object other) {
    List<?> mine = parts(one, ClassLayout.of(one));
    List<?> theirs = parts(other, ClassLayout.of(other));
    int equal = 0;
    for (int at = 0; at < Math.min(mine.size(), theirs.size()); at++) {
      equal += Objects.equals(mine.get(at), theirs.get(at)) ? 1 : 0;
    }
    return equal;
  }

  static boolean isSame(Object one, Object other) {
    return one == other;
  }

  /** The reverse of {@link #parts}. Sets and maps iterate backwards if asked to. */
  static Object assemble(
      ClassLayout.Kind kind,
      ClassLayout classLayout,
      List<Object> parts,
      boolean toleratesNull,
      boolean backwards) {
    if (toleratesNull) {
      return tolerant(kind, parts);
    }
    return switch (kind) {
      case RECORD, LAMBDA -> classLayout.construct(parts.toArray());
      case OPTIONAL -> parts.stream().findFirst();
      case FIXED_LIST -> List.copyOf(parts);
      case FIXED_SET -> new UnorderedCollections.FixedSet(backwards ? parts.reversed() : parts);
      case FIXED_MAP -> {
        var map = new UnorderedCollections.MutableMap();
        fill(map, parts, backwards);
        yield new UnorderedCollections.FixedMap(map);
      }
      default -> throw new IllegalArgumentException(kind + " is not assembled from parts");
    };
  }

  /** Such sets and maps have at most one entry, so they need no stand-in. */
  private static Object tolerant(ClassLayout.Kind kind, List<Object> parts) {
    return switch (kind) {
      case FIXED_SET ->
          parts.isEmpty() ? Collections.emptySet() : Collections.singleton(parts.getFirst());
      case FIXED_MAP ->
          parts.isEmpty()
              ? Collections.emptyMap()
              : Collections.singletonMap(parts.getFirst(), parts.getLast());
      default -> parts.stream().toList();
    };
  }

  static void fill(Map<Object, Object> map, List<Object> parts, boolean backwards) {
    for (int done = 0; done < parts.size(); done += 2) {
      int at = backwards ? parts.size() - 2 - done : done;
      map.put(parts.get(at), parts.get(at + 1));
    }
  }

  static List<Object> sorted(Collection<?> values) {
    var list = new ArrayList<Object>(values);
    list.sort(Values::compare);
    return list;
  }

  /** A total order on values that is the same in every JVM. */
  @SuppressWarnings("unchecked")
  public static int compare(Object left, Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    ClassLayout classLayout = ClassLayout.of(left);
    ClassLayout other = ClassLayout.of(right);
    if (classLayout.kind != other.kind) {
      return classLayout.kind.compareTo(other.kind);
    }
    if (classLayout != other
        && (classLayout.kind == ClassLayout.Kind.ATOM
            || classLayout.kind == ClassLayout.Kind.RECORD)) {
      return classLayout.type.getName().compareTo(other.type.getName());
    }
    if (classLayout.kind == ClassLayout.Kind.ATOM) {
      return left instanceof Comparable<?> comparable
          ? ((Comparable<Object>) comparable).compareTo(right)
          : left.toString().compareTo(right.toString());
    }
    return Arrays.compare(
        parts(left, classLayout).toArray(), parts(right, other).toArray(), Values::compare);
  }

  /** One line that is the same in every JVM, whatever the value's own {@code toString} does. */
  public static String render(Object value) {
    if (value == null) {
      return "null";
    } else if (value instanceof String text) {
      return '"'
          + text.replace("\\", "\\\\")
              .replace("\"", "\\\"")
              .replace("\n", "\\n")
              .replace("\r", "\\r")
          + '"';
    } else if (value instanceof Enum<?> constant) {
      return constant.name();
    }
    ClassLayout classLayout = ClassLayout.of(value);
    List<String> parts = parts(value, classLayout).stream().map(Values::render).toList();
    return switch (classLayout.kind) {
      case ATOM -> value.toString();
      case RECORD ->
          classLayout.type.getSimpleName()
              + (parts.isEmpty()
                  ? ""
                  : join(
                      parts.size(),
                      at -> classLayout.fields[at].getName() + "=" + parts.get(at),
                      "(",
                      ")"));
      case OPTIONAL -> parts.isEmpty() ? "none" : parts.getFirst();
      case FIXED_LIST -> join(parts.size(), parts::get, "[", "]");
      case FIXED_SET -> join(parts.size(), parts::get, "{", "}");
      case FIXED_MAP ->
          join(parts.size() / 2, at -> parts.get(2 * at) + ": " + parts.get(2 * at + 1), "{", "}");
      default -> "<" + classLayout.type.getSimpleName() + ">";
    };
  }

  /** A value's class, with the variants that it holds of sealed types, enums and booleans. */
  public static String variantOf(Object value) {
    if (value instanceof Enum<?> || value instanceof Boolean || value instanceof String) {
      return render(value);
    }
    ClassLayout classLayout = ClassLayout.of(value);
    var variants = new StringJoiner(", ", "(", ")").setEmptyValue("");
    for (int at = 0;
        classLayout.kind == ClassLayout.Kind.RECORD && at < classLayout.fields.length;
        at++) {
      Class<?> type = classLayout.fields[at].getType();
      Object part = classLayout.get(value, at);
      if (part != null && (type.isSealed() || type.isEnum() || type == boolean.class)) {
        variants.add(
            (type == boolean.class ? classLayout.fields[at].getName() + "=" : "")
                + variantOf(part));
      }
    }
    return classLayout.type.getSimpleName() + variants;
  }

  private static String join(int count, IntFunction<String> part, String open, String close) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(", ", open, close));
  }

  /** Visits each reference inside a value. */
  public static void forEachRef(Object value, Consumer<Ref<?>> visitor) {
    if (value instanceof Ref<?> ref) {
      visitor.accept(ref);
    } else if (value != null && ClassLayout.of(value).kind != ClassLayout.Kind.ATOM) {
      for (Object part : parts(value, ClassLayout.of(value)).toArray()) {
        forEachRef(part, visitor);
      }
    }
  }

  /** The same value with each reference replaced. */
  public static Object replaceRefs(Object value, UnaryOperator<Ref<?>> replacement) {
    if (value instanceof Ref<?> ref) {
      return replacement.apply(ref);
    } else if (value == null || ClassLayout.of(value).kind == ClassLayout.Kind.ATOM) {
      return value;
    }
    ClassLayout classLayout = ClassLayout.of(value);
    var parts = new ArrayList<>();
    parts(value, classLayout).forEach(part -> parts.add(replaceRefs(part, replacement)));
    return assemble(classLayout.kind, classLayout, parts, toleratesNull(value), false);
  }

  /** How {@link #render} begins for a record, which is cheap to tell. Empty for other values. */
  public static String nameOfRecord(Object value) {
    return value instanceof Record && ClassLayout.of(value).kind == ClassLayout.Kind.RECORD
        ? value.getClass().getSimpleName()
        : "";
  }
}
