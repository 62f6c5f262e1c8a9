package dev.piecewise.checker.value;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * An immutable picture of an object graph. Two graphs that no deterministic code could tell apart
 * have equal pictures, which is why users write no copy, hash or equals code.
 */
public final class ObjectSnapshot {
  /** Begins a compound object. The shape is null for containers, whose exact class is no matter. */
  record Open(ClassLayout.Kind kind, ClassLayout shape, int parts) {
    private static final int SMALL = 32;
    private static final Open[] OF_SMALL = new Open[SMALL * ClassLayout.Kind.values().length];

    static {
      Arrays.setAll(
          OF_SMALL, at -> new Open(ClassLayout.Kind.values()[at / SMALL], null, at % SMALL));
    }

    static Open ofContainer(ClassLayout.Kind kind, int parts) {
      return parts < SMALL ? OF_SMALL[SMALL * kind.ordinal() + parts] : new Open(kind, null, parts);
    }
  }

  /** Goes before a hash set or map that was filled in an order which is up to the JVM. */
  record FilledInJvmOrder() {}

  /** Stands for a mutable object or a lambda that was seen before. */
  record Again(int index) {}

  /** An object that is kept as it is, and compared by a key. */
  static final class Kept {
    final Object object;
    private final Object key;

    Kept(Object object, Object key) {
      this.object = object;
      this.key = key;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Kept that && Objects.equals(key, that.key);
    }

    @Override
    public int hashCode() {
      return Objects.hashCode(key);
    }
  }

  /**
   * Follows the parts of an object that can never change, which copies share with the original. Two
   * such objects are as good as each other, unless code can compare one with a static field.
   */
  record Shared(Object object) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Shared that
          && (Values.isSame(object, that.object) || !(isConstant() || that.isConstant()));
    }

    @Override
    public int hashCode() {
      return 1;
    }

    private boolean isConstant() {
      return ClassLayout.of(object).isConstant(object);
    }
  }

  private final Object[] tokens;
  private final int hash;

  private ObjectSnapshot(Object[] tokens, int hash) {
    this.tokens = tokens;
    this.hash = hash;
  }

  /**
   * Takes the picture.
   *
   * @throws CannotCopy if the graph holds something like a thread or a socket
   */
  public static ObjectSnapshot of(Object root) {
    var snapshotWriter = new SnapshotWriter(root);
    snapshotWriter.requireFaithfulCopy();
    return new ObjectSnapshot(snapshotWriter.tokens.toArray(), snapshotWriter.hash);
  }

  /** The class of some mutable object that both graphs hold, or null. */
  public static Class<?> sharedPart(Object left, Object right) {
    ObjectNumbers theirs = new SnapshotWriter(right).seen;
    return new SnapshotWriter(left)
        .seen.all().stream()
            .filter(object -> theirs.meet(object) >= 0 && ClassLayout.of(object).isMutable())
            .map(Object::getClass)
            .min(Comparator.comparing(Class::getName))
            .orElse(null);
  }

  /** Whether it has a hash set or map with more than one order. */
  public boolean hasHashOrder() {
    for (Object token : tokens) {
      if (token instanceof Open(var kind, _, int parts)
          && ((kind == ClassLayout.Kind.HASH_SET && parts > 1)
              || (kind == ClassLayout.Kind.HASH_MAP && parts > 2))) {
        return true;
      }
    }
    return false;
  }

  /**
   * For each object that copies share, the static fields of its own source file that hold it. These
   * tell constants that look alike apart, whether or not a search has read them.
   */
  public List<Set<Field>> namesOfConstants() {
    return Arrays.stream(tokens)
        .filter(Shared.class::isInstance)
        .map(token -> StaticFields.holding(((Shared) token).object()))
        .toList();
  }

  /** A new graph like the one pictured. */
  public Object thaw() {
    return new SnapshotReader(tokens, false).whole();
  }

  /** The same, but every set and map that promises no order iterates the other way round. */
  public Object thawBackwards() {
    return new SnapshotReader(tokens, true).whole();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ObjectSnapshot that
        && hash == that.hash
        && tokens.length == that.tokens.length
        && hasTokensOf(that);
  }

  private boolean hasTokensOf(ObjectSnapshot other) {
    for (int at = 0; at < tokens.length; at++) {
      Object mine = tokens[at];
      Object theirs = other.tokens[at];
      if (!Values.isSame(mine, theirs)
          && !(Objects.equals(mine, theirs)
              && (mine instanceof Shared
                  || Values.areEquallyStrict(List.of(mine), List.of(theirs))))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
