package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.IterationOrder;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.agent.WeakIdentitySet;
import dev.piecewise.checker.value.ClassLayout.Kind;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Flattens an object graph into tokens. Plain values are tokens themselves, and so are shared. */
final class SnapshotWriter {
  private static final Set<Class<?>> STATELESS_COMPARATORS =
      Set.of(Comparator.reverseOrder().getClass(), String.CASE_INSENSITIVE_ORDER.getClass());

  private static final int DEEPEST_KEY = 8;

  private static final WeakIdentitySet LIKE_THEIR_COPIES = new WeakIdentitySet();

  final List<Object> tokens = new ArrayList<>(256);
  final ObjectNumbers seen = new ObjectNumbers();

  /** Of the tokens so far. */
  int hash;

  private final PlainValues plainValues = PlainValues.ofThisThread();
  private Field lastField;

  /** Where there is a collection whose order rests on objects that can change, or null. */
  private String delicate;

  /** How many times so far an object that can change was met. */
  private int mutables;

  /** How many stand-ins so far must be made anew, for a copy that iterates backwards. */
  private int reversibles;

  /** The numbers of the lambdas and objects that copies share with the original. */
  private final BitSet kept = new BitSet();

  /** The numbers of those that were met again, and lead to something which must be copied. */
  private final BitSet copied = new BitSet();

  /** Says which objects must be refused, if they have to be copied and would not equal the copy. */
  private final Predicate<Object> isConstant;

  SnapshotWriter(Object root) {
    this(root, SnapshotWriter::isConstantOfASearch);
  }

  SnapshotWriter(Object root, Predicate<Object> isConstant) {
    this.isConstant = isConstant;
    add(root);
  }

  /**
   * Such a collection is filled by code that may read parts of the copy which are still missing.
   */
  void requireFaithfulCopy() {
    if (delicate != null && !copyIsAlike()) {
      throw new CannotCopy(
          delicate
              + " is a sorted or linked collection whose copy comes out differently. Order it by"
              + " its elements alone.");
    }
  }

  private boolean copyIsAlike() {
    try {
      return new SnapshotWriter(new SnapshotReader(tokens.toArray(), false).whole())
          .tokens.equals(tokens);
    } catch (RuntimeException _) {
      return false;
    }
  }

  /** Adds a key or a comparator of a sorted or linked collection. */
  private void addOrderly(Object part) {
    Field holder = lastField;
    int before = mutables;
    add(part);
    lastField = holder;
    if (delicate == null && mutables > before) {
      delicate = where();
    }
  }

  private void token(Object token) {
    token(token, token.hashCode());
  }

  private void token(Object token, int itsHash) {
    tokens.add(token);
    hash = Integer.rotateLeft((hash + itsHash) * 0x9E3779B1, 13);
  }

  private void open(ObjectSnapshot.Open open) {
    token(
        open,
        31 * open.parts()
            + (open.shape() == null ? open.kind().ordinal() : open.shape().hashCode()));
  }

  private void add(Object object) {
    if (object == null) {
      token(null, 0);
      return;
    }
    ClassLayout classLayout = ClassLayout.of(object);
    long plain = plainValues.hashOf(object, classLayout);
    if (plain != PlainValues.NOT_PLAIN) {
      token(object, (int) plain);
      return;
    }
    Field holder = lastField;
    int before = mutables;
    addCompound(object, classLayout);
    if (mutables > before && isConstant.test(object) && !equalsItsCopy(object, classLayout)) {
      lastField = holder;
      throw new CannotCopy(
          where()
              + " holds a static "
              + (classLayout.kind == Kind.LAMBDA ? "lambda" : classLayout.type.getSimpleName())
              + " that can change, and its copy would not equal it. Make it an enum, or give it"
              + " only final fields and immutable parts.");
    }
  }

  private static boolean isConstantOfASearch(Object object) {
    return ClassLayout.of(object).constants.contains(object)
        && NondeterminismDetector.isSearching();
  }

