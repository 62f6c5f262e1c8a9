package dev.piecewise.checker.agent;

import java.lang.StackWalker.StackFrame;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The calls that led to a hook.
 *
 * @param library the frames of the JDK and of stand-ins, from the hook to its first other caller
 * @param callers that caller, and all below it
 */
record CallStack(List<StackFrame> library, List<StackFrame> callers) {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** These may hand what they iterate or print to their caller. The rest of the JDK does not. */
  private static final Pattern PASSES_ON =
      Pattern.compile(
          "java\\.util\\.(?!ServiceLoader|ResourceBundle|Locale|Currency)[A-Z]"
              + "|java\\.lang\\.(?!Class|Module|Thread|Stack)[A-Z]"
              + "|java\\.(util\\.(concurrent|function|stream)|lang\\.runtime|io|text)\\."
              + "|jdk\\.(internal\\.util|proxy)|com\\.sun\\.proxy|dev\\.piecewise\\.");

  /** No order changes what these do. */
  private static final Pattern BLIND_TO_ORDER =
      Pattern.compile(
          ".*\\.(equals|hashCode|contains(All|Key|Value)?|removeAll|retainAll|disjoint|frequency)"
              + "|java\\.util\\.((Set|Map|EnumSet)\\.copyOf|EnumMap\\.<init>)"
              + "|java\\.util\\.stream\\.Collectors\\.lambda\\$(toUnmodifiable[SM]|groupingBy).*");

  static CallStack now() {
    List<StackFrame> frames = WALKER.walk(all -> all.dropWhile(CallStack::isOfTheAgent).toList());
    int first = 0;
    while (first < frames.size() && isLibrary(frames.get(first))) {
      first++;
    }
    return new CallStack(frames.subList(0, first), frames.subList(first, frames.size()));
  }

  private static boolean isOfTheAgent(StackFrame frame) {
    return frame.getDeclaringClass().getPackageName().equals(CallStack.class.getPackageName())
        && CodeOrigin.of(frame.getDeclaringClass()) != CodeOrigin.USER;
  }

  private static boolean isLibrary(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return CodeOrigin.of(type) == CodeOrigin.JDK
        || UnorderedStandIn.class.isAssignableFrom(type)
        || isOfTheAgent(frame);
  }

  /** Whether user code asked for this, and not just to load or link a class, or to log. */
  boolean isUsers() {
    if (callers.isEmpty() || !isUsers(callers.getFirst())) {
      return false;
    }
    if (library.stream().anyMatch(CallStack::isMachinery)) {
      return false;
    }
    for (StackFrame frame : callers) {
      if (isMachinery(frame)) {
        return false;
      } else if (isInitializer(frame)) {
        break;
      }
    }
    return true;
  }

  /** What a user's driver inherits from the checker's interface is the user's too. */
  private static boolean isUsers(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return CodeOrigin.of(type) == CodeOrigin.USER
        || (type.isInterface() && frame.getMethodName().equals("describe"));
  }

  private static boolean isMachinery(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return CodeOrigin.of(type) == CodeOrigin.LOGGING
        || (CodeOrigin.of(type) != CodeOrigin.USER && isInitializer(frame))
        || ClassLoader.class.isAssignableFrom(type)
        || type.getName().equals("java.lang.invoke.MethodHandleNatives");
  }

  static boolean isInitializer(StackFrame frame) {
    return frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME);
  }

  /** Whether what the JDK is doing can show in what it gives back. */
  boolean reachesCaller() {
    return library.stream().allMatch(frame -> PASSES_ON.matcher(frame.getClassName()).lookingAt());
  }

  boolean isBlindToOrder() {
    return library.stream()
        .anyMatch(
            it -> BLIND_TO_ORDER.matcher(it.getClassName() + '.' + it.getMethodName()).matches());
  }

  /** A hash code that serves only to work out another is judged where that one is used. */
  boolean isInsideHashCode() {
    return callers.stream()
        .takeWhile(frame -> !isInitializer(frame))
        .anyMatch(frame -> frame.getMethodName().equals("hashCode"));
  }

  /** The method of the JDK that user code called. */
  String entry() {
    return labelOf(library.getLast());
  }

  /** Takes what the first caller did, such as "calls System.nanoTime". */
  Finding finding(String deed) {
    StackFrame caller = callers.getFirst();
    int made = caller.getClassName().indexOf(MethodReferences.SUFFIX);
    if (made < 0) {
      return new Finding(labelOf(caller) + ' ' + deed, caller.toStackTraceElement().toString());
    }
    String host = caller.getClassName().substring(0, made);
    return new Finding(
        "a method reference in " + host.substring(host.lastIndexOf('.') + 1) + ' ' + deed, host);
  }

  private static String labelOf(StackFrame frame) {
    return JdkCalls.label(frame.getClassName(), frame.getMethodName());
  }
}
