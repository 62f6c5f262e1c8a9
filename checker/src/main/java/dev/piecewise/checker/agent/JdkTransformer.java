package dev.piecewise.checker.agent;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Puts hooks into the methods of the JDK in which the JVM's choices show. */
final class JdkTransformer implements ClassFileTransformer {
  /**
   * A hook in some methods of a class.
   *
   * @param methods a pattern for the beginning of their names and descriptors
   * @param atReturn whether it goes before each return, or else at the start
   */
  private record Hook(String owner, String methods, boolean atReturn, Consumer<CodeBuilder> code)
      implements MethodEdit {
    boolean matches(MethodModel method) {
      return (method.methodName().stringValue() + method.methodType().stringValue())
          .matches("(" + methods + ").*");
    }

    @Override
    public void atStart(CodeBuilder builder) {
      if (!atReturn) {
        code.accept(builder);
      }
    }

    @Override
    public void replace(CodeBuilder builder, CodeElement element) {
      if (atReturn && element instanceof ReturnInstruction) {
        code.accept(builder);
      }
      builder.with(element);
    }
  }

  private static final String CONCURRENT = "concurrent/ConcurrentHashMap";
  private static final String WALKS = "(forEach|replaceAll|keysToArray|valuesToArray)\\(";

  private static final List<Hook> HOOKS =
      List.of(
          onThis("util/ImmutableCollections$Set12", "iterator|toArray|forEach", Trap.ITERATES),
          onThis("util/ImmutableCollections$SetN", "iterator", Trap.ITERATES),
          iterator("ImmutableCollections$MapN$MapNIterator"),
          onThis("util/HashMap", WALKS, Trap.ITERATES),
          iterator("HashMap$HashIterator"),
          iterator("HashMap$HashMapSpliterator"),
          view("HashMap", "KeySet", "this$0", "forEach"),
          view("HashMap", "Values", "this$0", "forEach"),
          view("HashMap", "EntrySet", "this$0", "forEach"),
          // A linked map has an order of its own, unless it is an UnorderedStandIn.
          onThis("util/LinkedHashMap", WALKS, Trap.ITERATES),
          iterator("LinkedHashMap$LinkedHashIterator"),
          view("LinkedHashMap", "LinkedKeySet", "this$0", "forEach"),
          view("LinkedHashMap", "LinkedValues", "this$0", "forEach"),
          view("LinkedHashMap", "LinkedEntrySet", "this$0", "forEach"),
          onThis("util/IdentityHashMap", WALKS, Trap.ITERATES),
          iterator("IdentityHashMap$IdentityHashMapIterator"),
          iterator("IdentityHashMap$IdentityHashMapSpliterator"),
          view("IdentityHashMap", "KeySet", "this$0", "toArray"),
          view("IdentityHashMap", "Values", "this$0", "toArray"),
          view("IdentityHashMap", "EntrySet", "this$0", "toArray"),
          new Hook(
              "java/util/IdentityHashMap",
              "(get|put|remove|contains(Key|Value))\\(",
              false,
              code -> Trap.LOOKS_UP_IDENTITY.tell(code.aload(1))),
          onThis("util/WeakHashMap", WALKS, Trap.ITERATES),
          iterator("WeakHashMap$HashIterator"),
          iterator("WeakHashMap$WeakHashMapSpliterator"),
          onThis("util/Hashtable", WALKS, Trap.ITERATES),
          iterator("Hashtable$Enumerator"),
          onThis(
              "util/" + CONCURRENT,
              "forEach|replaceAll|search|reduce|remove\\w+If|toString|keys\\(|elements",
              Trap.ITERATES),
          view(CONCURRENT, "KeySetView", "map", "(spl)?iterator|forEach"),
          view(CONCURRENT, "ValuesView", "map", "(spl)?iterator|forEach"),
          view(CONCURRENT, "EntrySetView", "map", "(spl)?iterator|forEach"),
          fills("AbstractCollection", "addAll"),
          fills("AbstractMap", "putAll"),
          fills("HashMap", "putMapEntries"),
          fills(CONCURRENT, "putAll"),
          fills(CONCURRENT + "$KeySetView", "addAll"),
          onThis("util/HashMap", "treeifyBin", Trap.TREEIFIES),
          onThis("util/" + CONCURRENT, "treeifyBin", Trap.TREEIFIES),
          new Hook(
              "java/util/Collection",
              "stream",
              true,
              code ->
                  Trap.STREAMS
                      .fire(code.aload(0))
                      .checkcast(ClassDesc.of("java.util.stream.Stream"))),
          onThis("lang/Object", "toString", Trap.PRINTS),
          new Hook(
              "java/util/Formatter$FormatSpecifier",
              "printHashCode\\(Ljava/util/Formatter;Ljava/lang/Object;",
              false,
              code -> Trap.HASHES.tell(code.aload(2))),
          onThis("lang/Runtime", "(exit|halt)\\(", Trap.EXITS),
          new Hook(
              "java/lang/Thread", "<init>", true, code -> Trap.MAKES_THREAD.tell(code.aload(0))),
          new Hook(
              "java/util/Random",
              "<init>\\(\\)",
              true,
              code -> Trap.MAKES_UNSEEDED.tell(code.aload(0))),
          onThis("util/Random", "setSeed", Trap.SEEDS),
          onThis("util/Random", "next\\(", Trap.DRAWS),
          reads("security/SecureRandom", "nextBytes|generateSeed"),
          // A call site may name only a subclass or an interface of these.
          reads("lang/Thread", "start\\("),
          reads("lang/VirtualThread", "start\\("),
          reads("util/Collection", "parallelStream"),
          reads("util/concurrent/ForkJoinTask", "fork\\("),
          reads("util/concurrent/ForkJoinPool", "poolSubmit"),
          reads("util/concurrent/ThreadPoolExecutor", "execute"),
          reads("util/concurrent/ScheduledThreadPoolExecutor", "delayedExecute"),
          reads("time/Clock", "currentInstant"),
          reads("time/Clock$SystemClock", "millis"),
          reads("time/Clock$SystemInstantSource", "millis"));

