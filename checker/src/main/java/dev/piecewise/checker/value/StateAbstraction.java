package dev.piecewise.checker.value;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * A rough picture of a machine, by which a search tells kinds of state apart with no help from the
 * user. It is the same in every JVM.
 */
public final class StateAbstraction {
  private static final int DEPTH = 3;
  private static final int MOST_NUMBERS = 48;
  private static final int MOST_MEMBERS = 8;

  private final List<Object> seen = new ArrayList<>();
  private final long[] numbers = new long[MOST_NUMBERS];
  private final int[] places = new int[MOST_NUMBERS];
  private int count;
  private final long flags;

  public StateAbstraction(Object machine) {
    flags = trace(machine, 0, 0, true);
    seen.clear();
  }

  /** A hash of its booleans and enums, and of which parts are missing or empty. */
  public long flags() {
    return flags;
  }

  /** A hash of which of its numbers are below, at and above the same numbers of another. */
  public long order(StateAbstraction other) {
    long hash = 0;
    for (int mine = 0; mine < count; mine++) {
      for (int theirs = 0; theirs < other.count; theirs++) {
        if (places[mine] == other.places[theirs]) {
          hash += mix(places[mine], Long.compare(numbers[mine], other.numbers[theirs]));
          break;
        }
      }
    }
    return hash;
  }

  private long trace(Object part, int place, int depth, boolean single) {
    return switch (part) {
      case null -> 1;
      case Boolean flag -> flag ? 2 : 3;
      case Long number -> note(number, place, single);
      case Integer number -> note(number, place, single);
      case Enum<?> constant -> 4 + constant.ordinal();
      case Map<?, ?> map -> members(map.values(), depth);
      case Collection<?> members -> members(members, depth);
      default -> {
        ClassLayout classLayout = ClassLayout.of(part);
        yield classLayout.kind == ClassLayout.Kind.OBJECT && depth < DEPTH && isNew(part)
            ? fields(part, classLayout, place, depth, single)
            : 0;
      }
    };
  }

  private long fields(
      Object object, ClassLayout classLayout, int place, int depth, boolean single) {
    long hash = 5;
    FieldReader reader = classLayout.reader();
    for (int field = 0; field < classLayout.fields.length; field++) {
      hash = mix(hash, trace(reader.get(object, field), 31 * place + field + 1, depth + 1, single));
    }
    return hash;
  }

  /** The set of the members' flags, whatever their order and however many share them. */
  private long members(Collection<?> members, int depth) {
    if (members.isEmpty() || members.size() > MOST_MEMBERS) {
      return members.isEmpty() ? 6 : 7;
    }
    long bits = 0;
    for (Object member : members) {
      if (member == null || ClassLayout.of(member).kind != ClassLayout.Kind.OBJECT) {
        return 7;
      }
      bits |= 1L << mix(trace(member, 0, depth, false), 0);
    }
    return bits;
  }

  private long note(long number, int place, boolean single) {
    if (single && count < MOST_NUMBERS) {
      places[count] = place;
      numbers[count++] = number;
    }
    return 0;
  }

  @SuppressWarnings("ReferenceEquality") // Parts that are shared are traced once.
  private boolean isNew(Object object) {
    for (Object other : seen) {
      if (other == object) {
        return false;
      }
    }
    return seen.add(object);
  }

  private static long mix(long hash, long value) {
    long mixed = (hash * 31 + value) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }
}
