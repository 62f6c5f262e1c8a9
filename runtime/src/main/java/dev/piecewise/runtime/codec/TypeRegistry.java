package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.ContainerSerializer.Kind;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Every type reachable from the registered ones, with its number and shape. Fixed once built. */
final class TypeRegistry {
  /** Ends the fact that a type is written by itself, or in a component of type Object. */
  static final String ROOT = " root";

  record Entry(Class<?> type, int number, int wireType, TypeSerializer shape) {}

  private final IdentityHashMap<Class<?>, Entry> byType = new IdentityHashMap<>();
  private final IntObjectMap<Entry> byNumber = new IntObjectHashMap<>();
  private final Set<Class<?>> expanded = new HashSet<>();
  private final SortedSet<String> facts = new TreeSet<>();
  private final TypeSerializer anyValue = new PolymorphicSerializer(this, Object.class);
  private final RecordCodeCache recordCodes = new RecordCodeCache();
  private final TypeNumbers numbers;

  TypeRegistry(
      Collection<? extends Interface<?>> interfaces,
      Collection<? extends Class<?>> types,
      TypeNumbers numbers) {
    this.numbers = numbers;
    for (ScalarSerializer scalarSerializer : ScalarSerializer.values()) {
      add(scalarSerializer.type(), scalarSerializer);
      facts.add(
          "#%d is %s".formatted(numbers.of(scalarSerializer.type()), scalarSerializer.spelling()));
    }
    for (Kind kind : List.of(Kind.LIST, Kind.SET, Kind.MAP, Kind.OPTIONAL)) {
      add(kind.type, new ContainerSerializer(kind, anyValue, anyValue));
      facts.add("#%d is %s".formatted(numbers.of(kind.type), kind.type.getSimpleName()));
    }
    var references = new RefSerializer();
    add(Ref.class, references);
    facts.add("#%d is Ref".formatted(numbers.of(Ref.class)));
    addRoot(Envelope.class);
    for (Interface<?> face : interfaces) {
      references.register(face);
      facts.add("interface " + face.name());
      addRoot(face.messages());
    }
    for (Class<?> type : types) {
      addRoot(type);
    }
  }

  private void addRoot(Type type) {
    TypeSerializer shape = shapeOf(type);
    boolean hasNumber = shape instanceof RecordSerializer || shape instanceof EnumSerializer;
    (hasNumber ? List.of(shape.spelling()) : admittedBy(shape))
        .forEach(root -> facts.add(root + ROOT));
  }

  /** The types that the sealed interfaces in a declared type permit. */
  private List<String> admittedBy(TypeSerializer shape) {
    return switch (shape) {
      case PolymorphicSerializer open ->
          permittedBy(open.bound()).map(numbers::of).map(n -> "#" + n).toList();
      case ContainerSerializer container ->
          Stream.of(container.first(), container.second())
              .flatMap(element -> admittedBy(element).stream())
              .toList();
      default -> List.of();
    };
  }

  private static Stream<Class<?>> permittedBy(Class<?> type) {
    if (type.isRecord() || type.isEnum()) {
      return Stream.of(type);
    }
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(TypeRegistry::permittedBy)
        : Stream.empty();
  }

  /** The shape of a component of type Object. */
  TypeSerializer anyValue() {
    return anyValue;
  }

  RecordCodeCache recordCodes() {
    return recordCodes;
  }

  Entry entryFor(Class<?> type) {
    return byType.get(type);
  }

  Entry entryOf(Object value) {
    Entry entry = byType.get(value.getClass());
    if (entry == null) {
      entry = byType.get(generalTypeOf(value));
    }
    if (entry == null) {
      throw new IllegalArgumentException("the codec was not given " + value.getClass());
    }
    return entry;
  }

  private static Class<?> generalTypeOf(Object value) {
    return switch (value) {
      case List<?> _ -> List.class;
      case Set<?> _ -> Set.class;
      case Map<?, ?> _ -> Map.class;
      case Optional<?> _ -> Optional.class;
      case Enum<?> constant -> constant.getDeclaringClass();
      default -> value.getClass();
    };
  }

