package dev.piecewise.checker.rules;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The settings that are drawn for one random run. Each follows from the number and the setting's
 * name, so all machines of the run agree, and a trace needs only the number.
 */
public record Draw(int number) {
  private record Shape(List<Method> accessors, Constructor<?> constructor) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          List<Method> accessors =
              Stream.of(type.getRecordComponents()).map(RecordComponent::getAccessor).toList();
          Class<?>[] types = accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new);
          try {
            return new Shape(accessors, type.getDeclaredConstructor(types));
          } catch (NoSuchMethodException e) {
            throw new LinkageError("a record has a canonical constructor", e);
          }
        }
      };

  /** One of the values that a setting may have. */
  public <T> T oneOf(String setting, List<T> values) {
    long mixed = (number * 0x9E3779B97F4A7C15L + setting.hashCode()) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
    return values.get((int) ((mixed >>> 33) % values.size()));
  }

  /**
   * A public record of settings in which each {@code int} and {@code long}, in nested records too,
   * is that of any one of the samples. All else is as in the first.
   */
  @SuppressWarnings("unchecked") // It is of the first sample's class.
  public <R extends Record> R mixOf(List<R> samples) {
    try {
      return (R) mix("", samples);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot mix " + samples, e);
    }
  }

  private Object mix(String path, List<?> samples) throws ReflectiveOperationException {
    Object first = samples.getFirst();
    if (!(first instanceof Record)) {
      return first instanceof Integer || first instanceof Long ? oneOf(path, samples) : first;
    }
    Shape shape = SHAPES.get(first.getClass());
    var values = new ArrayList<Object>();
    for (Method accessor : shape.accessors()) {
      var offered = new ArrayList<Object>();
      for (Object sample : samples) {
        offered.add(accessor.invoke(sample));
      }
      values.add(mix(path + "." + accessor.getName(), offered));
    }
    return shape.constructor().newInstance(values.toArray());
  }
}
