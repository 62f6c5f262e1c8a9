package dev.piecewise.runtime.codec;

import static java.lang.invoke.MethodType.methodType;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;

/** A record: a field for each component that is not zero or null. */
final class RecordShape implements Shape {
  private final Class<?> type;
  private final MethodHandle constructor;
  private final MethodHandle[] getters;
  private final Object[] absent;
  private final Shape[] shapes;

  RecordShape(Class<?> type) {
    this.type = type;
    RecordComponent[] components = type.getRecordComponents();
    int count = components.length;
    getters = new MethodHandle[count];
    absent = new Object[count];
    shapes = new Shape[count];
    var types = new Class<?>[count];
    try {
      for (int i = 0; i < count; i++) {
        types[i] = components[i].getType();
        absent[i] = Array.get(Array.newInstance(types[i], 1), 0);
        Field field = type.getDeclaredField(components[i].getName());
        field.setAccessible(true);
        getters[i] =
            MethodHandles.lookup()
                .unreflectGetter(field)
                .asType(methodType(Object.class, Object.class));
      }
      Constructor<?> canonical = type.getDeclaredConstructor(types);
      canonical.setAccessible(true);
      constructor =
          MethodHandles.lookup()
              .unreflectConstructor(canonical)
              .asFixedArity()
              .asSpreader(Object[].class, count)
              .asType(methodType(Object.class, Object[].class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot look inside " + type, e);
    }
  }

  /** Comes after construction, since a record may contain its own type. */
  void define(int component, Shape shape) {
    shapes[component] = shape;
  }

  @Override
  public String spelling() {
    return type.getName();
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    for (int i = 0; i < shapes.length; i++) {
      Object part = component(value, i);
      if (part != null && (absent[i] == null || !absent[i].equals(part))) {
        Shape.writeField(out, FIRST_FIELD + i, shapes[i], part);
      }
    }
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    Object[] parts = absent.clone();
    for (int tag = in.readTag(); !Shape.isEnd(tag); tag = in.readTag()) {
      int i = WireFormat.getTagFieldNumber(tag) - FIRST_FIELD;
      if (i >= 0 && i < shapes.length) {
        parts[i] = Shape.readField(in, tag, shapes[i], depth);
      } else {
        in.skipField(tag);
      }
    }
    return construct(parts);
  }

  private Object component(Object value, int index) {
    try {
      return (Object) getters[index].invokeExact(value);
    } catch (Throwable e) {
      throw new IllegalArgumentException(value.getClass() + " is not a " + type, e);
    }
  }

  private Object construct(Object[] parts) {
    try {
      return (Object) constructor.invokeExact(parts);
    } catch (VirtualMachineError e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedValue(type.getName() + " refuses its components", e);
    }
  }
}
