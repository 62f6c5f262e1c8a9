package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.agent.WeakIdentitySet;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objenesis.ObjenesisStd;
import org.objenesis.instantiator.ObjectInstantiator;
import org.objenesis.instantiator.sun.UnsafeFactoryInstantiator;

/** How the objects of one class are taken apart and put together again. */
final class ClassLayout {
  enum Kind {
    ATOM,
    RECORD,
    OPTIONAL,
    FIXED_LIST,
    FIXED_SET,
    FIXED_MAP,
    LIST,
    DEQUE,
    LINKED_LIST,
    HEAP,
    HASH_SET,
    LINKED_SET,
    TREE_SET,
    HASH_MAP,
    LINKED_MAP,
    TREE_MAP,
    ENUM_MAP,
    CLONEABLE,
    ARRAY,
    LAMBDA,
    OBJECT,
    LOGGER,
    UNSUPPORTED
  }

  private static final Set<Class<?>> ATOMS = Set.of(Bytes.class, Ref.class, Interface.class);

  private static final Map<Class<?>, Kind> CONTAINERS =
      Map.ofEntries(
          Map.entry(Optional.class, Kind.OPTIONAL),
          Map.entry(ArrayList.class, Kind.LIST),
          Map.entry(ArrayDeque.class, Kind.DEQUE),
          Map.entry(LinkedList.class, Kind.LINKED_LIST),
          Map.entry(PriorityQueue.class, Kind.HEAP),
          Map.entry(HashSet.class, Kind.HASH_SET),
          Map.entry(UnorderedCollections.MutableSet.class, Kind.HASH_SET),
          Map.entry(UnorderedCollections.BackwardSet.class, Kind.HASH_SET),
          Map.entry(UnorderedCollections.FixedSet.class, Kind.FIXED_SET),
          Map.entry(LinkedHashSet.class, Kind.LINKED_SET),
          Map.entry(TreeSet.class, Kind.TREE_SET),
          Map.entry(HashMap.class, Kind.HASH_MAP),
          Map.entry(UnorderedCollections.MutableMap.class, Kind.HASH_MAP),
          Map.entry(UnorderedCollections.BackwardMap.class, Kind.HASH_MAP),
          Map.entry(UnorderedCollections.FixedMap.class, Kind.FIXED_MAP),
          Map.entry(LinkedHashMap.class, Kind.LINKED_MAP),
          Map.entry(TreeMap.class, Kind.TREE_MAP),
          Map.entry(EnumMap.class, Kind.ENUM_MAP),
          Map.entry(StringBuilder.class, Kind.CLONEABLE),
          Map.entry(BitSet.class, Kind.CLONEABLE));

  private static final Pattern FIXED =
      Pattern.compile("java\\.util\\.(ImmutableCollections\\$|Collections\\$(Empty|Singleton)).*");

  private static final ClassValue<ClassLayout> SHAPES =
      new ClassValue<>() {
        @Override
        protected ClassLayout computeValue(Class<?> type) {
          return new ClassLayout(type);
        }
      };

  /** A cache before that, which is twice as fast. */
  private static final ClassLayout[] RECENT = new ClassLayout[1 << 13];

  final Class<?> type;
  final Kind kind;
  final Field[] fields;

  /** Whether the types alone show that its objects are values, with no sets or maps inside. */
  final boolean flat;

  /** Whether it is a plain class whose fields are all final. */
  final boolean hasOnlyFinalFields;

  /**
   * Those of its objects that outlast a run: static fields lead to them, or factories share them.
   */
  final WeakIdentitySet constants = new WeakIdentitySet();

  /** Begins each of its objects in a snapshot, if it has fields. */
  final ObjectSnapshot.Open opening;

  /** Null until it is first read. Threads may each make one. */
  private FieldReader reader;

  /** Null until it is first filled. */
  private volatile MethodHandle[] setters;

  private final Constructor<?> constructor;
  private final ObjectInstantiator<?> instantiator;

  static ClassLayout of(Object object) {
    Class<?> type = object.getClass();
    int at = type.hashCode() & (RECENT.length - 1);
    ClassLayout layout = RECENT[at];
    if (layout == null || layout.type != type) {
      layout = SHAPES.get(type);
      RECENT[at] = layout;
    }
    return layout;
  }

  private ClassLayout(Class<?> type) {
    this.type = type;
    kind = kindOf(type);
    boolean composite = kind == Kind.RECORD || kind == Kind.LAMBDA;
    fields = composite || kind == Kind.OBJECT ? fieldsOf(type) : new Field[0];
    constructor = composite ? constructorOf(type, fields) : null;
    instantiator =
        composite
            ? new UnsafeFactoryInstantiator<>(type)
            : kind == Kind.OBJECT ? new ObjenesisStd().getInstantiatorOf(type) : null;
    flat = kind == Kind.ATOM || (kind == Kind.RECORD && isFlat(type, new HashSet<>()));
    hasOnlyFinalFields =
        kind == Kind.OBJECT
            && Stream.of(fields).allMatch(field -> Modifier.isFinal(field.getModifiers()));
    opening = new ObjectSnapshot.Open(kind, this, fields.length);
  }

  /** Whether all that has a declared type is flat. Those that were seen are judged elsewhere. */
  private static boolean isFlat(Class<?> type, Set<Class<?>> seen) {
    if (isAtom(type) || !seen.add(type)) {
      return true;
    } else if (type.isInterface() && type.isSealed()) {
      return Stream.of(type.getPermittedSubclasses()).allMatch(each -> isFlat(each, seen));
    }
    return type.isRecord()
        && kindOf(type) == Kind.RECORD
        && Stream.of(type.getRecordComponents()).allMatch(each -> isFlat(each.getType(), seen));
  }

