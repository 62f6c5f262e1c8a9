package dev.piecewise.runtime.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.io.IOException;

/** An address: the number of a registered interface, a node and a name. */
final class RefSerializer implements TypeSerializer {
  private static final int FACE_FIELD = FIRST_FIELD;
  private static final int NODE_FIELD = FIRST_FIELD + 1;
  private static final int NAME_FIELD = FIRST_FIELD + 2;

  private final IntObjectMap<Interface<?>> faces = new IntObjectHashMap<>();

  void register(Interface<?> face) {
    Interface<?> other = faces.put(numberOf(face), face);
    if (other != null && !other.equals(face)) {
      throw new IllegalArgumentException(face + " and " + other + " clash: rename one");
    }
  }

  /** A string's hash is fixed by its specification, and is remembered. */
  private static int numberOf(Interface<?> face) {
    return face.name().hashCode();
  }

  @Override
  public String spelling() {
    return "Ref";
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    Ref<?> ref = (Ref<?>) value;
    int number = numberOf(ref.face());
    if (!ref.face().equals(faces.get(number))) {
      throw new IllegalArgumentException("the codec was not given the interface of " + ref);
    }
    out.writeFixed32(FACE_FIELD, number);
    out.writeSInt32(NODE_FIELD, ref.node());
    out.writeString(NAME_FIELD, ref.name());
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    TypeSerializer.expectTag(in, FACE_FIELD, WIRETYPE_FIXED32);
    Interface<?> face = faces.get(in.readFixed32());
    if (face == null) {
      throw new MalformedValue("a reference has an unknown interface");
    }
    TypeSerializer.expectTag(in, NODE_FIELD, WIRETYPE_VARINT);
    int node = in.readSInt32();
    TypeSerializer.expectTag(in, NAME_FIELD, WIRETYPE_LENGTH_DELIMITED);
    String name = in.readString();
    TypeSerializer.expectEnd(in);
    return face.at(node, name);
  }
}
