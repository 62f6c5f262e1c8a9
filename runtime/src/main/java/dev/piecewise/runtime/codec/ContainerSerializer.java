package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Disk;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.RandomAccess;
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

  /** That of the only field of {@link PackedChanges}. */
  private static final int PACKED_TAG = Tags.of(FIRST_FIELD + 3, Tags.LENGTH_DELIMITED);

  /** The same in logs from before version 3, where every change has a long header. */
  private static final int OLD_PACKED_TAG = Tags.of(FIRST_FIELD + 2, Tags.LENGTH_DELIMITED);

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
  public void write(WireOutput out, Object value) {
    switch (kind) {
      case LIST, SET, SORTED_SET -> writeAll(out, (Collection<?>) value);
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

  private void writeAll(WireOutput out, Collection<?> elements) {
    if (elements instanceof PackedChanges packed && holdsChanges()) {
      out.tag(PACKED_TAG);
      out.delimited(packed.bytes());
    } else if (elements instanceof List<?> list && list instanceof RandomAccess) {
      for (int i = 0, size = list.size(); i < size; i++) {
        writeElement(out, first, list.get(i));
      }
    } else {
      for (Object element : elements) {
        writeElement(out, first, element);
      }
    }
  }

  boolean holdsChanges() {
    return kind == Kind.LIST
        && first instanceof PolymorphicSerializer open
        && open.bound() == Disk.Change.class;
  }

  private static void writeElement(WireOutput out, TypeSerializer shape, Object element) {
    if (element == null) {
      out.nullElement();
      return;
    }
    int wireType = shape.wireType();
    out.tag(Tags.of(FIRST_FIELD, wireType));
    shape.write(out, element);
    if (wireType == Tags.START_GROUP) {
      out.tag(Tags.of(FIRST_FIELD, Tags.END_GROUP));
    }
  }

  @Override
  public Object read(WireInput in) {
    if (Tags.isEnd(in.nextTag())) {
      return empty();
    } else if ((in.tag() == PACKED_TAG || in.tag() == OLD_PACKED_TAG) && holdsChanges()) {
      byte[] bytes =
          in.tag() == PACKED_TAG ? in.delimited() : PackedChanges.upgraded(in.delimited());
      in.expectEnd();
      return PackedChanges.read(((PolymorphicSerializer) first).catalog().anyValue(), bytes);
    }
    Object gathered = null;
    int count = 0;
    for (; !Tags.isEnd(in.tag()); count++) {
      gathered =
          ListElements.add(readElement(in, count % 2 == 0 ? first : second), gathered, count);
    }
    return gather(ListElements.toList(gathered, count));
  }

  /** Reads the value of the last tag, and the tag after it. */
  private static Object readElement(WireInput in, TypeSerializer shape) {
    int tag = in.tag();
    Object element = null;
    if (tag != Tags.of(FIRST_FIELD, shape.wireType())) {
      in.nullElement();
    } else if (Tags.wireType(tag) == Tags.START_GROUP) {
      in.enterGroup();
      element = shape.read(in);
      in.leaveGroup(tag);
    } else {
      element = shape.read(in);
    }
    in.nextTag();
    return element;
  }

  Object empty() {
    return gather(List.of());
  }

  /** The list is immutable. */
  private Object gather(List<Object> elements) {
    return switch (kind) {
      case LIST -> elements;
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