  private static boolean isAtom(Class<?> type) {
    return type.isPrimitive()
        || Enum.class.isAssignableFrom(type)
        || ATOMS.contains(type)
        || JdkTypes.isValue(type);
  }

  private static Kind kindOf(Class<?> type) {
    if (isAtom(type)) {
      return Kind.ATOM;
    } else if (CONTAINERS.containsKey(type)) {
      return CONTAINERS.get(type);
    } else if (type.isArray()) {
      return Kind.ARRAY;
    } else if (JdkTypes.isFunction(type) || JdkTypes.isPlainObject(type)) {
      Agent.open(type);
      return JdkTypes.isFunction(type) ? Kind.LAMBDA : Kind.OBJECT;
    } else if (Agent.isLogger(type)) {
      return Kind.LOGGER;
    } else if (EnumSet.class.isAssignableFrom(type)) {
      return Kind.CLONEABLE;
    } else if (FIXED.matcher(type.getName()).matches()
        && (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))) {
      return List.class.isAssignableFrom(type)
          ? Kind.FIXED_LIST
          : Set.class.isAssignableFrom(type) ? Kind.FIXED_SET : Kind.FIXED_MAP;
    }
    for (Class<?> each = type;
        each != Object.class && each != Record.class;
        each = each.getSuperclass()) {
      if (each.getClassLoader() == null
          || !each.getModule().isOpen(each.getPackageName(), ClassLayout.class.getModule())) {
        return Kind.UNSUPPORTED;
      }
    }
    // A bare Object has nothing but its identity, which a copy loses.
    if (type == Object.class
        || Context.class.isAssignableFrom(type)
        || Disk.class.isAssignableFrom(type)) {
      return Kind.UNSUPPORTED;
    }
    if (type.isRecord()) {
      return hasOwnEquals(type) ? Kind.UNSUPPORTED : Kind.RECORD;
    }
    return type.isHidden() ? Kind.LAMBDA : Kind.OBJECT;
  }

  /** States are merged by their values' equality. The compiler's own method is final. */
  private static boolean hasOwnEquals(Class<?> record) {
    return !Modifier.isFinal(equalsOf(record).getModifiers());
  }

  private static Method equalsOf(Class<?> type) {
    try {
      return type.getMethod("equals", Object.class);
    } catch (NoSuchMethodException e) {
      throw new AssertionError(e);
    }
  }

  private static Field[] fieldsOf(Class<?> type) {
    var fields = new ArrayList<Field>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          fields.add(field);
        }
      }
    }
    return fields.toArray(Field[]::new);
  }

  private static Constructor<?> constructorOf(Class<?> type, Field[] fields) {
    try {
      var constructor =
          type.getDeclaredConstructor(
              Stream.of(fields).map(Field::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Whether its objects can change, leaving aside the objects that they point to. */
  boolean isMutable() {
    return switch (kind) {
      case ATOM, RECORD, OPTIONAL, FIXED_LIST, FIXED_SET, FIXED_MAP, LAMBDA -> false;
      case OBJECT -> !hasOnlyFinalFields;
      default -> true;
    };
  }

  /** Whether a picture keeps the identity of those of its objects that cannot change. */
  boolean mayBeShared() {
    return kind == Kind.OBJECT || kind == Kind.LAMBDA;
  }

  /** Whether it matters to a picture that one of its objects is a constant. */
  boolean mayBeConstant() {
    return mayBeShared() || !(flat || isMutable());
  }

  boolean isLikeARecord() {
    return !isMutable() && !equalsOnlyItself();
  }

  boolean equalsOnlyItself() {
    return equalsOf(type).getDeclaringClass() == Object.class;
  }

  /** The values of all its fields. */
  Object[] read(Object object) {
    FieldReader known = reader;
    if (known == null) {
      known = FieldReader.generate(type, fields).orElse(this::readByReflection);
      reader = known;
    }
    return known.read(object);
  }

  private Object[] readByReflection(Object object) {
    var values = new Object[fields.length];
    Arrays.setAll(values, field -> get(object, field));
    return values;
  }

  Object get(Object object, int field) {
    try {
      return fields[field].get(object);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  void set(Object object, int field, Object value) {
    try {
      fields[field].set(object, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** An object whose constructor has not run. */
  Object allocate() {
    return instantiator.newInstance();
  }

  /** Completes a record or lambda that was allocated. Reflection cannot set their fields. */
  Object fill(Object blank, List<Object> values) {
    try {
      MethodHandle[] known = setters;
      if (known == null) {
        known = findSetters();
        setters = known;
      }
      for (int at = 0; at < known.length; at++) {
        known[at].invokeExact(blank, values.get(at));
      }
      return blank;
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot rebuild a " + type.getName(), e);
    }
  }

  private MethodHandle[] findSetters() throws ReflectiveOperationException {
    var found = new MethodHandle[fields.length];
    for (int at = 0; at < fields.length; at++) {
      found[at] =
          Agent.trustedLookup()
              .findSetter(
                  fields[at].getDeclaringClass(), fields[at].getName(), fields[at].getType())
              .asType(MethodType.methodType(void.class, Object.class, Object.class));
    }
    return found;
  }

  /** A record or lambda, from the values of its fields. */
  Object construct(Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot rebuild a " + type.getName(), e);
    }
  }
}
