package dev.piecewise.runtime.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.piecewise.machine.Bytes;
import java.io.IOException;

/** The values that have no parts. */
enum ScalarSerializer implements TypeSerializer {
  LONG(Long.class, WIRETYPE_VARINT),
  INT(Integer.class, WIRETYPE_VARINT),
  SHORT(Short.class, WIRETYPE_VARINT),
  BYTE(Byte.class, WIRETYPE_VARINT),
  CHAR(Character.class, WIRETYPE_VARINT),
  BOOLEAN(Boolean.class, WIRETYPE_VARINT),
  DOUBLE(Double.class, WIRETYPE_FIXED64),
  FLOAT(Float.class, WIRETYPE_FIXED32),
  STRING(String.class, WIRETYPE_LENGTH_DELIMITED),
  BYTES(Bytes.class, WIRETYPE_LENGTH_DELIMITED);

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
  public void write(CodedOutputStream out, Object value) throws IOException {
    switch (this) {
      case LONG -> out.writeSInt64NoTag((Long) value);
      case INT -> out.writeSInt32NoTag((Integer) value);
      case SHORT -> out.writeSInt32NoTag((Short) value);
      case BYTE -> out.writeSInt32NoTag((Byte) value);
      case CHAR -> out.writeUInt32NoTag((Character) value);
      case BOOLEAN -> out.writeBoolNoTag((Boolean) value);
      case DOUBLE -> out.writeDoubleNoTag((Double) value);
      case FLOAT -> out.writeFloatNoTag((Float) value);
      case STRING -> out.writeStringNoTag((String) value);
      case BYTES -> out.writeByteArrayNoTag(((Bytes) value).unwrap());
    }
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    return switch (this) {
      case LONG -> in.readSInt64();
      case INT -> in.readSInt32();
      case SHORT -> (short) in.readSInt32();
      case BYTE -> (byte) in.readSInt32();
      case CHAR -> (char) in.readUInt32();
      case BOOLEAN -> in.readBool();
      case DOUBLE -> in.readDouble();
      case FLOAT -> in.readFloat();
      case STRING -> in.readString();
      case BYTES -> Bytes.wrap(in.readByteArray());
    };
  }
}
