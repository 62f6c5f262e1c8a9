package dev.piecewise.checker.agent;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Judges the hooks that fire on one thread, between {@link #begin} and {@link #end}. It notes the
 * first finding and throws nothing, since user code could catch that, and an initializer that
 * throws leaves its class unusable. Only an exit is stopped by an exception.
 */
public final class NondeterminismDetector {
  /** What some code returned, and its first finding or null. */
  public record Watched<T>(T value, Finding finding) {}

  private enum State {
    /** No user code runs, or the detector itself is at work. */
    OFF,
    WATCHING,
    /** The detector tries something out, to see which hooks fire. */
    PROBING
  }

  private static final Trap[] TRAPS = Trap.values();
  private static final WeakIdentitySet UNSEEDED = new WeakIdentitySet();

  private static volatile boolean reversesMembers;

  private final IterationOrder iterationOrder = new IterationOrder(this);
  private final Map<String, long[]> staticReads = new HashMap<>();

  /** The atomic reference that each read was last of, unless it has been written since. */
  private final Map<Object, Object> freshReads = new HashMap<>();

  private State state = State.OFF;
  private Finding finding;

  /** Null unless clocks and generators are allowed, and are only to be listed. */
  private Set<String> volatileReads;

  private long standInWalks;
  private Object probedTable;
  private boolean probedIdentity;

  NondeterminismDetector() {}

  /** Loads what a hook needs before it can tell whether to do anything. */
  static void prepare() {
    new WatchedThread(() -> {}, "").detector.onTrap(null, null, 0);
  }

  /**
   * Starts to watch this thread, if it is a {@link WatchedThread}.
   *
   * @param volatileReads null if clocks and generators are findings. Otherwise each read of one is
   *     added to this, and reflection lists members in a fixed order
   */
  public static void begin(Set<String> volatileReads) {
    if (Thread.currentThread() instanceof WatchedThread thread) {
      NondeterminismDetector detector = thread.detector;
      detector.finding = null;
      detector.volatileReads = volatileReads;
      detector.iterationOrder.reset();
      detector.staticReads.clear();
      detector.freshReads.clear();
      detector.state = State.WATCHING;
    }
  }

  /** Stops watching, and returns the first finding or null. */
  public static Finding end() {
    if (Thread.currentThread() instanceof WatchedThread thread) {
      thread.detector.state = State.OFF;
      return thread.detector.finding;
    }
    return null;
  }

  public static boolean isWatching() {
    return Thread.currentThread() instanceof WatchedThread thread
        && thread.detector.state != State.OFF;
  }

  /** Whether this thread works for a search. */
  public static boolean isSearching() {
    return Thread.currentThread() instanceof WatchedThread thread && thread.staticUses() != null;
  }

  /** Runs code on a watched thread of its own, and throws what that throws. */
  public static <T> Watched<T> watch(Supplier<T> code) {
    Agent.install();
    var task =
        new FutureTask<>(
            () -> {
              begin(null);
              T value = code.get();
              return new Watched<>(value, end());
            });
    new WatchedThread(task, "piecewise-watched").start();
    try {
      return task.get();
    } catch (ExecutionException wrapper) {
      if (wrapper.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) wrapper.getCause();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    }
  }

  /**
   * Runs code again if it set off an initializer that had a finding. A method that was running at
   * that moment had no hooks for it, and so may have read a spoiled constant unnoticed.
   */
  public static <T> T untilSettled(Supplier<T> code) {
    while (true) {
      int taints = StaticInitializers.taints().size();
      T value = code.get();
      if (StaticInitializers.taints().size() == taints) {
        return value;
      }
    }
  }

  /** From now on, reflection lists members in another order than it does in the first JVM. */
  public static void reverseMembers() {
    reversesMembers = true;
  }

  /** Whether this is a generator that was made without a seed, and has been given none. */
  public static boolean isUnseeded(Object generator) {
    return UNSEEDED.contains(generator);
  }

  /** How often watched code on this thread has iterated a stand-in for a set or map. */
  public static long standInWalks() {
    return Thread.currentThread() instanceof WatchedThread thread
        ? thread.detector.standInWalks
        : 0;
  }

  /**
   * Counts a read of a static field on this watched thread, and returns its number since {@link
   * #begin}.
   */
  public static long countRead(String field) {
    NondeterminismDetector detector = ((WatchedThread) Thread.currentThread()).detector;
    return ++detector.staticReads.computeIfAbsent(field, _ -> new long[1])[0];
  }

  /** The hook of a stand-in for a set. */
  public static void iterates(UnorderedStandIn set) {
    if (Thread.currentThread() instanceof WatchedThread thread) {
      thread.detector.onTrap(set, null, Trap.ITERATES.ordinal());
    }
  }

  /** The hook of an {@link UnorderedStream}. */
  static void seesOrder(String doubt) {
    if (Thread.currentThread() instanceof WatchedThread thread
        && thread.detector.state == State.WATCHING) {
      thread.detector.state = State.OFF;
      try {
        thread.detector.reportOrder(doubt);
      } finally {
        thread.detector.state = State.WATCHING;
      }
    }
  }

  /** As {@link WatchedThread#pictureOf}, which is not the user's doing. */
  static Object pictureOf(Object object) {
    if (!(Thread.currentThread() instanceof WatchedThread thread)) {
      return null;
    }
    State before = thread.detector.state;
    thread.detector.state = State.OFF;
    try {
      return thread.pictureOf(object);
    } finally {
      thread.detector.state = before;
    }
  }

  Object onTrap(Object subject, Object detail, int trap) {
    return state == State.OFF ? subject : whileOff(subject, detail, TRAPS[trap]);
  }

  private Object whileOff(Object subject, Object detail, Trap trap) {
    State before = state;
    state = State.OFF;
    try {
      if (before == State.PROBING) {
        probe(subject, trap);
        return subject;
      } else if (trap == Trap.SWAPS_REFERENCE) {
        return swaps((AtomicReference<?>) subject, detail);
      } else if (trap == Trap.STREAMS) {
        String doubt = iterationOrder.doubtBehind(detail);
        return doubt == null
            ? subject
            : UnorderedStream.of(new ArrayList<>((Collection<?>) detail).stream(), doubt);
      }
      judge(subject, detail, trap);
      return subject;
    } finally {
      state = before;
    }
  }

  private void judge(Object subject, Object detail, Trap trap) {
    switch (trap) {
      case ITERATES -> {
        standInWalks += subject instanceof UnorderedStandIn ? 1 : 0;
        reportOrder(iterationOrder.iterates(subject));
      }
      case EXITS -> {
        report("ends the JVM", _ -> true);
        throw ExitGuard.refusal();
      }
      case COMPARES -> compares(subject, detail, "with ==");
      case LOOKS_UP_IDENTITY -> compares(subject, subject, "in an IdentityHashMap");
      case READS_REFERENCE -> freshReads.put(detail, subject);
      case WRITES_REFERENCE -> writes(subject);
      case READS_STATIC -> readsStatic((String) detail, subject);
      case WRITES_STATIC -> writesStatic((String) subject);
      case USES_ENUM_FIELD -> {
        if (subject instanceof Enum<?> constant) {
          String owner = constant.getDeclaringClass().getName();
          readsStatic(owner + '.' + constant.name() + '.' + detail, constant);
        }
      }
      case FILLS -> iterationOrder.fills(subject, detail);
      case TREEIFIES -> IterationOrder.treeifies(subject);
      case HASHES, HASHES_ELEMENTS, HASHES_IDENTITY -> {
        if (detail == null && hashesIdentity(subject, trap)) {
          report(
              trap == Trap.HASHES_IDENTITY
                  ? "calls " + subject
                  : "uses a hash code that rests on identity, which may differ between JVMs",
              stack -> !stack.isInsideHashCode());
        }
      }
      case PRINTS -> {
        if (IdentityHashes.inHashOf(subject, this)) {
          report(Finding.PRINTS_IDENTITY, CallStack::reachesCaller);
        }
      }
      case MAKES_UNSEEDED -> UNSEEDED.add(subject);
      case SEEDS -> UNSEEDED.remove(subject);
      case DRAWS -> {
        if (UNSEEDED.contains(subject)) {
          readsVolatile(null);
        }
      }
      case READS_IN_THE_JDK -> readsVolatile(null);
      case CALLS_VOLATILE -> {
        if (detail == null || (Boolean) detail) {
          readsVolatile((String) subject);
        }
      }
      case CALLS_UNKNOWN -> reportUnknown((String) subject);
      case REFLECTS -> reflects(subject);
      case USES_CLASS -> uses((Class<?>) subject, (String) detail);
      case ENTERS_STATEFUL -> comparesStatics((Class<?>) subject);
      case ENTERS_UNWATCHED -> {
        StaticUses uses = ((WatchedThread) Thread.currentThread()).staticUses();
        if (uses != null) {
          uses.enteredUnwatched((Class<?>) subject);
        }
      }
      case MAKES_THREAD -> throw new AssertionError("a new thread is only marked");
      case STREAMS, SWAPS_REFERENCE -> throw new AssertionError("its subject is replaced");
    }
  }

  /** Null in a suite's own code and in a library, whose objects are never copied. */
  private StaticUses staticUses() {
    return volatileReads == null ? ((WatchedThread) Thread.currentThread()).staticUses() : null;
  }

  /** Copies of states do not keep apart equal values, nor together the uses of one. */
  private void compares(Object one, Object other, String how) {
    if (staticUses() != null
        && ((WatchedThread) Thread.currentThread()).lacksIdentity(one)
        && ((WatchedThread) Thread.currentThread()).lacksIdentity(other)
        && one.equals(other)) {
      report(
          "compares two equal values of "
              + (one instanceof Collection<?> || one instanceof Map<?, ?>
                  ? "an immutable collection"
                  : one.getClass().getSimpleName())
              + " "
              + how
              + ", and not by equals",
          stack -> !isInitializing(stack));
    }
  }

  private Object swaps(AtomicReference<?> reference, Object expectedRead) {
    boolean harmless = reference == null || freshReads.get(expectedRead) == reference;
    writes(reference);
    return harmless ? null : reference.get();
  }

  private void writes(Object reference) {
    freshReads.values().removeIf(it -> it == reference);
  }

  private void readsStatic(String field, Object value) {
    StaticUses uses = staticUses();
    if (uses != null && !uses.readAgain(field) && !isInitializing(CallStack.now())) {
      uses.read(field, value).forEach(this::comparesStatics);
    }
  }

  /**
   * From now on, the search compares all of this class's static fields, however they are reached.
   */
  private void comparesStatics(Class<?> type) {
    StaticUses uses = staticUses();
    if (uses == null
        || uses.compares(type)
        || CodeOrigin.of(type) != CodeOrigin.USER
        || isInitializing(CallStack.now())) {
      return;
    }
    state = State.WATCHING;
    try {
      var _ = Class.forName(type.getName(), true, type.getClassLoader());
    } catch (ClassNotFoundException _) {
      // It is hidden, and the first read of a field initializes it.
    } catch (LinkageError _) {
      return; // No code can use its fields either.
    } finally {
      state = State.OFF;
    }
    uses.compare(type).forEach(this::comparesStatics);
  }

  private void writesStatic(String field) {
    StaticUses uses = staticUses();
    if (uses != null && !isInitializing(CallStack.now())) {
      uses.written(field);
    }
  }

  private boolean hashesIdentity(Object subject, Trap trap) {
    return switch (trap) {
      case HASHES -> IdentityHashes.inHashOf(subject, this);
      case HASHES_ELEMENTS ->
          subject != null && IdentityHashes.inAny(Arrays.asList((Object[]) subject), this);
      default -> trap == Trap.HASHES_IDENTITY;
    };
  }

  private void probe(Object subject, Trap trap) {
    if (trap == Trap.ITERATES) {
      probedTable = probedTable == null ? subject : probedTable;
    } else if (!probedIdentity && !(trap == Trap.HASHES && IdentityHashes.hasOwnCode(subject))) {
      // Code that is about to run under this probe need not be tried beforehand.
      probedIdentity = hashesIdentity(subject, trap);
    }
  }

  /** The set or map whose hook fires first when this is iterated, or null. */
  Object tableIteratedBy(Collection<?> collection) {
    probedTable = null;
    state = State.PROBING;
    try {
      var _ = collection.iterator();
      return probedTable;
    } finally {
      state = State.OFF;
      probedTable = null;
    }
  }

  /** Runs a user's {@code hashCode}, whose call sites have hooks. */
  boolean usesIdentityToHash(Object object) {
    boolean outer = probedIdentity;
    probedIdentity = false;
    state = State.PROBING;
    try {
      var _ = object.hashCode();
      return probedIdentity;
    } finally {
      state = State.OFF;
      probedIdentity = outer;
    }
  }

  private void reflects(Object found) {
    switch (found) {
      case Class<?> type -> uses(type, null);
      case Field field -> {
        comparesStatics(field.getDeclaringClass());
        uses(field.getDeclaringClass(), field.getName());
      }
      case Field[] fields ->
          Stream.of(fields).map(Field::getDeclaringClass).forEach(this::comparesStatics);
      case Executable[] members -> lists(members);
      case Method method ->
          looksUp(
              method, MethodType.methodType(method.getReturnType(), method.getParameterTypes()));
      case Constructor<?> made ->
          looksUp(made, MethodType.methodType(void.class, made.getParameterTypes()));
      case MethodHandle handle -> {
        try {
          MethodHandleInfo info = Agent.trustedLookup().revealDirect(handle);
          reflects(info.reflectAs(Member.class, Agent.trustedLookup()));
        } catch (IllegalArgumentException _) {
          // It is no plain member, and so none of the JDK's clocks.
        }
      }
      case null -> {}
      default -> FieldHandles.classesBehind(found).forEach(this::comparesStatics);
    }
  }

  /** A call by reflection has no call site, so the look-up counts for it. */
  private void looksUp(Executable member, MethodType type) {
    String owner = CodeOrigin.nameOf(member.getDeclaringClass());
    String name = member instanceof Method ? member.getName() : "<init>";
    switch (JdkCalls.of(owner, name, type.descriptorString())) {
      case VOLATILE -> readsVolatile(JdkCalls.label(owner, name));
      case UNKNOWN, IDENTITY_HASH -> reportUnknown(JdkCalls.label(owner, name));
      default -> {}
    }
  }

  private void lists(Executable[] members) {
    if (members.length < 2) {
      return;
    } else if (volatileReads == null) {
      report("can see the order of the members of a class", _ -> true);
      return;
    }
    List<Executable> order = Arrays.asList(members);
    order.sort(Comparator.comparing(Executable::toString));
    if (reversesMembers) {
      Collections.reverse(order);
      if (members.length % 2 == 1) {
        Collections.swap(order, members.length / 2, members.length / 2 + 1);
      }
    }
  }

  private void uses(Class<?> type, String field) {
    Finding spoiled = StaticInitializers.findingOf(type, field);
    if (spoiled != null) {
      CallStack stack = CallStack.now();
      if (stack.isUsers()) {
        note(stack, spoiled);
      }
    }
  }

  /** Takes the method that was called, or null if the stack has to tell. */
  private void readsVolatile(String method) {
    CallStack stack = CallStack.now();
    if (!stack.isUsers()) {
      return;
    }
    Finding read = stack.finding("calls " + (method == null ? stack.entry() : method));
    if (volatileReads == null || isInitializing(stack)) {
      report(stack, read);
    } else {
      volatileReads.add(read.what());
    }
  }

  private void reportUnknown(String method) {
    report("calls " + method + ", which is not known to give the same in every JVM", _ -> true);
  }

  private void reportOrder(String doubt) {
    if (doubt != null) {
      report("can see the order of " + doubt, it -> it.reachesCaller() && !it.isBlindToOrder());
    }
  }

  private void report(String deed, Predicate<CallStack> matters) {
    CallStack stack = CallStack.now();
    if (stack.isUsers() && matters.test(stack)) {
      report(stack, stack.finding(deed));
    }
  }

  private void report(CallStack stack, Finding found) {
    note(
        stack,
        isInitializing(stack)
            ? new Finding(found.what() + " for a static initializer", found.where())
            : found);
  }

  private void note(CallStack stack, Finding found) {
    boolean contained = isInitializing(stack) && StaticInitializers.taint(stack, found);
    if (!contained && finding == null) {
      finding = found;
    }
  }

  private static boolean isInitializing(CallStack stack) {
    return stack.callers().stream().anyMatch(CallStack::isInitializer);
  }
}
