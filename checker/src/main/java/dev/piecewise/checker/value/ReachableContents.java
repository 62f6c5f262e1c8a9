package dev.piecewise.checker.value;

import dev.piecewise.checker.agent.Agent;
import dev.piecewise.checker.agent.FieldHandles;
import dev.piecewise.machine.Bytes;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.text.DecimalFormatSymbols;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.ListResourceBundle;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What an object leads to, only so as to tell later whether that has changed. Unlike an {@link
 * ObjectSnapshot} it takes any graph, of any depth, and calls no constructor.
 */
public final class ReachableContents {
  /**
   * The JDK's classes, with their subclasses, that are not looked into. The first are immutable but
   * fill caches, the next can only be written to, and the last stand for parts of the JVM.
   */
  private static final Pattern HOLDS_NO_STATE =
      Pattern.compile(
          "java\\.(time\\..+(?<!Builder)"
              + "|math\\..+|util\\.regex\\.Pattern|nio\\.charset\\.Charset|io\\.File"
              + "|net\\.(URL|InetAddress)|util\\.logging\\.Level"
              + "|io\\.Print(Stream|Writer)"
              + "|lang\\.(Thread|ThreadGroup|ClassLoader|Module|(invoke|reflect|constant)\\..+)"
              + "|security\\.Provider|nio\\.file\\.FileSystem)|sun\\.nio\\.fs\\.\\w+Path");

