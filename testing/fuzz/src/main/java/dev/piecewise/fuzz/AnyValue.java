package dev.piecewise.fuzz;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Makes some value of a record's type, so that the seeds hold every type that a codec knows. */
public record AnyValue(Random random, List<Interface<?>> faces) {
  private static final int MOST_DEPTH = 6;

  /** Empty if a constructor refused what it was offered. */
  public Optional<Object> of(Class<?> type) {
    try {
      return Optional.ofNullable(make(type, 0));
    } catch (ReflectiveOperationException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private Object make(Type type, int depth) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      Type raw = generic.getRawType();
      if (raw == List.class || raw == Set.class || raw == Optional.class || raw == Map.class) {
        Object first = make(arguments[0], depth + 1);
        Object last = make(arguments[arguments.length - 1], depth + 1);
        return first == null || last == null ? null : holding(raw, first, last);
      }
      return make(raw, depth);
    }
    if (!(type instanceof Class<?> plain) || depth > MOST_DEPTH) {
      return null;
    }
    if (plain == Ref.class) {
      return pick(faces).at(random.nextInt(3), "7");
    } else if (plain.isEnum()) {
      return pick(List.of(plain.getEnumConstants()));
    } else if (plain.isSealed()) {
      return make(pick(List.of(plain.getPermittedSubclasses())), depth + 1);
    }
    return plain.isRecord() ? construct(plain, depth) : scalar(plain);
  }

  private static Object holding(Type container, Object first, Object last) {
    if (container == Map.class) {
      return Map.of(first, last);
    } else if (container == Set.class) {
      return Set.of(first);
    }
    return container == List.class ? List.of(first, last) : Optional.of(first);
  }

  private Object construct(Class<?> type, int depth) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    var parts = new Object[components.length];
    for (int at = 0; at < parts.length; at++) {
      parts[at] = make(components[at].getGenericType(), depth + 1);
    }
    var constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(parts);
  }

  private Object scalar(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "int", "Integer" -> Integer.valueOf(random.nextInt(4));
      case "long", "Long" -> Long.valueOf(random.nextInt(1000));
      case "double", "Double" -> Double.valueOf(random.nextDouble());
      case "boolean", "Boolean" -> Boolean.valueOf(random.nextBoolean());
      case "String" -> "text";
      case "Bytes", "Object" -> Bytes.of("bytes");
      default -> null;
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
