package dev.piecewise.runtime.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.lang.invoke.MethodHandles.explicitCastArguments;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodType.methodType;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.util.Arrays;

/**
 * Method handles for one component of a record. Whole numbers and booleans all travel as a long.
 *
 * <p>A reader finds the next tag already read. If that is its own, it takes the value and reads the
 * tag after it. Otherwise its field is absent.
 */
final class FieldHandles {
  private FieldHandles() {}

  /** From (out, component) to nothing. */
  static MethodHandle writer(int field, Class<?> type, TypeSerializer typeSerializer)
      throws ReflectiveOperationException {
    return explicitCastArguments(
        isWhole(type) ? bound("writeWhole", field) : bound("writeValue", field, typeSerializer),
        methodType(void.class, CodedOutputStream.class, type));
  }

  /** From (in, depth) to the component. */
  static MethodHandle reader(int field, Class<?> type, TypeSerializer typeSerializer)
      throws ReflectiveOperationException {
    var wanted = methodType(type, CodedInputStream.class, int.class);
    if (isWhole(type)) {
      return explicitCastArguments(
          MethodHandles.dropArguments(bound("readWhole", field), 1, int.class), wanted);
    }
    Object absent =
        typeSerializer instanceof ContainerSerializer container
            ? container.empty()
            : Array.get(Array.newInstance(type, 1), 0);
    return bound("readValue", field, typeSerializer, absent).asType(wanted);
  }

  /** From (in, depth) to nothing: passes over a retired field. */
  static MethodHandle skipper(int field) throws ReflectiveOperationException {
    return MethodHandles.dropArguments(bound("skip", field), 1, int.class);
  }

  static void skip(int field, CodedInputStream in) throws IOException {
    int tag = in.getLastTag();
    if (WireFormat.getTagFieldNumber(tag) == field && !TypeSerializer.isEnd(tag)) {
      in.skipField(tag);
      in.readTag();
    }
  }

  static void writeWhole(int field, CodedOutputStream out, long number) throws IOException {
    if (number != 0) {
      out.writeSInt64(field, number);
    }
  }

  static void writeValue(
      int field, TypeSerializer typeSerializer, CodedOutputStream out, Object value)
      throws IOException {
    if (value != null) {
      TypeSerializer.writeField(out, field, typeSerializer, value);
    }
  }

  static long readWhole(int field, CodedInputStream in) throws IOException {
    if (in.getLastTag() != TypeSerializer.tag(field, WIRETYPE_VARINT)) {
      return 0;
    }
    long number = in.readSInt64();
    in.readTag();
    return number;
  }

  static Object readValue(
      int field, TypeSerializer typeSerializer, Object absent, CodedInputStream in, int depth)
      throws IOException {
    int tag = in.getLastTag();
    if (WireFormat.getTagFieldNumber(tag) != field || TypeSerializer.isEnd(tag)) {
      return absent;
    }
    Object value = TypeSerializer.readField(in, tag, typeSerializer, depth);
    in.readTag();
    return value;
  }

  private static boolean isWhole(Class<?> type) {
    return type.isPrimitive() && type != double.class && type != float.class;
  }

  private static MethodHandle bound(String name, Object... leading) throws IllegalAccessException {
    var method =
        Arrays.stream(FieldHandles.class.getDeclaredMethods())
            .filter(each -> each.getName().equals(name))
            .findFirst()
            .orElseThrow();
    return insertArguments(MethodHandles.lookup().unreflect(method), 0, leading);
  }
}
