package dev.piecewise.runtime.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Any registered value within a bound: its type's number, and then its own fields. */
record PolymorphicSerializer(TypeRegistry catalog, Class<?> bound) implements TypeSerializer {
  /** Widening or narrowing the bound leaves the bytes as they are, so the schema omits it. */
  @Override
  public String spelling() {
    return "any";
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    TypeRegistry.Entry entry = catalog.entryOf(value);
    out.writeFixed32(TYPE_FIELD, entry.number());
    if (entry.shape().wireType() == WireFormat.WIRETYPE_START_GROUP) {
      entry.shape().write(out, value);
    } else {
      TypeSerializer.writeField(out, FIRST_FIELD, entry.shape(), value);
    }
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    TypeSerializer.expectTag(in, TYPE_FIELD, WireFormat.WIRETYPE_FIXED32);
    TypeRegistry.Entry entry = catalog.entryNumbered(in.readFixed32());
    if (entry == null || !bound.isAssignableFrom(entry.type())) {
      throw new MalformedValue("not a registered kind of " + bound.getName());
    }
    TypeSerializer typeSerializer = entry.shape();
    if (typeSerializer.wireType() == WireFormat.WIRETYPE_START_GROUP) {
      return typeSerializer.read(in, depth);
    }
    TypeSerializer.expectTag(in, FIRST_FIELD, typeSerializer.wireType());
    Object value = typeSerializer.read(in, depth);
    TypeSerializer.expectEnd(in);
    return value;
  }
}
