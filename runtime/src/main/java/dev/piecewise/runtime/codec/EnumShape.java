package dev.piecewise.runtime.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;

/** An enum constant, by its position. */
record EnumShape(String spelling, List<?> constants) implements Shape {
  @Override
  public int wireType() {
    return WireFormat.WIRETYPE_VARINT;
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    out.writeEnumNoTag(((Enum<?>) value).ordinal());
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    int position = in.readEnum();
    if (position < 0 || position >= constants.size()) {
      throw new MalformedValue(spelling + " has no constant " + position);
    }
    return constants.get(position);
  }
}