  private static final Map<String, List<Hook>> BY_OWNER =
      HOOKS.stream().collect(Collectors.groupingBy(Hook::owner));

  private static final Set<Hook> APPLIED = ConcurrentHashMap.newKeySet();

  private static Hook onThis(String owner, String methods, Trap trap) {
    return new Hook("java/" + owner, methods, false, code -> trap.tell(code.aload(0)));
  }

  /** Its constructor takes the map first. */
  private static Hook iterator(String owner) {
    return new Hook(
        "java/util/" + owner, "<init>", false, code -> Trap.ITERATES.tell(code.aload(1)));
  }

  private static Hook view(String map, String view, String field, String methods) {
    String owner = "java/util/" + map + "$" + view;
    return new Hook(
        owner,
        methods,
        false,
        code ->
            Trap.ITERATES.tell(
                code.aload(0)
                    .getfield(
                        ClassDesc.ofInternalName(owner),
                        field,
                        ClassDesc.ofInternalName("java/util/" + map))));
  }

  private static Hook fills(String owner, String method) {
    return new Hook(
        "java/util/" + owner, method, false, code -> Trap.FILLS.fire(code.aload(0).aload(1)).pop());
  }

  private static Hook reads(String owner, String methods) {
    return new Hook(
        "java/" + owner, methods, false, code -> Trap.READS_IN_THE_JDK.tell(code.aconst_null()));
  }

  /** Loads the classes that get hooks. */
  static List<Class<?>> classes() throws ClassNotFoundException {
    var classes = new ArrayList<Class<?>>();
    for (String owner : BY_OWNER.keySet()) {
      classes.add(Class.forName(owner.replace('/', '.'), false, null));
    }
    return classes;
  }

  /** The hooks rest on the JDK's inner workings, so another JDK must not lose one in silence. */
  static void requireApplied() {
    for (Hook hook : HOOKS) {
      if (!APPLIED.contains(hook)) {
        throw new IllegalStateException(
            "The checker cannot watch %s.%s in this JDK.".formatted(hook.owner, hook.methods));
      }
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
    if (loader != null || redefined == null || !BY_OWNER.containsKey(name)) {
      return null;
    }
    var applied = new ArrayList<Hook>();
    ClassModel type = MethodEdit.CLASS_FILES.parse(bytes);
    byte[] edited =
        MethodEdit.apply(
            type,
            method -> {
              for (Hook hook : BY_OWNER.get(name)) {
                if (hook.matches(method)) {
                  applied.add(hook);
                  return hook;
                }
              }
              return null;
            });
    APPLIED.addAll(applied);
    return edited;
  }
}