  private static boolean equalsItsCopy(Object constant, ClassLayout classLayout) {
    if (!LIKE_THEIR_COPIES.contains(constant)) {
      if (classLayout.equalsOnlyItself()) {
        return false;
      }
      Object[] picture = new SnapshotWriter(constant, _ -> false).tokens.toArray();
      if (!new SnapshotReader(picture, false).whole().equals(constant)) {
        return false;
      }
      LIKE_THEIR_COPIES.add(constant);
    }
    return true;
  }

  private void addCompound(Object object, ClassLayout classLayout) {
    reversibles += UnorderedCollections.isReversible(object) ? 1 : 0;
    switch (classLayout.kind) {
      case OBJECT -> addObject(object, classLayout);
      case RECORD -> addRecord(object, classLayout);
      case LAMBDA -> addLambda(object, classLayout);
      case OPTIONAL -> addAll(classLayout.kind, null, Values.parts(object, classLayout));
      case FIXED_LIST -> {
        addAll(classLayout.kind, null, Values.parts(object, classLayout));
        token(Values.toleratesNull(object));
      }
      case FIXED_SET -> {
        addAll(classLayout.kind, null, sortedKeys((Set<?>) object));
        token(Values.toleratesNull(object));
      }
      case FIXED_MAP -> {
        addMap(classLayout.kind, (Map<?, ?>) object, false);
        token(Values.toleratesNull(object));
      }
      case LOGGER -> token(new ObjectSnapshot.Kept(object, object.getClass()));
      case UNSUPPORTED -> addUnsupported(object);
      default -> {
        mutables++;
        int index = seen.meet(object);
        if (index < 0) {
          addMutable(object, classLayout);
        } else {
          token(new ObjectSnapshot.Again(index));
        }
      }
    }
  }

  /**
   * A lambda equals only itself, so it is numbered as an object is. One that captures only values
   * is not even copied, and so stays equal to a constant that holds it.
   */
  private void addLambda(Object lambda, ClassLayout classLayout) {
    int index = seen.meet(lambda);
    if (index >= 0) {
      addAgain(lambda, index);
      return;
    }
    int before = mutables;
    addAll(Kind.LAMBDA, classLayout, Values.parts(lambda, classLayout));
    if (mutables == before) {
      // Its sets get no stand-ins. The agent sees if their order shows.
      kept.set(seen.meet(lambda));
      token(new ObjectSnapshot.Shared(lambda), 0);
    } else {
      token(null, 0);
    }
  }

  /** One that can never change is not copied, and so stays equal to a constant that holds it. */
  private void addObject(Object object, ClassLayout classLayout) {
    int index = seen.meet(object);
    if (index >= 0) {
      addAgain(object, index);
      return;
    }
    requireSeeded(object);
    int number = seen.count() - 1;
    int before = mutables + reversibles;
    open(classLayout.opening);
    Object[] values = classLayout.read(object);
    for (int field = 0; field < classLayout.fields.length; field++) {
      lastField = classLayout.fields[field];
      add(values[field]);
    }
    if (classLayout.hasOnlyFinalFields && mutables + reversibles == before) {
      kept.set(number);
      token(new ObjectSnapshot.Shared(object));
      return;
    }
    mutables++;
  }

  /** One that points back to itself is met again before all its parts have been written. */
  private void addAgain(Object object, int index) {
    if (!kept.get(index) && !copied.get(index)) {
      (needsNoCopy(object, new ObjectNumbers()) ? kept : copied).set(index);
    }
    mutables += kept.get(index) ? 0 : 1;
    token(new ObjectSnapshot.Again(index));
  }

