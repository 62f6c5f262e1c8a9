package dev.piecewise.runtime.codec;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodType.methodType;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A record: a field for each component that is not zero or null, in order. The fields' numbers pass
 * over those that are retired.
 *
 * <p>Its {@link FieldHandles} are joined into one method handle for writing and one for reading.
 * The JIT compiler makes of each what a code generator would have written, with no boxing and no
 * dispatch.
 */
final class RecordSerializer implements TypeSerializer {
  private final Class<?> type;
  private final int number;
  private final RecordComponent[] components;
  private final int[] fields;

  /** From (out, record) to nothing. */
  private MethodHandle writer;

  /** From (in, depth) to the record. */
  private MethodHandle reader;

  RecordSerializer(Class<?> type, int number, Set<Integer> retired) {
    this.number = number;
    this.type = type;
    this.components = type.getRecordComponents();
    this.fields =
        IntStream.iterate(FIRST_FIELD, field -> field + 1)
            .filter(field -> !retired.contains(field))
            .limit(components.length)
            .toArray();
  }

  int fieldOf(int component) {
    return component < 0 ? TYPE_FIELD : fields[component];
  }

  /** Takes its components' shapes. Comes after construction, since it may be among them. */
  void define(List<TypeSerializer> shapes) {
    try {
      writer = MethodHandles.empty(methodType(void.class, CodedOutputStream.class, Object.class));
      reader = dropArguments(constructor(), shapes.size(), CodedInputStream.class, int.class);
      // What is folded in last runs first.
      for (int i = shapes.size() - 1; i >= 0; i--) {
        Class<?> part = components[i].getType();
        MethodHandle write = FieldHandles.writer(fields[i], part, shapes.get(i));
        writer = foldArguments(writer, filterArguments(write, 1, getter(components[i])));
        reader = foldArguments(reader, i, FieldHandles.reader(fields[i], part, shapes.get(i)));
        for (int retired = fields[i] - 1; retired > fieldOf(i - 1); retired--) {
          reader = foldArguments(reader, i, FieldHandles.skipper(retired));
        }
      }
      reader = reader.asType(reader.type().changeReturnType(Object.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot look inside " + type, e);
    }
  }

  private MethodHandle constructor() throws ReflectiveOperationException {
    Constructor<?> canonical =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    canonical.setAccessible(true);
    return MethodHandles.lookup().unreflectConstructor(canonical).asFixedArity();
  }

  private MethodHandle getter(RecordComponent component) throws ReflectiveOperationException {
    Field field = type.getDeclaredField(component.getName());
    field.setAccessible(true);
    return MethodHandles.lookup()
        .unreflectGetter(field)
        .asType(methodType(component.getType(), Object.class));
  }

  @Override
  public String spelling() {
    return "#" + number;
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    try {
      writer.invokeExact(out, value);
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("no writer throws this", e);
    }
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    in.readTag();
    Object value;
    try {
      value = (Object) reader.invokeExact(in, depth);
    } catch (IOException | MalformedValue | VirtualMachineError e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedValue(type.getName() + " refuses its components", e);
    }
    skipLaterFields(in);
    return value;
  }

  private void skipLaterFields(CodedInputStream in) throws IOException {
    for (int tag = in.getLastTag(); !TypeSerializer.isEnd(tag); tag = in.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) <= fieldOf(components.length - 1)) {
        throw new MalformedValue(type.getName() + " has a field out of place");
      }
      in.skipField(tag);
    }
  }
}
