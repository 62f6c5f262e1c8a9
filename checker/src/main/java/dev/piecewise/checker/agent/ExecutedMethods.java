package dev.piecewise.checker.agent;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Records which methods each check executes, on its own thread and on those that it starts. What
 * builds the checks or initializes a class runs only once, so it counts for every check.
 */
public final class ExecutedMethods {
  private static final int MOST_METHODS = 1 << 17;
  private static final ClassDesc SELF = ExecutedMethods.class.describeConstable().orElseThrow();

  /** For each number that a method has been given, its id and that of its class. */
  private static final int[] METHOD_IDS = new int[MOST_METHODS];

  private static final int[] CLASS_IDS = new int[MOST_METHODS];
  private static final AtomicInteger NUMBERED = new AtomicInteger();

  /** A byte for each method, since threads would lose each other's bits. */
  private static final boolean[] SHARED = new boolean[MOST_METHODS];

  private static final Map<String, boolean[]> BY_CHECK = new ConcurrentHashMap<>();
  private static final Set<String> UNSEEN = ConcurrentHashMap.newKeySet();
  private static volatile boolean recording;

  private static final InheritableThreadLocal<Log> LOG =
      new InheritableThreadLocal<>() {
        @Override
        protected Log initialValue() {
          return new Log(null);
        }

        @Override
        protected Log childValue(Log parent) {
          return new Log(parent.executed);
        }
      };

  /** Where one thread's calls are noted. */
  static final class Log {
    /** Null if it works for no check. */
    private boolean[] executed;

    /** How many initializers it is in. One that throws stays counted, which only adds methods. */
    private int initializers;

    private Log(boolean[] executed) {
      this.executed = executed;
    }
  }

  private ExecutedMethods() {}

  /** Takes which classes to watch, by their names with slashes. They must not be loaded yet. */
  public static void record(Predicate<String> classes) {
    recording = true;
    Agent.transformFirst(
        new ClassFileTransformer() {
          @Override
          public byte[] transform(
              ClassLoader loader, String name, Class<?> old, ProtectionDomain at, byte[] bytes) {
            return name != null
                    && classes.test(name)
                    && CodeOrigin.of(name, loader, at) == CodeOrigin.USER
                ? withHooks(name, bytes)
                : null;
          }
        });
    Agent.userClasses().map(CodeOrigin::nameOf).filter(classes).forEach(UNSEEN::add);
  }

  /** Runs code that builds checks. */
  public static <T> T forAll(Supplier<T> code) {
    return into(SHARED, code);
  }

  public static <T> T forCheck(String name, Supplier<T> code) {
    return recording ? into(flagsOf(name), code) : code.get();
  }

  private static boolean[] flagsOf(String check) {
    return BY_CHECK.computeIfAbsent(check, _ -> new boolean[MOST_METHODS]);
  }

  private static <T> T into(boolean[] executed, Supplier<T> code) {
    Log log = LOG.get();
    boolean[] before = log.executed;
    log.executed = executed;
    try {
      return code.get();
    } finally {
      log.executed = before;
    }
  }

  /** What a check that has ended depended on: methods, their classes, and the unseen classes. */
  public static MethodSet of(String check) {
    boolean[] own = flagsOf(check);
    IntStream seen =
        IntStream.range(0, Math.min(NUMBERED.get(), MOST_METHODS))
            .filter(number -> own[number] || SHARED[number])
            .flatMap(number -> IntStream.of(METHOD_IDS[number], CLASS_IDS[number]));
    return new MethodSet(
        IntStream.concat(seen, UNSEEN.stream().map(MethodSet::unseen).mapToInt(MethodSet::idOf)));
  }

  static Log logOfThisThread() {
    return Thread.currentThread() instanceof WatchedThread thread && thread.methodLog != null
        ? thread.methodLog
        : LOG.get();
  }

  /** Called by the watched code, as are the next two. */
  public static void enter(int number) {
    Log log = logOfThisThread();
    boolean[] executed = log.initializers > 0 ? SHARED : log.executed;
    if (executed != null && !executed[number]) {
      executed[number] = true;
    }
  }

  public static void beginInitializer() {
    logOfThisThread().initializers++;
  }

  public static void endInitializer() {
    logOfThisThread().initializers--;
  }

  private static byte[] withHooks(String name, byte[] bytes) {
    try {
      ClassModel type = MethodEdit.CLASS_FILES.parse(bytes);
      return MethodEdit.apply(type, method -> hooksOf(name, method));
    } catch (RuntimeException _) {
      // There are too many methods, or one has no room for another call.
      UNSEEN.add(name);
      return null;
    }
  }

  private static MethodEdit hooksOf(String type, MethodModel method) {
    int number = NUMBERED.getAndIncrement();
    METHOD_IDS[number] = MethodSet.idOf(MethodSet.nameOf(type, method));
    CLASS_IDS[number] = MethodSet.idOf(type);
    boolean initializes = method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    return new MethodEdit() {
      @Override
      public void atStart(CodeBuilder code) {
        if (initializes) {
          code.invokestatic(SELF, "beginInitializer", ConstantDescs.MTD_void);
        }
        code.loadConstant(number).invokestatic(SELF, "enter", MethodTypeDesc.ofDescriptor("(I)V"));
      }

      @Override
      public void replace(CodeBuilder code, CodeElement element) {
        if (initializes && element instanceof ReturnInstruction) {
          code.invokestatic(SELF, "endInitializer", ConstantDescs.MTD_void);
        }
        code.with(element);
      }
    };
  }
}