  private static boolean needsNoCopy(Object object, ObjectNumbers met) {
    if (object == null) {
      return true;
    }
    ClassLayout layout = ClassLayout.of(object);
    if (layout.flat || layout.kind == Kind.LOGGER || layout.kind == Kind.UNSUPPORTED) {
      return true; // Each is kept as it is, or refused where it is written.
    } else if (layout.isMutable() || UnorderedCollections.isReversible(object)) {
      return false;
    } else if (met.meet(object) >= 0) {
      return true;
    }
    Collection<?> parts =
        switch (layout.kind) {
          case OBJECT -> Arrays.asList(layout.read(object));
          case FIXED_SET -> (Set<?>) object;
          case FIXED_MAP ->
              Stream.concat(
                      ((Map<?, ?>) object).keySet().stream(),
                      ((Map<?, ?>) object).values().stream())
                  .toList();
          default -> Values.parts(object, layout);
        };
    for (Object part : parts) {
      if (!needsNoCopy(part, met)) {
        return false;
      }
    }
    return true;
  }

  private void addRecord(Object record, ClassLayout classLayout) {
    open(classLayout.opening);
    for (Object value : classLayout.read(record)) {
      add(value);
    }
  }

  private void addMutable(Object object, ClassLayout classLayout) {
    Kind kind = classLayout.kind;
    if ((kind == Kind.HASH_SET || kind == Kind.HASH_MAP)
        && IterationOrder.wasFilledInJvmOrder(object)) {
      token(new ObjectSnapshot.FilledInJvmOrder());
    }
    switch (kind) {
      case ARRAY -> {
        int length = Array.getLength(object);
        open(new ObjectSnapshot.Open(kind, classLayout, length));
        for (int at = 0; at < length; at++) {
          add(Array.get(object, at));
        }
      }
      case CLONEABLE -> {
        Object copy = SnapshotReader.copyOf(object);
        open(new ObjectSnapshot.Open(kind, null, 0));
        token(
            new ObjectSnapshot.Kept(copy, copy instanceof StringBuilder ? copy.toString() : copy));
      }
      case HASH_SET -> addAll(kind, null, sortedKeys((Set<?>) object));
      case HASH_MAP -> addMap(kind, (Map<?, ?>) object, false);
      case LINKED_MAP -> {
        requireInsertionOrder(object);
        addMap(kind, (Map<?, ?>) object, true);
      }
      case TREE_MAP, ENUM_MAP -> addMap(kind, (Map<?, ?>) object, true);
      default -> {
        var elements = (Collection<?>) object;
        open(ObjectSnapshot.Open.ofContainer(kind, elements.size()));
        addOrdering(object);
        boolean keyed = kind == Kind.HEAP || elements instanceof Set<?>;
        elements.forEach(keyed ? this::addOrderly : this::add);
      }
    }
  }

  /** Nothing would tell its copy from a generator that was given a seed. */
  private void requireSeeded(Object object) {
    if (object instanceof Random && NondeterminismDetector.isUnseeded(object)) {
      throw new CannotCopy(
          where() + " holds a Random that has no seed. Give it one, or use Context.choose.");
    }
  }

  private void addAll(Kind kind, ClassLayout classLayout, List<?> parts) {
    open(new ObjectSnapshot.Open(kind, classLayout, parts.size()));
    parts.forEach(this::add);
  }

  private void addMap(Kind kind, Map<?, ?> map, boolean ordered) {
    open(ObjectSnapshot.Open.ofContainer(kind, 2 * map.size()));
    addOrdering(map);
    if (map.isEmpty()) {
      return;
    } else if (ordered) {
      map.forEach(
          (key, value) -> {
            addOrderly(key);
            add(value);
          });
    } else {
      for (Object key : sortedKeys(map.keySet())) {
        add(key);
        add(map.get(key));
      }
    }
  }

