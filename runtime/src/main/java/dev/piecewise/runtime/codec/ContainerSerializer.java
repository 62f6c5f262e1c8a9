package dev.piecewise.runtime.codec;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A list, set, map or optional: one repeated field, in the order of iteration, which is kept. A
 * map's keys and values alternate.
 *
 * @param second the shape of a map's values; for the others, the same as {@code first}
 */
record ContainerSerializer(Kind kind, TypeSerializer first, TypeSerializer second)
    implements TypeSerializer {
  private static final int NULL_FIELD = FIRST_FIELD + 1;

  /** The only field of {@link PackedChanges}. */
  private static final int PACKED_FIELD = FIRST_FIELD + 2;

  /** A declared type gets the first of these that it can hold. */
  enum Kind {
    LIST(List.class),
    SET(Set.class),
    MAP(Map.class),
    OPTIONAL(Optional.class),
    SORTED_SET(NavigableSet.class),
    SORTED_MAP(NavigableMap.class);

    final Class<?> type;

    Kind(Class<?> type) {
      this.type = type;
    }

    boolean isMap() {
      return this == MAP || this == SORTED_MAP;
    }
  }

  @Override
  public String spelling() {
    String values = kind.isMap() ? ", " + second.spelling() : "";
    return kind.type.getSimpleName() + "<" + first.spelling() + values + ">";
  }

  @Override
  public void write(CodedOutputStream out, Object value) throws IOException {
    if (value instanceof PackedChanges packed && holdsChanges()) {
      out.writeByteArray(PACKED_FIELD, packed.bytes());
      return;
    }
    switch (kind) {
      case LIST, SET, SORTED_SET -> {
        for (Object element : (Collection<?>) value) {
          writeElement(out, first, element);
        }
      }
      case MAP, SORTED_MAP -> {
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          writeElement(out, first, entry.getKey());
          writeElement(out, second, entry.getValue());
        }
      }
      case OPTIONAL -> {
        if (((Optional<?>) value).isPresent()) {
          writeElement(out, first, ((Optional<?>) value).get());
        }
      }
    }
  }

  private boolean holdsChanges() {
    return kind == Kind.LIST
        && first instanceof PolymorphicSerializer open
        && open.bound() == Disk.Change.class;
  }

  private static void writeElement(
      CodedOutputStream out, TypeSerializer typeSerializer, Object element) throws IOException {
    if (element == null) {
      out.writeBool(NULL_FIELD, true);
    } else {
      TypeSerializer.writeField(out, FIRST_FIELD, typeSerializer, element);
    }
  }

  @Override
  public Object read(CodedInputStream in, int depth) throws IOException {
    int tag = in.readTag();
    if (tag == TypeSerializer.tag(PACKED_FIELD, WireFormat.WIRETYPE_LENGTH_DELIMITED)
        && holdsChanges()) {
      byte[] bytes = in.readByteArray();
      TypeSerializer.expectEnd(in);
      return PackedChanges.read(
          new PolymorphicSerializer(((PolymorphicSerializer) first).catalog(), Object.class),
          bytes);
    }
    var elements = new ArrayList<Object>();
    boolean hasNull = false;
    for (; !TypeSerializer.isEnd(tag); tag = in.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == FIRST_FIELD) {
        elements.add(
            TypeSerializer.readField(in, tag, elements.size() % 2 == 0 ? first : second, depth));
      } else if (tag == TypeSerializer.tag(NULL_FIELD, WireFormat.WIRETYPE_VARINT)
          && in.readBool()) {
        elements.add(null);
        hasNull = true;
      } else {
        throw new MalformedValue("a " + spelling() + " has a stray field");
      }
    }
    try {
      return gather(elements, hasNull);
    } catch (RuntimeException e) {
      throw new MalformedValue("the elements do not make a " + spelling(), e);
    }
  }

  Object empty() {
    return gather(List.of(), false);
  }

  private Object gather(List<Object> elements, boolean hasNull) {
    return switch (kind) {
      case LIST -> hasNull ? Collections.unmodifiableList(elements) : List.copyOf(elements);
      case SET -> Collections.unmodifiableSet(new LinkedHashSet<>(elements));
      case SORTED_SET -> Collections.unmodifiableNavigableSet(new TreeSet<>(elements));
      case MAP -> Collections.unmodifiableMap(pair(elements, new LinkedHashMap<>()));
      case SORTED_MAP -> Collections.unmodifiableNavigableMap(pair(elements, new TreeMap<>()));
      case OPTIONAL -> elements.isEmpty() ? Optional.empty() : Optional.of(elements.getLast());
    };
  }

  private static <T extends Map<Object, Object>> T pair(List<Object> elements, T map) {
    for (int i = 0; i < elements.size(); i += 2) {
      map.put(elements.get(i), elements.get(i + 1));
    }
    return map;
  }
}
