package dev.piecewise.checker.agent;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;

/** The JDK's objects through which code can write a field with no instruction that names it. */
public final class FieldHandles {
  private FieldHandles() {}

  /** The user's classes that it names, with those of the handles that it is made of. */
  public static Set<Class<?>> classesBehind(Object object) {
    if (!isHandle(object)) {
      return Set.of();
    }
    var classes = new LinkedHashSet<Class<?>>();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var reached = new ArrayList<>(List.of(object));
    while (!reached.isEmpty()) {
      Object next = reached.removeLast();
      if (next instanceof Class<?> type) {
        classes.add(type);
      } else if (next instanceof Field field) {
        classes.add(field.getDeclaringClass());
      } else if ((isHandle(next) || isMemberName(next)) && seen.add(next)) {
        addParts(next, reached);
      }
    }
    classes.removeIf(type -> type.isArray() || CodeOrigin.of(type) != CodeOrigin.USER);
    return classes;
  }

  private static boolean isHandle(Object object) {
    return object instanceof Field
        || object instanceof VarHandle
        || object instanceof MethodHandle
        || object instanceof AtomicIntegerFieldUpdater
        || object instanceof AtomicLongFieldUpdater
        || object instanceof AtomicReferenceFieldUpdater;
  }

  private static boolean isMemberName(Object object) {
    return object != null && object.getClass().getName().equals("java.lang.invoke.MemberName");
  }

  private static void addParts(Object handle, List<Object> parts) {
    for (Class<?> type = handle.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          parts.add(read(field, handle));
        }
      }
    }
  }

  private static Object read(Field field, Object holder) {
    try {
      return Agent.trustedLookup().unreflectVarHandle(field).get(holder);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException("the trusted lookup reaches every field", impossible);
    }
  }
}
