package dev.piecewise.checker.step;

import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.machine.Machine;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a machine's bytecode for clocks, randomness and threads. Running a handler twice cannot be
 * trusted to show them: two readings of a clock are usually equal. Nor does it show the order of a
 * set that is constant or new, which changes only from one JVM to the next. For that it also reads
 * the static initializers that the code relies on, monitors, predicates and factories, and a whole
 * {@link ScannedProgram}.
 */
final class NondeterminismScanner {
  private static final Pattern DRAWS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System\\.(currentTimeMillis|nanoTime|identityHashCode)\\(.*",
              "java/util/Objects\\.toIdentityString\\(.*",
              "java/lang/(ProcessHandle\\.pid|management/RuntimeMXBean\\.get(Pid|Name|\\w+[tT]ime))\\(.*",
              "java/time/[\\w/]+\\.(now|dateNow|system\\w*|tick\\w+)\\(.*",
              "java/util/\\w*Calendar\\.getInstance\\(.*",
              "java/util/(Date|GregorianCalendar|Random|SplittableRandom)\\.<init>\\(\\)V",
              "java/util/GregorianCalendar\\.<init>\\(L.*",
              "java/lang/ProcessHandle\\$Info\\.(startInstant|totalCpuDuration)\\(.*",
              "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V",
              "java/lang/(Strict)?Math\\.random\\(.*",
              "java/util/random/RandomGenerator(\\$\\w+)?\\.(getDefault|of)\\(.*",
              "java/util/random/RandomGeneratorFactory\\.create\\(\\).*",
              "java/util/UUID\\.randomUUID\\(.*",
              "java/(util/concurrent/ThreadLocalRandom|security/SecureRandom)\\..*"));

  private static final Pattern FORBIDDEN =
      Pattern.compile(DRAWS + "|java/lang/Thread\\.(start\\w*|of\\w+|currentThread)\\(.*");

  /** The scan cannot tell what these reach. */
  private static final Pattern REFLECTS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(Class|reflect/Constructor)\\.newInstance\\(.*",
              "java/lang/reflect/(Method\\.invoke|Field\\.[gs]et|Proxy\\.newProxyInstance)\\(.*",
              "java/lang/invoke/(MethodHandle\\.invoke|VarHandle\\.get).*",
              "java/(util/ServiceLoader\\.load|io/ObjectInputStream\\.readObject).*"));

  private static final Pattern LOOKS_UP =
      Pattern.compile(
          "java/lang/(Class\\.get(Declared)?(Method|Constructor|Field)s?|invoke/MethodHandles\\$Lookup\\.find\\w+)\\(.*");

  /** The descriptors of predicates, factories and drivers. */
  private static final String CALLED_BY_THE_CHECKER =
      "\\(Ldev/piecewise/[\\w/]+/(View|Ref|Run|Host);\\).*";

  /** The descriptors of drivers and their factories. */
  private static final String DRIVES = "\\(Ldev/piecewise/checker/drive/(Run|Host);\\).*";

  /** The methods of a suite that build its checks. */
  private static final Set<String> BUILDS = Set.of("<init>", "checks", "plans", "counterparts");

  private static final Set<String> PIECES = Set.of(nameOf(Machine.class), nameOf(Monitor.class));

  /** The methods of machines and monitors that the checker calls. */
  private static final Set<String> HANDLES = Set.of("start", "receive", "remind", "observe");

  /** Where the checker's own classes are, which are not read. */
  private static final String CHECKER =
      Suite.class.getResource("Suite.class").toString().replace("Suite.class", "");

  private static final ClassValue<Optional<String>> FINDINGS =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          return type.isHidden()
              ? LAMBDAS
                  .get(type.getNestHost())
                  .computeIfAbsent(hostOf(type) + shapeOf(type), _ -> findingOf(type))
              : findingOf(type);
        }
      };

  /** Lambdas that cannot be told apart share one finding. */
  private static final ClassValue<Map<String, Optional<String>>> LAMBDAS =
      new ClassValue<>() {
        @Override
        protected Map<String, Optional<String>> computeValue(Class<?> nest) {
          return new ConcurrentHashMap<>();
        }
      };

  private record Call(String owner, String name, String descriptor) {
    boolean matches(Pattern ofTheJdk) {
      return owner.startsWith("java/")
          && ofTheJdk.matcher(owner + "." + name + descriptor).matches();
    }

    boolean drives() {
      return !name.equals("<init>") && descriptor.matches(DRIVES);
    }

    @Override
    public String toString() {
      return owner.substring(owner.lastIndexOf('/') + 1) + "." + name;
    }
  }

  private record Access(Opcode opcode, String owner, String name) {}

  private final ScannedProgram scannedProgram;

  /**
   * False if it is one class of a program, of whose objects only the methods that it calls count.
   */
  private final boolean whole;

  /** Takes a lambda and the instruction after it, and tells whether its body is left unread. */
  private final BiPredicate<InvokeDynamicInstruction, CodeElement> uncalled;

  /** Takes a class that is constructed and a call, and tells whether it may get that call. */
  private final BiPredicate<String, Call> receives;

  private final List<ClassLoader> loaders;
  private final Set<MethodModel> reached = new LinkedHashSet<>();
  private final Set<Access> accesses = new LinkedHashSet<>();
  private final Set<String> classLiterals = new LinkedHashSet<>();
  private final Map<String, Optional<ClassModel>> classes;
  private final Set<Call> seen = new LinkedHashSet<>();
  private final Deque<Call> waiting = new ArrayDeque<>();

  private NondeterminismScanner(ScannedProgram scannedProgram, boolean whole) {
    this.scannedProgram = scannedProgram;
    this.whole = whole;
    uncalled = (_, _) -> false;
    receives = (_, _) -> true;
    classes = new HashMap<>();
    // Sorted, so that the same finding comes first in every JVM.
    List<Class<?>> roots =
        scannedProgram.roots().stream().sorted(Comparator.comparing(Class::getName)).toList();
    loaders =
        roots.stream().map(Class::getClassLoader).filter(Objects::nonNull).distinct().toList();
    for (Class<?> root : roots) {
      await(root.isHidden() ? bodiesOf(root, CALLED_BY_THE_CHECKER) : callsInto(nameOf(root)));
    }
  }

  /** Reads a part of another's program, from these calls on. */
  private NondeterminismScanner(
      NondeterminismScanner read,
      List<Call> from,
      BiPredicate<InvokeDynamicInstruction, CodeElement> uncalled,
      BiPredicate<String, Call> receives) {
    this.uncalled = uncalled;
    this.receives = receives;
    scannedProgram = read.scannedProgram;
    whole = false;
    classes = read.classes;
    loaders = read.loaders;
    await(from.stream());
  }

  /** Returns whether any call is waiting to be read. */
  private boolean await(Stream<Call> calls) {
    calls.toList().stream().filter(seen::add).forEach(waiting::add);
    return !waiting.isEmpty();
  }

  /**
   * A lambda does not tell which method is its body. So these are the bodies of all that its class
   * makes with the same interface and the same captured types.
   *
   * @param descriptor a pattern for what they take and return
   */
  private Stream<Call> bodiesOf(Class<?> lambda, String descriptor) {
    String shape = shapeOf(lambda);
    return methodsOf(hostOf(lambda).replace('.', '/'))
        .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
        .filter(
            element ->
                element instanceof InvokeDynamicInstruction site
                    && site.type().equalsString(shape)
                    && takes(site, descriptor))
        .flatMap(NondeterminismScanner::callsOf);
  }

  private static boolean takes(InvokeDynamicInstruction lambda, String descriptor) {
    return lambda.bootstrapArgs().size() > 2
        && lambda.bootstrapArgs().get(2) instanceof MethodTypeDesc type
        && type.descriptorString().matches(descriptor);
  }

  private boolean makesADriver(InvokeDynamicInstruction lambda) {
    return lambda.bootstrapArgs().size() > 2
        && lambda.bootstrapArgs().get(2) instanceof MethodTypeDesc type
        && type.returnType().isClassOrInterface()
        && withAncestors(HashOrderTypes.nameOf(type.returnType()))
            .anyMatch("dev/piecewise/checker/drive/Driver"::equals);
  }

  private static Optional<String> findingOf(Class<?> type) {
    var alone = new NondeterminismScanner(new ScannedProgram(Set.of(type), Map.of(), false), false);
    return alone
        .follow(Machine.class.isAssignableFrom(type) ? FORBIDDEN : type.isHidden() ? null : DRAWS)
        .or(alone::searchForOrder);
  }

  static Optional<String> findingOf(ScannedProgram scannedProgram) {
    return new NondeterminismScanner(scannedProgram, true).searchForOrder();
  }

  static String nameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  private static String shapeOf(Class<?> lambda) {
    return MethodType.methodType(
            lambda.getInterfaces()[0],
            Stream.of(lambda.getDeclaredFields()).<Class<?>>map(Field::getType).toList())
        .descriptorString();
  }

  private static String hostOf(Class<?> lambda) {
    return lambda.getName().replaceFirst("\\$\\$Lambda.*", "");
  }

  /** Takes the class of a machine, monitor, predicate or factory. */
  static void requireNone(Class<?> machine, String piece) {
    FINDINGS
        .get(machine)
        .ifPresent(
            finding -> {
              throw new ViolationFound(
                  Kind.NONDETERMINISM,
                  (machine.isHidden() ? "a lambda in " + hostOf(machine) : machine.getSimpleName())
                      + " is not deterministic: "
                      + finding,
                  piece,
                  "Take clocks, choices and timers from the Context. Where order can show, use"
                      + " a list, a TreeSet or a TreeMap.");
            });
  }

  private Optional<String> searchForOrder() {
    var given = new HashMap<Object, Boolean>();
    scannedProgram
        .held()
        .forEach(
            (field, nested) ->
                placesOf(field).forEach(it -> given.merge(it, nested, Boolean::logicalOr)));
    do {
      // A driver is read as the class that it turned out to be, however it was made.
      Optional<String> unread = follow(whole && !scannedProgram.driven() ? REFLECTS : null);
      if (unread.isPresent()) {
        return unread.map(call -> call + ", and what that reaches cannot be read");
      }
    } while (scannedProgram.driven() ? addAllInitializers() || addLookups() : addInitializers());
    var hashOrderTypes = new HashOrderTypes(this::classOf, scannedProgram.driven() ? made() : null);
    // A library's classes are not initialized, nor their fields looked at: its search is running.
    var flow =
        new HashOrderAnalysis(
            scannedProgram.driven() ? null : this::loaderOf,
            List.copyOf(reached),
            hashOrderTypes,
            scannedProgram.roots().stream()
                .<Class<?>>map(root -> root.isHidden() ? root.getInterfaces()[0] : root)
                .map(NondeterminismScanner::nameOf)
                .anyMatch(hashOrderTypes::inheritsDescribe));
    return keptDraw().or(() -> Optional.ofNullable(flow.search(given)));
  }

  /** Initializers and the code that builds a suite run only once, so two runs share their draws. */
  private Optional<String> keptDraw() {
    if (seen.stream().noneMatch(call -> call.matches(DRAWS))) {
      return Optional.empty();
    }
    List<Call> building =
        scannedProgram.roots().stream()
            .filter(root -> whole && !scannedProgram.driven() && Suite.class.isAssignableFrom(root))
            .flatMap(suite -> callsInto(nameOf(suite)))
            .filter(call -> BUILDS.contains(call.name))
            .toList();
    List<Call> initializers = seen.stream().filter(call -> call.name.equals("<clinit>")).toList();
    return drawFrom(initializers, receives)
        .map(call -> call + " for a static initializer")
        .or(() -> drawFrom(building, receives).map(call -> call + " for the suite's checks"))
        .or(
            () ->
                whole && !scannedProgram.driven()
                    ? drawInAStep(initializers, building)
                    : Optional.empty());
  }

  /** A handler may draw through an object that an initializer, a suite or a factory has made. */
  private Optional<String> drawInAStep(List<Call> initializers, List<Call> building) {
    Stream<String> pieces =
        building.isEmpty()
            ? scannedProgram.roots().stream()
                .filter(it -> !it.isHidden())
                .map(NondeterminismScanner::nameOf)
                .sorted()
            : seen.stream().filter(call -> call.name.equals("<init>")).map(Call::owner);
    Stream<Call> handlers =
        pieces
            .filter(it -> withAncestors(it).anyMatch(PIECES::contains))
            .distinct()
            .filter(it -> !drawsByItself(it))
            .flatMap(this::callsInto)
            .filter(call -> HANDLES.contains(call.name) && !PIECES.contains(call.owner))
            .filter(call -> !methodsFor(call).isEmpty());
    Stream<Call> functions =
        scannedProgram.roots().stream()
            .filter(Class::isHidden)
            .sorted(Comparator.comparing(Class::getName))
            .flatMap(lambda -> bodiesOf(lambda, CALLED_BY_THE_CHECKER));
    Set<String> inUse = madeForUse();
    return drawFrom(
            Stream.of(initializers.stream(), building.stream(), functions, handlers)
                .flatMap(each -> each)
                .toList(),
            (made, call) -> inUse.contains(made) && mayGet(made, call))
        .map(call -> call + " for a step");
  }

  /** Such a piece fails the checks that make it, and need not stop the rest of its suite. */
  private boolean drawsByItself(String piece) {
    return new NondeterminismScanner(this, callsInto(piece).toList(), uncalled, receives)
        .follow(DRAWS)
        .isPresent();
  }

  /** The classes that are constructed, unless it is only for static fields that no code reads. */
  private Set<String> madeForUse() {
    var read = Set.copyOf(staticsRead());
    return reached.stream()
        .map(method -> method.code().orElseThrow().elementList())
        .flatMap(
            code ->
                IntStream.range(0, code.size() - 1)
                    .filter(at -> !storesOutside(read, code.get(at + 1)))
                    .mapToObj(code::get))
        .flatMap(NondeterminismScanner::callsOf)
        .filter(call -> call.name.equals("<init>"))
        .map(Call::owner)
        .collect(Collectors.toSet());
  }

  private static boolean storesOutside(Set<String> statics, CodeElement element) {
    return element instanceof FieldInstruction field
        && field.opcode() == Opcode.PUTSTATIC
        && !statics.contains(field.name().stringValue());
  }

  private boolean mayGet(String type, Call call) {
    return withAncestors(type)
        .anyMatch(
            it -> it.startsWith("java/") ? mayGetFromTheJdk(it, call) : it.equals(call.owner));
  }

  /** The search for an inherited method also tries ancestors that do not have it. */
  private static boolean mayGetFromTheJdk(String type, Call call) {
    try {
      return call.owner.startsWith("java/")
          && jdkClass(call.owner).isAssignableFrom(jdkClass(type))
          && Stream.of(jdkClass(call.owner).getMethods())
              .anyMatch(it -> it.getName().equals(call.name));
    } catch (ClassNotFoundException _) {
      return false; // It cannot run either.
    }
  }

  private static Class<?> jdkClass(String name) throws ClassNotFoundException {
    return Class.forName(name.replace('/', '.'), false, ClassLoader.getPlatformClassLoader());
  }

  /**
   * A lambda in a static field counts as called once what these calls reach reads the field.
   * Outside a library, whose driver may replace a clock, it does so once any code reads it.
   */
  private Optional<String> drawFrom(List<Call> calls, BiPredicate<String, Call> receives) {
    var used = new HashSet<String>(scannedProgram.driven() ? List.of() : staticsRead());
    while (true) {
      var part =
          new NondeterminismScanner(
              this,
              calls,
              (lambda, next) ->
                  (!scannedProgram.driven() && (takes(lambda, DRIVES) || makesADriver(lambda)))
                      || storesOutside(used, next),
              receives);
      if (!scannedProgram.driven()) {
        seen.stream().filter(Call::drives).forEach(part.seen::add);
      }
      Optional<String> draw = part.follow(DRAWS);
      if (draw.isPresent() || !used.addAll(part.staticsRead())) {
        return draw;
      }
    }
  }

  private List<String> staticsRead() {
    return accesses(Opcode.GETSTATIC).map(Access::name).toList();
  }

  private Stream<Access> accesses(Opcode opcode) {
    return accesses.stream().filter(it -> it.opcode == opcode);
  }

  /** Where the code finds the value of a field. What a lambda holds is an argument of its body. */
  private List<Object> placesOf(Field field) {
    Class<?> owner = field.getDeclaringClass();
    if (!owner.isHidden()) {
      return List.of(nameOf(owner) + "." + field.getName());
    }
    int slot =
        Stream.of(owner.getDeclaredFields())
            .takeWhile(each -> !each.equals(field))
            .mapToInt(each -> TypeKind.from(each.getType()).slotSize())
            .sum();
    List<Call> bodies = bodiesOf(owner, ".*").toList();
    await(bodies.stream());
    return bodies.stream()
        .<Object>map(body -> new HashOrderAnalysis.Parameter(body.name + body.descriptor, slot))
        .toList();
  }

  /** The classes that the code constructs, and the interfaces that it makes lambdas of. */
  private Set<String> made() {
    return Stream.concat(
            seen.stream().filter(call -> call.name.equals("<init>")).map(Call::owner),
            reached.stream()
                .flatMap(method -> method.code().orElseThrow().elementStream())
                .flatMap(
                    element ->
                        element instanceof InvokeDynamicInstruction site
                            ? Stream.of(HashOrderTypes.nameOf(site.typeSymbol().returnType()))
                            : null))
        .collect(Collectors.toSet());
  }

  /**
   * Reads all that the waiting calls reach, as far as the first call that is forbidden.
   *
   * @param forbidden null if none is
   */
  private Optional<String> follow(Pattern forbidden) {
    while (!waiting.isEmpty() || addImplementations()) {
      Call caller = waiting.remove();
      List<MethodModel> found = methodsFor(caller);
      Stream<Call> callees =
          found.isEmpty()
              ? parentsOf(caller.owner).map(it -> new Call(it, caller.name, caller.descriptor))
              : found.stream().map(this::enter).flatMap(this::callsIn);
      for (Call callee : callees.toList()) {
        if (forbidden != null && callee.matches(forbidden)) {
          return Optional.of(caller + " calls " + callee);
        } else if (seen.add(callee)) {
          waiting.add(callee);
        }
      }
    }
    return Optional.empty();
  }

  /** Notes that it is reached, with the fields and classes that it names. Returns its code. */
  private List<CodeElement> enter(MethodModel method) {
    reached.add(method);
    List<CodeElement> code = method.code().orElseThrow().elementList();
    for (CodeElement element : code) {
      if (element instanceof FieldInstruction it) {
        accesses.add(new Access(it.opcode(), it.owner().asInternalName(), it.name().stringValue()));
      } else if (element instanceof ConstantInstruction.LoadConstantInstruction) {
        classNamedBy(element).forEach(classLiterals::add);
      }
    }
    return code;
  }

  /**
   * A constant that is in order may have got that order from a set. So an initializer counts if the
   * code reads a field of its class, or names the class of an enum, or reads a field that it may
   * change.
   */
  private boolean addInitializers() {
    Stream<String> owners =
        Stream.concat(
            accesses(Opcode.GETSTATIC).map(Access::owner),
            classLiterals.stream().filter(this::isEnum));
    if (await(initializersOf(owners))) {
      return true;
    }
    List<Call> others = initializersOf(initialized()).toList();
    if (others.isEmpty()) {
      return false;
    }
    Set<FieldModel> read = fields(Opcode.GETSTATIC).collect(Collectors.toSet());
    return await(others.stream().filter(it -> changedBy(it).anyMatch(read::contains)));
  }

  /** In a library every initializer that may run counts, for what it constructs and stores. */
  private boolean addAllInitializers() {
    return await(initializersOf(initialized()));
  }

  private Stream<String> initialized() {
    return Stream.of(
            seen.stream().map(Call::owner),
            accesses.stream().map(Access::owner),
            classLiterals.stream())
        .flatMap(each -> each);
  }

  /** Those that have not been read yet. */
  private Stream<Call> initializersOf(Stream<String> owners) {
    return owners
        .distinct()
        .flatMap(this::withAncestors)
        .distinct()
        .map(owner -> new Call(owner, "<clinit>", "()V"))
        .filter(call -> !seen.contains(call) && !methodsFor(call).isEmpty());
  }

  /** The static fields that it may assign, or whose contents it may fill. */
  private Stream<FieldModel> changedBy(Call initializer) {
    var part = new NondeterminismScanner(this, List.of(initializer), uncalled, receives);
    // What the others do has been read, and does not depend on this one.
    seen.stream().filter(call -> call.name.equals("<clinit>")).forEach(part.seen::add);
    do {
      part.follow(null);
    } while (part.addAllInitializers());
    return Stream.concat(part.fields(Opcode.PUTSTATIC), part.fields(Opcode.GETSTATIC))
        .flatMap(NondeterminismScanner::orItsConstants)
        .filter(new HashOrderTypes(this::classOf, null)::mayChange);
  }

  /** Code that has the {@code values()} of an enum has each of its constants. */
  private static Stream<FieldModel> orItsConstants(FieldModel field) {
    return field.fieldName().equalsString("$VALUES")
        ? field.parent().orElseThrow().fields().stream()
            .filter(it -> it.flags().has(AccessFlag.ENUM))
        : Stream.of(field);
  }

  private Stream<FieldModel> fields(Opcode opcode) {
    var hashOrderTypes = new HashOrderTypes(this::classOf, null);
    return accesses(opcode).flatMap(it -> hashOrderTypes.field(it.owner, it.name).stream());
  }

  /** What a library looks up by reflection is read, if the method that does so spells it out. */
  private boolean addLookups() {
    return seen.stream().anyMatch(call -> call.matches(LOOKS_UP))
        && await(reached.stream().flatMap(this::lookedUpBy));
  }

  private Stream<Call> lookedUpBy(MethodModel method) {
    List<CodeElement> code = method.code().orElseThrow().elementList();
    List<Call> lookups = callsIn(code).filter(call -> call.matches(LOOKS_UP)).toList();
    if (lookups.isEmpty()) {
      return Stream.empty();
    }
    List<String> texts =
        code.stream()
            .flatMap(
                each ->
                    each instanceof ConstantInstruction it
                            && it.constantValue() instanceof String text
                        ? Stream.of(text.replace('.', '/'))
                        : null)
            .filter(text -> text.matches("[\\w$/]+"))
            .toList();
    boolean constructs = lookups.stream().anyMatch(call -> call.name.contains("Constructor"));
    return Stream.concat(code.stream().flatMap(NondeterminismScanner::classNamedBy), texts.stream())
        .flatMap(
            owner ->
                Stream.concat(
                    callsInto(owner)
                        .filter(
                            call ->
                                call.name.equals("<init>")
                                    ? constructs
                                    : texts.contains(call.name)),
                    initializersOf(Stream.of(owner).filter(_ -> hasAFieldAmong(owner, texts)))));
  }

  private boolean hasAFieldAmong(String owner, List<String> names) {
    var hashOrderTypes = new HashOrderTypes(this::classOf, null);
    return names.stream().anyMatch(name -> hashOrderTypes.field(owner, name).isPresent());
  }

  private static Stream<String> classNamedBy(CodeElement element) {
    return element instanceof ConstantInstruction it && it.constantValue() instanceof ClassDesc type
        ? Stream.of(HashOrderTypes.nameOf(type))
        : Stream.empty();
  }

  private boolean isEnum(String name) {
    return classOf(name).filter(it -> it.flags().has(AccessFlag.ENUM)).isPresent();
  }

  private Stream<String> withAncestors(String owner) {
    return Stream.concat(Stream.of(owner), parentsOf(owner).flatMap(this::withAncestors));
  }

  /**
   * A call may also reach a method of that name in any class that the code constructs. The checker
   * may call any method of what a whole program constructs.
   */
  private boolean addImplementations() {
    Map<String, List<Call>> called =
        seen.stream().collect(Collectors.groupingBy(call -> call.name + call.descriptor));
    for (Call made : seen.stream().filter(call -> call.name.equals("<init>")).toList()) {
      callsInto(made.owner)
          .filter(
              call ->
                  !call.name.equals("<init>")
                      && (whole
                          || called.getOrDefault(call.name + call.descriptor, List.of()).stream()
                              .anyMatch(it -> receives.test(made.owner, it))))
          .filter(call -> whole || !methodsFor(call).isEmpty())
          .filter(seen::add)
          .forEach(waiting::add);
    }
    return !waiting.isEmpty();
  }

  /** All the methods of a class, with those that it inherits. */
  private Stream<Call> callsInto(String owner) {
    return Stream.concat(
        methodsOf(owner)
            .filter(method -> !method.methodName().equalsString("<clinit>"))
            .map(
                method ->
                    new Call(
                        owner,
                        method.methodName().stringValue(),
                        method.methodType().stringValue())),
        parentsOf(owner).flatMap(this::callsInto));
  }

  private Stream<String> parentsOf(String owner) {
    return classOf(owner).stream().flatMap(HashOrderTypes::parentsOf);
  }

  private List<MethodModel> methodsFor(Call call) {
    return methodsOf(call.owner)
        .filter(
            method ->
                method.methodName().equalsString(call.name)
                    && method.methodType().equalsString(call.descriptor)
                    && method.code().isPresent())
        .toList();
  }

  private Stream<Call> callsIn(List<CodeElement> code) {
    return IntStream.range(0, code.size())
        .filter(
            at ->
                !(code.get(at) instanceof InvokeDynamicInstruction lambda
                    && uncalled.test(lambda, code.get(at + 1))))
        .mapToObj(code::get)
        .flatMap(NondeterminismScanner::callsOf);
  }

  private static Stream<Call> callsOf(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call ->
          Stream.of(
              new Call(
                  call.owner().asInternalName(),
                  call.name().stringValue(),
                  call.type().stringValue()));
      case InvokeDynamicInstruction lambda ->
          lambda.bootstrapArgs().stream()
              .filter(DirectMethodHandleDesc.class::isInstance)
              .map(DirectMethodHandleDesc.class::cast)
              .map(
                  body ->
                      new Call(
                          HashOrderTypes.nameOf(body.owner()),
                          body.methodName(),
                          body.lookupDescriptor()));
      default -> Stream.empty();
    };
  }

  private Stream<MethodModel> methodsOf(String owner) {
    return classOf(owner).stream().flatMap(model -> model.methods().stream());
  }

  private Optional<ClassModel> classOf(String owner) {
    return classes.computeIfAbsent(owner, this::read);
  }

  /** A library may have a loader of its own, which sees all that those of the other roots do. */
  private ClassLoader loaderOf(String owner) {
    return loaders.stream()
        .filter(loader -> loaders.size() == 1 || loader.getResource(owner + ".class") != null)
        .max(Comparator.comparingLong(NondeterminismScanner::depthOf))
        .orElseGet(ClassLoader::getPlatformClassLoader);
  }

  private static long depthOf(ClassLoader loader) {
    return Stream.iterate(loader, Objects::nonNull, ClassLoader::getParent).count();
  }

  /** A library's loader may define a class itself, and yet offer its parent's file first. */
  private URL fileOf(String owner) {
    ClassLoader loader = loaderOf(owner);
    if (scannedProgram.driven()) {
      try {
        if (Class.forName(owner.replace('/', '.'), false, loader).getClassLoader()
                instanceof URLClassLoader definer
            && definer.findResource(owner + ".class") != null) {
          return definer.findResource(owner + ".class");
        }
      } catch (ClassNotFoundException | LinkageError _) {
        return null; // It cannot run either.
      }
    }
    return loader.getResource(owner + ".class");
  }

  private Optional<ClassModel> read(String owner) {
    if (owner.startsWith("java/") || owner.startsWith("org/slf4j/")) {
      return Optional.empty();
    }
    URL file = fileOf(owner);
    if (file == null || file.getProtocol().equals("jrt") || file.toString().startsWith(CHECKER)) {
      return Optional.empty();
    }
    try (InputStream bytes = file.openStream()) {
      return Optional.of(ClassFile.of().parse(bytes.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
