package dev.piecewise.checker.agent;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The objects that the static fields of users' classes lead to, by any path but through the
 * checker's own objects. It looks only when it is asked, and runs no code of theirs.
 */
public final class StaticObjects {
  /** These lead to all of the JVM. */
  private static final List<Class<?>> ENDS =
      List.of(Class.class, ClassLoader.class, Module.class, Thread.class, ThreadGroup.class);

  private static final ClassValue<List<MethodHandle>> GETTERS =
      new ClassValue<>() {
        @Override
        protected List<MethodHandle> computeValue(Class<?> type) {
          return ENDS.stream().anyMatch(end -> end.isAssignableFrom(type))
              ? List.of()
              : Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                  .flatMap(each -> gettersOf(each, false))
                  .toList();
        }
      };

  private final Set<Class<?>> walked = new HashSet<>();
  private final Set<Object> reached = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Object> asked = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Loading the agent gives lambdas new classes, so it must not fall between two pictures. */
  public StaticObjects() {
    Agent.install();
  }

  /** Whoever got an object from a class has begun to initialize that. No other needs a look. */
  public boolean contains(Object object) {
    if (!reached.contains(object) && asked.add(object)) {
      lookAgain();
    }
    return wasReached(object);
  }

  /** Whether it was among them at the last look. This is quick, and keeps nothing. */
  public boolean wasReached(Object object) {
    return reached.contains(object);
  }

  /** Looks at the classes that were initialized since the last look. True if that found more. */
  public boolean lookAgain() {
    int before = reached.size();
    List<Class<?>> initializing = initializingOnThisThread();
    Agent.userClasses()
        .filter(type -> !walked.contains(type))
        .filter(type -> Agent.isInitialized(type) || initializing.contains(type))
        .toList()
        .forEach(this::walk);
    return reached.size() > before;
  }

  private static List<Class<?>> initializingOnThisThread() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .filter(frame -> frame.getMethodName().equals("<clinit>"))
                    .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                    .toList());
  }

  private void walk(Class<?> type) {
    walked.add(type);
    var waiting = new ArrayList<Object>();
    gettersOf(type, true).forEach(getter -> waiting.add(read(getter, null)));
    while (!waiting.isEmpty()) {
      Object object = waiting.removeLast();
      if (object != null && isOfUsersOrTheJdk(object) && reached.add(object)) {
        switch (object) {
          case Object[] elements -> waiting.addAll(Arrays.asList(elements));
          case Reference<?> reference -> waiting.add(reference.get());
          default -> GETTERS.get(object.getClass()).forEach(it -> waiting.add(read(it, object)));
        }
      }
    }
  }

  private static boolean isOfUsersOrTheJdk(Object object) {
    CodeOrigin origin = CodeOrigin.of(object.getClass());
    return origin == CodeOrigin.USER || origin == CodeOrigin.JDK;
  }

  private static Stream<MethodHandle> gettersOf(Class<?> type, boolean statics) {
    try {
      return Stream.of(type.getDeclaredFields())
          .filter(it -> Modifier.isStatic(it.getModifiers()) == statics)
          .filter(it -> !it.getType().isPrimitive())
          .map(StaticObjects::getterOf);
    } catch (LinkageError _) {
      return Stream.empty(); // The type of one is missing from the class path.
    }
  }

  /** It takes the holder, which a static field ignores. */
  private static MethodHandle getterOf(Field field) {
    try {
      MethodHandle getter = Agent.trustedLookup().unreflectGetter(field);
      return (Modifier.isStatic(field.getModifiers())
              ? MethodHandles.dropArguments(getter, 0, Object.class)
              : getter)
          .asType(MethodType.genericMethodType(1));
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException("the trusted lookup reaches every field", impossible);
    }
  }

  private static Object read(MethodHandle getter, Object holder) {
    try {
      return (Object) getter.invokeExact(holder);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable impossible) {
      throw new IllegalStateException("a read of a field throws nothing else", impossible);
    }
  }
}
