package dev.piecewise.checker.agent;

import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Remembers the static initializers that had a finding. Each runs once, but what it stored may
 * serve any later check, so the code that uses it gets hooks from then on.
 */
public final class StaticInitializers {
  /**
   * What an initializer has spoiled.
   *
   * @param type the name of its class, with slashes
   * @param whole whether every use of the class counts, and not just a read of these fields
   */
  public record Taint(String type, Set<String> fields, boolean whole, Finding finding) {}

  private static final List<Taint> TAINTS = new CopyOnWriteArrayList<>();

  /** The names of the fields that each class mentions, by the class's name. */
  private static final Map<String, Set<String>> MENTIONS = new ConcurrentHashMap<>();

  private StaticInitializers() {}

  /** All so far. */
  public static List<Taint> taints() {
    return List.copyOf(TAINTS);
  }

  /**
   * Takes over what another JVM has seen, for initializers that ran here while nobody watched.
   *
   * @return whether any of it was new
   */
  public static boolean adopt(List<Taint> taints) {
    boolean anyNew = false;
    for (Taint taint : taints) {
      anyNew |= add(taint);
    }
    return anyNew;
  }

  /** Returns whether the class needs hooks for what is tainted so far. */
  static boolean noteClass(String name, Set<String> fields) {
    MENTIONS.put(name, fields);
    return watchesClass(name)
        || TAINTS.stream().anyMatch(taint -> !Collections.disjoint(taint.fields, fields));
  }

  static boolean watchesClass(String name) {
    return TAINTS.stream().anyMatch(it -> it.whole && it.type.equals(name));
  }

  static boolean watchesField(String name) {
    return TAINTS.stream().anyMatch(taint -> taint.fields.contains(name));
  }

  /**
   * What is wrong with a use of a class, or null.
   *
   * @param field the static field that is read, which may be inherited. Null for any other use
   */
  static Finding findingOf(Class<?> type, String field) {
    for (Taint taint : TAINTS) {
      if (field == null
          ? taint.whole && taint.type.equals(CodeOrigin.nameOf(type))
          : taint.fields.contains(field) && inherits(type, taint.type)) {
        return taint.finding;
      }
    }
    return null;
  }

  private static boolean inherits(Class<?> type, String ancestor) {
    return type != null
        && (CodeOrigin.nameOf(type).equals(ancestor)
            || inherits(type.getSuperclass(), ancestor)
            || Stream.of(type.getInterfaces()).anyMatch(each -> inherits(each, ancestor)));
  }

  /**
   * Taints the classes that are being initialized.
   *
   * @return whether that is enough, since the value can go only into the class's own fields
   */
  static boolean taint(CallStack stack, Finding finding) {
    List<StackFrame> initializers =
        stack.callers().stream().filter(CallStack::isInitializer).toList();
    StackFrame innermost = initializers.getFirst();
    Class<?> type = innermost.getDeclaringClass();
    Optional<InitializerCode> code =
        UserCodeTransformer.classFileOf(type).map(InitializerCode::new);
    Set<String> constants =
        code.filter(_ -> stack.callers().indexOf(innermost) == 0)
            .map(it -> it.constantsSetIn(innermost.getLineNumber()))
            .orElse(Set.of());
    // The JDK hands out an enum's constants with no read of a field.
    boolean keeps = !type.isEnum() && code.filter(InitializerCode::keepsToItsClass).isPresent();
    if (keeps || !constants.isEmpty()) {
      add(
          new Taint(
              CodeOrigin.nameOf(type),
              constants.isEmpty() ? staticFieldsOf(type) : constants,
              false,
              finding));
      return true;
    }
    initializers.stream()
        .map(StackFrame::getDeclaringClass)
        .forEach(
            each -> add(new Taint(CodeOrigin.nameOf(each), staticFieldsOf(each), true, finding)));
    return false;
  }

  private static Set<String> staticFieldsOf(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> Modifier.isStatic(field.getModifiers()) && !field.isSynthetic())
        .map(field -> field.getName())
        .collect(Collectors.toSet());
  }

  private static synchronized boolean add(Taint taint) {
    for (Taint known : TAINTS) {
      if (known.type.equals(taint.type)
          && (known.whole || (!taint.whole && known.fields.containsAll(taint.fields)))) {
        return false;
      }
    }
    TAINTS.add(taint);
    Agent.retransform(
        Agent.userClasses()
            .filter(
                type ->
                    CodeOrigin.nameOf(type).equals(taint.type)
                        || !Collections.disjoint(
                            MENTIONS.getOrDefault(CodeOrigin.nameOf(type), Set.of()),
                            taint.fields)));
    return true;
  }
}
