package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;

/** An address: the number of a registered interface, a node and a name. */
final class RefSerializer implements TypeSerializer {
  private static final int FACE_FIELD = FIRST_FIELD;
  private static final int NODE_FIELD = FIRST_FIELD + 1;
  private static final int NAME_FIELD = FIRST_FIELD + 2;

  /** Most names are the numbers of shards. Each is made once, with its hash. */
  private static final String[] numberNames = new String[10_000];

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
  public void write(WireOutput out, Object value) {
    Ref<?> ref = (Ref<?>) value;
    int number = numberOf(ref.face());
    if (!ref.face().equals(faces.get(number))) {
      throw new IllegalArgumentException("the codec was not given the interface of " + ref);
    }
    out.tag(Tags.of(FACE_FIELD, Tags.FIXED32));
    out.fixed32(number);
    out.tag(Tags.of(NODE_FIELD, Tags.VARINT));
    out.signed(ref.node());
    out.tag(Tags.of(NAME_FIELD, Tags.LENGTH_DELIMITED));
    out.string(ref.name());
  }

  @Override
  public Object read(WireInput in) {
    in.expectTag(FACE_FIELD, Tags.FIXED32);
    Interface<?> face = faces.get(in.fixed32());
    if (face == null) {
      throw new MalformedValue("a reference has an unknown interface");
    }
    in.expectTag(NODE_FIELD, Tags.VARINT);
    int node = (int) in.signed();
    in.expectTag(NAME_FIELD, Tags.LENGTH_DELIMITED);
    String name = readName(in);
    in.expectEnd();
    return face.at(node, name);
  }

  private static String readName(WireInput in) {
    int number = in.decimal();
    if (number < 0) {
      return in.string();
    }
    String name = numberNames[number];
    if (name == null) {
      name = Integer.toString(number).intern();
      numberNames[number] = name;
    }
    return name;
  }
}