  private void addOrdering(Object container) {
    switch (container) {
      case TreeMap<?, ?> map when map.size() < 2 -> addOrderly(map.comparator());
      case TreeMap<?, ?> map -> addComparator(map.comparator(), map.keySet(), at -> at - 1);
      case TreeSet<?> set -> addComparator(set.comparator(), set, at -> at - 1);
      case PriorityQueue<?> heap -> addComparator(heap.comparator(), heap, at -> (at - 1) / 2);
      case EnumMap<?, ?> map -> {
        EnumMap<?, ?> empty = map.clone();
        empty.clear();
        token(new ObjectSnapshot.Kept(empty, null));
      }
      case LinkedHashMap<?, ?> map -> requireFound(map.keySet());
      case LinkedHashSet<?> set -> requireFound(set);
      default -> {}
    }
  }

  /** A copy is hashed anew, which would repair a collection whose keys have changed in place. */
  private void requireFound(Set<?> keys) {
    for (Object key : keys) {
      if (!keys.contains(key)) {
        throw new CannotCopy(
            where()
                + " has a key whose hash code has changed. Take an element out before changing it,"
                + " and put it back afterwards.");
      }
    }
  }

  /**
   * A copy is sorted anew, which would repair a collection whose keys have changed in place.
   *
   * @param earlier for each place but the first, that of an element which must not be greater
   */
  @SuppressWarnings("unchecked")
  private void addComparator(Comparator<?> order, Collection<?> keys, IntUnaryOperator earlier) {
    var actual = (Comparator<Object>) (order == null ? Comparator.<String>naturalOrder() : order);
    int most = keys instanceof PriorityQueue<?> ? 0 : -1;
    Object[] all = keys.toArray();
    for (int at = 1; at < all.length; at++) {
      if (actual.compare(all[earlier.applyAsInt(at)], all[at]) > most) {
        throw new CannotCopy(
            where()
                + " is out of order, since something that it is sorted by has changed. Take an"
                + " element out before changing it, and put it back afterwards.");
      }
    }
    addOrderly(order);
  }

  private List<Object> sortedKeys(Set<?> keys) {
    for (Object key : keys) {
      if (Values.mutablePart(asValue(key, 0)) != null) {
        throw new CannotCopy(
            where()
                + " is a hash set or map keyed by a mutable "
                + key.getClass().getSimpleName()
                + ". Key it by a record or another immutable value.");
      }
    }
    var sorted = new ArrayList<Object>(keys);
    sorted.sort((one, other) -> Values.compare(asValue(one, 0), asValue(other, 0)));
    return sorted;
  }

  /**
   * An object with only final fields and an equals of its own is as good a key as the list of its
   * fields.
   */
  private static Object asValue(Object key, int depth) {
    ClassLayout layout = key == null ? null : ClassLayout.of(key);
    if (layout == null
        || layout.kind != Kind.OBJECT
        || depth == DEEPEST_KEY
        || !layout.isLikeARecord()) {
      return key;
    }
    return List.of(
        layout.type.getName(),
        Stream.of(layout.read(key)).map(part -> asValue(part, depth + 1)).toList());
  }

  /** The map does not tell which order it keeps, but an empty clone shows it. */
  private void requireInsertionOrder(Object map) {
    @SuppressWarnings("unchecked")
    var probe = (LinkedHashMap<Object, Object>) ((LinkedHashMap<?, ?>) map).clone();
    probe.clear();
    probe.put(0, 0);
    probe.put(1, 1);
    probe.put(0, 1);
    if (probe.firstEntry().getKey().equals(1)) {
      throw new CannotCopy(
          where()
              + " is a LinkedHashMap in access order, which cannot be copied. Keep insertion order,"
              + " and move an entry with putLast.");
    }
  }

  private void addUnsupported(Object object) {
    if (!STATELESS_COMPARATORS.contains(object.getClass())) {
      throw new CannotCopy(
          where()
              + " holds a "
              + object.getClass().getName()
              + ", which cannot be copied. Use plain classes, records with no equals of their own,"
              + " arrays and the usual java.util collections.");
    }
    token(new ObjectSnapshot.Kept(object, object.getClass()));
  }

  private String where() {
    return lastField == null
        ? "The value"
        : "The field " + lastField.getDeclaringClass().getSimpleName() + "." + lastField.getName();
  }
}
