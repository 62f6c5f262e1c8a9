package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.StaticObjects;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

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
   * Follows the parts of an object or lambda that can never change, which copies share with the
   * original. Two such are as good as each other, unless one is a constant: code could then hold it
   * elsewhere too, and compare.
   */
  record Shared(Object object, boolean knownToBeStatic) {
    Shared(Object object) {
      this(object, false);
    }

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
      return knownToBeStatic || ClassLayout.of(object).constants.contains(object);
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

  /**
   * Takes the picture outside a search, where nothing notes constants. They are the objects that
   * static fields led to at the last look.
   *
   * @throws CannotCopy also if a constant has to be copied, and would not equal its copy
   */
  public static ObjectSnapshot of(Object root, StaticObjects statics) {
    var writer =
        new SnapshotWriter(
            root, it -> statics.wasReached(it) && ClassLayout.of(it).mayBeConstant());
    writer.requireFaithfulCopy();
    Object[] tokens = writer.tokens.toArray();
    for (int at = 0; at < tokens.length; at++) {
      if (tokens[at] instanceof Shared(Object object, _) && statics.wasReached(object)) {
        tokens[at] = new Shared(object, true);
      }
    }
    return new ObjectSnapshot(tokens, writer.hash);
  }

  /**
   * Takes two graphs from one factory. What they share and cannot change is a constant from now on.
   *
   * @return the class of some mutable object that they share, or null
   */
  public static Class<?> noteSharedParts(Object left, Object right) {
    List<Object> shared = sharedParts(new SnapshotWriter(left), right);
    List<ClassLayout> layouts = shared.stream().map(ClassLayout::of).toList();
    if (layouts.stream().noneMatch(ClassLayout::isMutable)) {
      shared.forEach(object -> ClassLayout.of(object).constants.add(object));
    }
    return layouts.stream()
        .filter(ClassLayout::isMutable)
        .<Class<?>>map(layout -> layout.type)
        .min(Comparator.comparing(Class::getName))
        .orElse(null);
  }

  private static List<Object> sharedParts(SnapshotWriter left, Object right) {
    ObjectNumbers theirs = new SnapshotWriter(right).seen;
    return left.seen.all().stream().filter(object -> theirs.meet(object) >= 0).toList();
  }

  /**
   * What is equal for two factories if they make the same. Unlike a picture, it does not rest on
   * what searches have noted: it tells apart just the objects that static fields lead to.
   *
   * @throws CannotCopy as {@link #of} does
   */
  public static Object identityOf(Supplier<?> factory, StaticObjects statics) {
    Object root = factory.get();
    var writer = new SnapshotWriter(root);
    writer.requireFaithfulCopy();
    writer.tokens.replaceAll(token -> token instanceof Shared ? null : token);
    Set<Object> given = Collections.newSetFromMap(new IdentityHashMap<>());
    given.addAll(sharedParts(writer, factory.get()));
    if (root != null && ClassLayout.of(root).kind == ClassLayout.Kind.LAMBDA) {
      given.remove(root); // It has no way to name itself.
    }
    return List.of(
        new ObjectSnapshot(writer.tokens.toArray(), writer.hash),
        writer.seen.all().stream()
            .filter(object -> ClassLayout.of(object).mayBeShared())
            .map(object -> new Part(object, given.contains(object), statics))
            .toList());
  }

  /**
   * An object in what a factory makes. It is compared only with one that looks alike.
   *
   * @param given whether it was there before the factory ran
   */
  private record Part(Object object, boolean given, StaticObjects statics) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Part that
          && (Values.isSame(object, that.object) || !(isStatic() || that.isStatic()));
    }

    @Override
    public int hashCode() {
      return 1;
    }

    private boolean isStatic() {
      return given && statics.contains(object);
    }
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

  /** A thawed graph has stand-ins for sets and maps. This names the JDK's class for one. */
  public static Class<?> ordinaryClassOf(Class<?> type) {
    return UnorderedCollections.ordinaryClassOf(type);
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
