package dev.piecewise.runtime.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** Any registered value within a bound: its type's number, and then its own fields. */
record OpenShape(Catalog catalog, Class<?> bound) implements Shape {
  /** Widening or narrowing the bound leaves the bytes as they are, so the schema omits it. */
  @Override
  public String spelling() {
    return "any";
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    Catalog.Entry entry = catalog.entryOf(value);
    out.writeFixed32(TYPE_FIELD, entry.number());
    if (entry.shape().wireType() == WireFormat.WIRETYPE_START_GROUP) {
      entry.shape().write(out, value);
    } else {
      Shape.writeField(out, FIRST_FIELD, entry.shape(), value);
    }
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    Shape.expectTag(in, TYPE_FIELD, WireFormat.WIRETYPE_FIXED32);
    Catalog.Entry entry = catalog.entryNumbered(in.readFixed32());
    if (entry == null || !bound.isAssignableFrom(entry.type())) {
      throw new MalformedValue("not a registered kind of " + bound.getName());
    }
    Shape shape = entry.shape();
    if (shape.wireType() == WireFormat.WIRETYPE_START_GROUP) {
      return shape.read(in, depth);
    }
    Shape.expectTag(in, FIRST_FIELD, shape.wireType());
    Object value = shape.read(in, depth);
    Shape.expectEnd(in);
    return value;
  }
}
