package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Bytes;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The values that have no parts. */
enum ScalarSerializer implements TypeSerializer {
  LONG(Long.class, Tags.VARINT, (out, value) -> out.signed((Long) value), in -> in.signed()),
  INT(
      Integer.class,
      Tags.VARINT,
      (out, value) -> out.signed((Integer) value),
      in -> (int) in.signed()),
  SHORT(
      Short.class,
      Tags.VARINT,
      (out, value) -> out.signed((Short) value),
      in -> (short) in.signed()),
  BYTE(Byte.class, Tags.VARINT, (out, value) -> out.signed((Byte) value), in -> (byte) in.signed()),
  CHAR(
      Character.class,
      Tags.VARINT,
      (out, value) -> out.varint((Character) value),
      in -> (char) in.varint()),
  BOOLEAN(
      Boolean.class,
      Tags.VARINT,
      (out, value) -> out.varint((Boolean) value ? 1 : 0),
      in -> in.varint() != 0),
  DOUBLE(
      Double.class,
      Tags.FIXED64,
      (out, value) -> out.fixed64(Double.doubleToRawLongBits((Double) value)),
      in -> Double.longBitsToDouble(in.fixed64())),
  FLOAT(
      Float.class,
      Tags.FIXED32,
      (out, value) -> out.fixed32(Float.floatToRawIntBits((Float) value)),
      in -> Float.intBitsToFloat(in.fixed32())),
  STRING(
      String.class,
      Tags.LENGTH_DELIMITED,
      (out, value) -> out.string((String) value),
      in -> in.string()),
  BYTES(
      Bytes.class,
      Tags.LENGTH_DELIMITED,
      (out, value) -> out.bytes((Bytes) value),
      in -> in.bytes());

  /** A record, since the JIT compiler takes the fields of a constant record for constants. */
  private record Code(BiConsumer<WireOutput, Object> writer, Function<WireInput, Object> reader)
      implements ValueCode {
    @Override
    public void write(WireOutput out, Object value) {
      writer.accept(out, value);
    }

    @Override
    public Object read(WireInput in) {
      return reader.apply(in);
    }
  }

  private final Class<?> type;
  private final int wireType;

  @SuppressWarnings("ImmutableEnumChecker") // Its functions capture nothing.
  private final Code code;

  ScalarSerializer(
      Class<?> type,
      int wireType,
      BiConsumer<WireOutput, Object> writer,
      Function<WireInput, Object> reader) {
    code = new Code(writer, reader);
    this.type = type;
    this.wireType = wireType;
  }

  Class<?> type() {
    return type;
  }

  @Override
  public String spelling() {
    return type.getSimpleName();
  }

  @Override
  public int wireType() {
    return wireType;
  }

  @Override
  public void write(WireOutput out, Object value) {
    code.write(out, value);
  }

  @Override
  public Object read(WireInput in) {
    return code.read(in);
  }

  @Override
  public ValueCode code() {
    return code;
  }
}
