package dev.piecewise.checker.value;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;

/**
 * An immutable picture of an object graph. Two graphs that no deterministic code could tell apart
 * have equal pictures, which is why users write no copy, hash or equals code.
 */
public final class ObjectSnapshot {
  /** Begins a compound object. The shape is null for containers, whose exact class is no matter. */
  record Open(ClassLayout.Kind kind, ClassLayout shape, int parts) {}

  /** Goes before a hash set or map that was filled in an order which is up to the JVM. */
  record FilledInJvmOrder() {}

  /** Stands for a mutable object that was seen before. */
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

  private final Object[] tokens;
  private final int hash;

  private ObjectSnapshot(Object[] tokens) {
    this.tokens = tokens;
    int mixed = 0;
    for (Object token : tokens) {
      mixed = Integer.rotateLeft((mixed + Objects.hashCode(token)) * 0x9E3779B1, 13);
    }
    hash = mixed;
  }

  /**
   * Takes the picture.
   *
   * @throws CannotCopy if the graph holds something like a thread or a socket
   */
  public static ObjectSnapshot of(Object root) {
    var snapshotWriter = new SnapshotWriter(root);
    snapshotWriter.requireFaithfulCopy();
    return new ObjectSnapshot(snapshotWriter.tokens.toArray());
  }

  /** The class of some mutable object that both graphs hold, or null. */
  public static Class<?> sharedPart(Object left, Object right) {
    Set<Object> theirs = new SnapshotWriter(right).seen.keySet();
    return new SnapshotWriter(left)
        .seen.keySet().stream()
            .filter(object -> theirs.contains(object) && ClassLayout.of(object).isMutable())
            .map(Object::getClass)
            .min(Comparator.comparing(Class::getName))
            .orElse(null);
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
        && Arrays.equals(tokens, that.tokens)
        && Values.areEquallyStrict(Arrays.asList(tokens), Arrays.asList(that.tokens));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
