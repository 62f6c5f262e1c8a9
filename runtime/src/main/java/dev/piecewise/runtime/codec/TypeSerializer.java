package dev.piecewise.runtime.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * How the values of one declared type are laid out. Nested values are <em>groups</em>, which end
 * with a tag and so need no length in front: encoding takes one pass.
 */
interface TypeSerializer {
  /** Holds the type's number where the declared type leaves it open. */
  int TYPE_FIELD = 1;

  int FIRST_FIELD = 2;

  /** Keeps hostile bytes from overflowing the stack. */
  int MAX_DEPTH = 64;

  /** The type as the schema spells it. */
  String spelling();

  default int wireType() {
    return WireFormat.WIRETYPE_START_GROUP;
  }

  /** Writes a value that is not null, without the tags around it. */
  void write(CodedOutputStream out, Object value) throws IOException;

  /** Reads what follows a field's tag. A group also reads the tag that ends it. */
  Object read(CodedInputStream in, int depth) throws IOException;

  static void writeField(
      CodedOutputStream out, int field, TypeSerializer typeSerializer, Object value)
      throws IOException {
    int wireType = typeSerializer.wireType();
    out.writeTag(field, wireType);
    typeSerializer.write(out, value);
    if (wireType == WireFormat.WIRETYPE_START_GROUP) {
      out.writeTag(field, WireFormat.WIRETYPE_END_GROUP);
    }
  }

  static Object readField(CodedInputStream in, int tag, TypeSerializer typeSerializer, int depth)
      throws IOException {
    int wireType = typeSerializer.wireType();
    if (WireFormat.getTagWireType(tag) != wireType) {
      throw new MalformedValue("a field is not a " + typeSerializer.spelling());
    }
    if (depth >= MAX_DEPTH) {
      throw new MalformedValue("values are nested too deeply");
    }
    Object value = typeSerializer.read(in, depth + 1);
    if (wireType == WireFormat.WIRETYPE_START_GROUP) {
      in.checkLastTagWas(tag(WireFormat.getTagFieldNumber(tag), WireFormat.WIRETYPE_END_GROUP));
    }
    return value;
  }

  static int tag(int field, int wireType) {
    return field << 3 | wireType;
  }

  /** Whether a tag ends a group, or the input. */
  static boolean isEnd(int tag) {
    return tag == 0 || WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP;
  }

  static void expectTag(CodedInputStream in, int field, int wireType) throws IOException {
    if (in.readTag() != tag(field, wireType)) {
      throw new MalformedValue("field " + field + " is missing");
    }
  }

  static void expectEnd(CodedInputStream in) throws IOException {
    if (!isEnd(in.readTag())) {
      throw new MalformedValue("a value goes on past its end");
    }
  }
}
