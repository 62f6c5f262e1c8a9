package dev.piecewise.runtime.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;

/** The values that have no parts. */
enum ScalarSerializer implements TypeSerializer {
  LONG(Long.class, Tags.VARINT),
  INT(Integer.class, Tags.VARINT),
  SHORT(Short.class, Tags.VARINT),
  BYTE(Byte.class, Tags.VARINT),
  CHAR(Character.class, Tags.VARINT),
  BOOLEAN(Boolean.class, Tags.VARINT),
  DOUBLE(Double.class, Tags.FIXED64),
  FLOAT(Float.class, Tags.FIXED32),
  STRING(String.class, Tags.LENGTH_DELIMITED),
  BYTES(Bytes.class, Tags.LENGTH_DELIMITED);

  private final Class<?> type;
  private final int wireType;

  ScalarSerializer(Class<?> type, int wireType) {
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
    switch (this) {
      case LONG -> out.signed((Long) value);
      case INT -> out.signed((Integer) value);
      case SHORT -> out.signed((Short) value);
      case BYTE -> out.signed((Byte) value);
      case CHAR -> out.varint((Character) value);
      case BOOLEAN -> out.varint((Boolean) value ? 1 : 0);
      case DOUBLE -> out.fixed64(Double.doubleToRawLongBits((Double) value));
      case FLOAT -> out.fixed32(Float.floatToRawIntBits((Float) value));
      case STRING -> out.delimited(((String) value).getBytes(UTF_8));
      case BYTES -> out.delimited(((Bytes) value).unwrap());
    }
  }

  @Override
  public Object read(WireInput in) {
    return switch (this) {
      case LONG -> in.signed();
      case INT -> (int) in.signed();
      case SHORT -> (short) in.signed();
      case BYTE -> (byte) in.signed();
      case CHAR -> (char) in.varint();
      case BOOLEAN -> in.varint() != 0;
      case DOUBLE -> Double.longBitsToDouble(in.fixed64());
      case FLOAT -> Float.intBitsToFloat(in.fixed32());
      case STRING -> in.string();
      case BYTES -> Bytes.wrap(in.delimited());
    };
  }
}