  private static final ClassValue<Boolean> IS_STATELESS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.getClassLoader() == null
              && Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                  .anyMatch(each -> HOLDS_NO_STATE.matcher(each.getName()).matches());
        }
      };

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          var fields = new ArrayList<Field>();
          for (Class<?> each = type; each != null; each = each.getSuperclass()) {
            if (each.getClassLoader() != null) {
              fields.addAll(List.of(each.getDeclaredFields()));
            } else if (!each.isArray() && !isListed(each) && !IS_STATELESS.get(each)) {
              Agent.open(each);
              fields.addAll(List.of(each.getDeclaredFields()));
            }
          }
          return fields.stream()
              .filter(field -> !Modifier.isStatic(field.getModifiers()) && !cachesHashCode(field))
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  private static final Object FILLING_CACHES = new Object();

  /** An object that can change, and what it held at first. A primitive array has its copy. */
  private record Holder(Object object, List<Object> parts) {}

  private final List<Holder> holders = new ArrayList<>();
  private final Set<Class<?>> behindHandles = new LinkedHashSet<>();
  private final List<Object> plainObjects = new ArrayList<>();
  private Class<?> opaque;

  public ReachableContents(Object root) {
    var reached = new ArrayList<>();
    reached.add(root);
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var wrapped = new WrappedObjects();
    while (!reached.isEmpty()) {
      Object object = reached.removeLast();
      if (object != null) {
        reached.addAll(wrapped.behind(object));
        behindHandles.addAll(FieldHandles.classesBehind(object));
      }
      if (object instanceof ThreadLocal || object instanceof ClassValue) {
        opaque = object instanceof ThreadLocal ? ThreadLocal.class : ClassValue.class;
      } else if (hasParts(object) && seen.add(object)) {
        if (isPrimitiveArray(object)) {
          holders.add(new Holder(object, List.of(copyOf(object))));
          continue;
        }
        if (ClassLayout.of(object).mayBeConstant()) {
          plainObjects.add(object);
        }
        fillCaches(object);
        List<Object> parts = partsOf(object);
        reached.addAll(parts);
        if (isMutable(object)) {
          holders.add(new Holder(object, parts));
        }
      }
    }
  }

  /**
   * These can be changed, so all their fields count. But some are filled by the first read, which
   * must not look like a change.
   */
  @SuppressWarnings("JdkObsolete") // Users may have a StringBuffer.
  private static void fillCaches(Object object) {
    boolean ofTheJdk = object.getClass().getClassLoader() == null;
    Supplier<?> read =
        switch (object) {
          case StringBuffer text -> text::toString;
          case TimeZone zone when ofTheJdk -> zone::toZoneId;
          case DecimalFormatSymbols symbols when ofTheJdk -> symbols::getCurrency;
          case ListResourceBundle bundle -> bundle::keySet;
          default -> null;
        };
    if (read != null) {
      // Two threads could each fill it, with different objects.
      synchronized (FILLING_CACHES) {
        try {
          var _ = read.get();
        } catch (RuntimeException _) {
          // So will a handler's read, which then fills nothing.
        }
      }
    }
  }

  private static boolean hasParts(Object object) {
    return object != null
        && switch (ClassLayout.of(object).kind) {
          case ATOM -> object instanceof Enum<?>;
          case LOGGER -> false;
          default -> !IS_STATELESS.get(object.getClass());
        };
  }

  /** Whether its methods tell its contents. Its fields may hold caches, or lead to its siblings. */
  private static boolean isListed(Class<?> type) {
    return Stream.of(Collection.class, Map.class, Reference.class, BitSet.class)
        .anyMatch(container -> container.isAssignableFrom(type));
  }

  private static boolean isPrimitiveArray(Object object) {
    return object.getClass().isArray() && !(object instanceof Object[]);
  }

  private static Object copyOf(Object array) {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().componentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    return copy;
  }

  /** Whether it is of the user's classes, and inherits no contents from a container of the JDK. */
  private static boolean isUsers(Object object) {
    Class<?> base = object.getClass();
    while (base.getClassLoader() != null && !base.isArray()) {
      base = base.getSuperclass();
    }
    return base != object.getClass()
        && (base == Object.class || Modifier.isAbstract(base.getModifiers()));
  }

  private static boolean isMutable(Object object) {
    return isUsers(object)
        ? FIELDS.get(object.getClass()).stream()
            .anyMatch(it -> !Modifier.isFinal(it.getModifiers()))
        : ClassLayout.of(object).isMutable();
  }

  private static List<Object> partsOf(Object object) {
    var parts = new ArrayList<>();
    try {
      addParts(object, parts);
    } catch (RuntimeException | IllegalAccessException e) {
      parts.add(e.getClass()); // Another thread may be changing it.
    }
    return parts;
  }

  private static void addParts(Object object, List<Object> parts) throws IllegalAccessException {
    for (Field field : FIELDS.get(object.getClass())) {
      parts.add(field.get(object));
    }
    if (isUsers(object)) {
      return;
    }
    if (object instanceof Object[] elements) {
      parts.addAll(Arrays.asList(elements));
    } else if (object instanceof Map<?, ?> map) {
      parts.addAll(map.keySet());
      parts.addAll(map.values());
    } else if (object instanceof Collection<?> elements) {
      parts.addAll(elements);
    } else if (object instanceof BitSet bits) {
      parts.add(HexFormat.of().formatHex(bits.toByteArray()));
    } else if (object instanceof Reference<?> reference) {
      parts.add(reference.get());
    } else if (object instanceof ByteBuffer buffer && buffer.isDirect()) {
      parts.add(buffer.duplicate().clear().hashCode());
    }
  }

  /** A name says that only of classes whose code is known. */
  private static boolean cachesHashCode(Field field) {
    Class<?> owner = field.getDeclaringClass();
    return (owner.getClassLoader() == null || owner.getName().equals(Bytes.class.getName()))
        && field.getType() == int.class
        && field.getName().matches("(?i).*hash(code)?");
  }

  /** A class among the contents that keeps its own elsewhere, so that no change would show. */
  public Optional<Class<?>> opaquePart() {
    return Optional.ofNullable(opaque);
  }

  /** Tells every {@link ObjectSnapshot} that a static field leads to these objects. */
  public ReachableContents asConstants() {
    plainObjects.forEach(object -> ClassLayout.of(object).constants.add(object));
    return this;
  }

  /** See {@link FieldHandles}. */
  public Set<Class<?>> classesBehindHandles() {
    return behindHandles;
  }

  public boolean mayChange() {
    return !holders.isEmpty();
  }

  public boolean hasChanged() {
    return !holders.stream().allMatch(ReachableContents::isUnchanged);
  }

  private static boolean isUnchanged(Holder holder) {
    if (isPrimitiveArray(holder.object)) {
      return Objects.deepEquals(holder.object, holder.parts.getFirst());
    }
    List<Object> now = partsOf(holder.object);
    boolean same = now.size() == holder.parts.size();
    for (int at = 0; same && at < now.size(); at++) {
      same = isSame(holder.parts.get(at), now.get(at));
    }
    return same;
  }

  /** Boxes and the entries of a view are made anew at each listing. */
  public static boolean isSame(Object first, Object now) {
    return first == now
        || ((Values.lacksIdentity(first) || first instanceof Map.Entry<?, ?>) && first.equals(now));
  }
}