  /** Null if there is none. */
  Entry entryNumbered(int number) {
    return byNumber.get(number);
  }

  List<String> facts() {
    return List.copyOf(facts);
  }

  Set<Class<?>> types() {
    return Set.copyOf(byType.keySet());
  }

  private TypeSerializer shapeOf(Type type) {
    return switch (type) {
      case Class<?> plain -> shapeOf(plain, new Type[] {Object.class});
      case ParameterizedType generic ->
          shapeOf((Class<?>) generic.getRawType(), generic.getActualTypeArguments());
      case WildcardType wildcard -> shapeOf(wildcard.getUpperBounds()[0]);
      case TypeVariable<?> variable -> shapeOf(variable.getBounds()[0]);
      default -> throw new IllegalArgumentException(type + " is not a value");
    };
  }

  private TypeSerializer shapeOf(Class<?> declared, Type[] arguments) {
    Class<?> type = MethodType.methodType(declared).wrap().returnType();
    for (Kind kind : Kind.values()) {
      if (type != Object.class && type.isAssignableFrom(kind.type)) {
        return new ContainerSerializer(
            kind, shapeOf(arguments[0]), shapeOf(arguments[arguments.length - 1]));
      }
    }
    if (type.isRecord() && type != Ref.class) {
      // A generic record's components are open, so what they may hold has to be known.
      for (Type argument : arguments) {
        addRoot(argument instanceof TypeVariable<?> ? Object.class : argument);
      }
    }
    if (byType.containsKey(type)) {
      return byType.get(type).shape();
    }
    if (type.isRecord()) {
      return addRecord(type);
    }
    if (type.isEnum()) {
      return addEnum(type);
    }
    if (type != Object.class && !type.isInterface()) {
      throw new IllegalArgumentException(type.getTypeName() + " is not a value");
    }
    if (type.isSealed() && expanded.add(type)) {
      for (Class<?> permitted : type.getPermittedSubclasses()) {
        shapeOf(permitted);
      }
    }
    return new PolymorphicSerializer(this, type);
  }

  private TypeSerializer addRecord(Class<?> type) {
    var shape = new RecordSerializer(type, numbers.of(type), numbers.retiredFieldsOf(type));
    add(type, shape);
    facts.add(shape.spelling());
    for (int field : numbers.retiredFieldsOf(type)) {
      facts.add("%s %d %s".formatted(shape.spelling(), field, TypeTable.RETIRED));
    }
    for (RecordComponent component : type.getRecordComponents()) {
      TypeSerializer part;
      try {
        part = shapeOf(component.getGenericType());
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s, in %s.%s".formatted(e.getMessage(), type.getName(), component.getName()), e);
      }
      // An int and an Integer differ in what their absence means.
      String spelling =
          component.getType().isPrimitive() ? component.getType().getName() : part.spelling();
      String field = shape.spelling() + " " + shape.add(component, part);
      facts.add("%s %s: %s".formatted(field, component.getName(), spelling));
      admittedBy(part).forEach(admitted -> facts.add(field + " admits " + admitted));
    }
    return shape;
  }

  private TypeSerializer addEnum(Class<?> type) {
    var shape = new EnumSerializer(type, numbers);
    add(type, shape);
    for (Object constant : type.getEnumConstants()) {
      facts.add("%s constant %d".formatted(shape.spelling(), numbers.of((Enum<?>) constant)));
    }
    return shape;
  }

  private void add(Class<?> type, TypeSerializer typeSerializer) {
    var entry = new Entry(type, numbers.of(type), typeSerializer.wireType(), typeSerializer);
    Entry other = byNumber.put(entry.number(), entry);
    if (other != null) {
      throw new IllegalArgumentException(type + " and " + other.type() + " have the same number");
    }
    byType.put(type, entry);
  }
}
