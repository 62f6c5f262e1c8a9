package dev.piecewise.runtime.codec;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A record: a field for each component that is not zero or null, in order. The fields' numbers pass
 * over those that are retired. Its code is generated at its first use, so a start pays only for the
 * types that it needs.
 */
final class RecordSerializer implements TypeSerializer {
  /** The records whose code this thread is generating, one within the other. */
  private static final ThreadLocal<List<RecordSerializer>> compiling =
      ThreadLocal.withInitial(ArrayList::new);

  record Component(String name, Class<?> type, int field, TypeSerializer shape) {
    int tag() {
      return Tags.of(field, shape.wireType());
    }

    /** The type as which generated code holds it. Only whole numbers and booleans are unboxed. */
    Class<?> carrier() {
      return type.isPrimitive() && shape.wireType() == Tags.VARINT ? type : Object.class;
    }
  }

  private final Class<?> type;
  private final int number;
  private final Set<Integer> retired;
  private final List<Component> components = new ArrayList<>();

  /** It has no state, so racing threads may each generate their own. */
  private RecordCode generated;

  RecordSerializer(Class<?> type, int number, Set<Integer> retired) {
    this.number = number;
    this.type = type;
    this.retired = retired;
  }

  /**
   * Takes the next component, and returns its field. This comes after construction, since the
   * record may be among its own components.
   */
  int add(RecordComponent component, TypeSerializer shape) {
    int field = components.isEmpty() ? FIRST_FIELD : components.getLast().field() + 1;
    while (retired.contains(field)) {
      field++;
    }
    components.add(new Component(component.getName(), component.getType(), field, shape));
    return field;
  }

  @Override
  public String spelling() {
    return "#" + number;
  }

  @Override
  public ValueCode code() {
    return compiling.get().contains(this) ? this : compiled();
  }

  RecordCode compiled() {
    RecordCode known = generated;
    return known != null ? known : generate();
  }

  private RecordCode generate() {
    compiling.get().add(this);
    try {
      RecordCode made = new RecordCompiler(type, components).compile(number);
      generated = made;
      return made;
    } finally {
      compiling.get().removeLast();
    }
  }

  @Override
  public void write(WireOutput out, Object value) {
    compiled().write(out, value);
  }

  @Override
  public Object read(WireInput in) {
    return compiled().read(in);
  }
}
