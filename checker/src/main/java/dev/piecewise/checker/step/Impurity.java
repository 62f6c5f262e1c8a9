package dev.piecewise.checker.step;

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
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a machine's bytecode for clocks, randomness and threads. Running a handler twice cannot be
 * trusted to show them: two readings of a clock are usually equal. Nor does it show the order of a
 * set that is constant or new, which changes only from one JVM to the next. For that it also reads
 * the static initializers that the code relies on, monitors, predicates and factories, and a whole
 * {@link Program}.
 */
final class Impurity {
  private static final Pattern DRAWS =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System\\.(currentTimeMillis|nanoTime|identityHashCode)\\(.*",
              "java/time/\\w+\\.(now|system\\w*)\\(.*",
              "java/util/(Date|Random|SplittableRandom)\\.<init>\\(\\)V",
              "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V",
              "java/lang/(Strict)?Math\\.random\\(.*",
              "java/util/random/RandomGenerator\\.(getDefault|of)\\(.*",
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

  /** The descriptors of predicates, factories and drivers. */
  private static final String CALLED_BY_THE_CHECKER =
      "\\(Ldev/piecewise/[\\w/]+/(View|Ref|Run|Host);\\).*";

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
    @Override
    public String toString() {
      return owner.substring(owner.lastIndexOf('/') + 1) + "." + name;
    }
  }

  private final Program program;

  /**
   * False if it is one class of a program, of whose objects only the methods that it calls count.
   */
  private final boolean whole;

  /** Takes the name of a static field. A lambda that is only put in such a field is not called. */
  private final Predicate<String> unused;

  private final List<ClassLoader> loaders;
  private final Set<MethodModel> reached = new LinkedHashSet<>();
  private final Map<String, Optional<ClassModel>> classes;
  private final Set<Call> seen = new LinkedHashSet<>();
  private final Deque<Call> waiting = new ArrayDeque<>();

  private Impurity(Program program, boolean whole) {
    this.program = program;
    this.whole = whole;
    unused = _ -> false;
    classes = new HashMap<>();
    // Sorted, so that the same finding comes first in every JVM.
    List<Class<?>> roots =
        program.roots().stream().sorted(Comparator.comparing(Class::getName)).toList();
    loaders =
        roots.stream().map(Class::getClassLoader).filter(Objects::nonNull).distinct().toList();
    for (Class<?> root : roots) {
      (root.isHidden() ? bodiesOf(root, CALLED_BY_THE_CHECKER) : callsInto(nameOf(root)))
          .filter(seen::add)
          .forEach(waiting::add);
    }
  }

  /** Starts from the static initializers that another has read. */
  private Impurity(Impurity read, Predicate<String> unused) {
    this.unused = unused;
    program = read.program;
    whole = false;
    classes = read.classes;
    loaders = read.loaders;
    read.seen.stream().filter(call -> call.name.equals("<clinit>")).forEach(seen::add);
    waiting.addAll(seen);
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
                    && site.bootstrapArgs().size() > 2
                    && site.bootstrapArgs().get(2) instanceof MethodTypeDesc type
                    && type.descriptorString().matches(descriptor))
        .flatMap(Impurity::callsOf);
  }

  private static Optional<String> findingOf(Class<?> type) {
    var alone = new Impurity(new Program(Set.of(type), Map.of(), false), false);
    return alone
        .follow(Machine.class.isAssignableFrom(type) ? FORBIDDEN : null)
        .or(alone::searchForOrder);
  }

  static Optional<String> findingOf(Program program) {
    return new Impurity(program, true).searchForOrder();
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
              throw new Found(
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
    program
        .held()
        .forEach(
            (field, nested) ->
                placesOf(field).forEach(it -> given.merge(it, nested, Boolean::logicalOr)));
    do {
      // A driver is read as the class that it turned out to be, however it was made.
      Optional<String> unread = follow(whole && !program.driven() ? REFLECTS : null);
      if (unread.isPresent()) {
        return unread.map(call -> call + ", and what that reaches cannot be read");
      }
    } while (addInitializers());
    var declarations = new Declarations(this::classOf, program.driven() ? made() : null);
    // A library's classes are not initialized, nor their fields looked at: its search is running.
    var flow =
        new UnorderedFlow(
            program.driven() ? null : this::loaderOf,
            List.copyOf(reached),
            declarations,
            program.roots().stream()
                .<Class<?>>map(root -> root.isHidden() ? root.getInterfaces()[0] : root)
                .map(Impurity::nameOf)
                .anyMatch(declarations::inheritsDescribe));
    return drawOfAnInitializer()
        .map(call -> call + " for a static initializer")
        .or(() -> Optional.ofNullable(flow.search(given)));
  }

  /**
   * A lambda in a static field counts as called once an initializer reads the field. Outside a
   * library, whose driver may replace a clock, it does so once any code reads it.
   */
  private Optional<String> drawOfAnInitializer() {
    var used = new HashSet<String>(program.driven() ? List.of() : staticsRead());
    while (true) {
      var initializers = new Impurity(this, field -> !used.contains(field));
      Optional<String> draw = initializers.follow(DRAWS);
      if (draw.isPresent() || !used.addAll(initializers.staticsRead())) {
        return draw;
      }
    }
  }

  private List<String> staticsRead() {
    return reached.stream()
        .flatMap(method -> method.code().orElseThrow().elementStream())
        .flatMap(
            each ->
                each instanceof FieldInstruction it && it.opcode() == Opcode.GETSTATIC
                    ? Stream.of(it.name().stringValue())
                    : null)
        .toList();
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
    bodies.stream().filter(seen::add).forEach(waiting::add);
    return bodies.stream()
        .<Object>map(body -> new UnorderedFlow.Parameter(body.name + body.descriptor, slot))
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
                            ? Stream.of(Declarations.nameOf(site.typeSymbol().returnType()))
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
      reached.addAll(found);
      Stream<Call> callees =
          found.isEmpty()
              ? parentsOf(caller.owner).map(it -> new Call(it, caller.name, caller.descriptor))
              : found.stream().flatMap(this::callsIn);
      for (Call callee : callees.toList()) {
        if (forbidden != null
            && forbidden.matcher(callee.owner + "." + callee.name + callee.descriptor).matches()) {
          return Optional.of(caller + " calls " + callee);
        } else if (seen.add(callee)) {
          waiting.add(callee);
        }
      }
    }
    return Optional.empty();
  }

  /** A constant that is in order may have got that order from a set. */
  private boolean addInitializers() {
    reached.stream()
        .flatMap(method -> method.code().orElseThrow().elementStream())
        .flatMap(this::initializedBy)
        .distinct()
        .flatMap(this::withAncestors)
        .map(owner -> new Call(owner, "<clinit>", "()V"))
        .filter(seen::add)
        .forEach(waiting::add);
    return !waiting.isEmpty();
  }

  /**
   * In a library every initializer that may run counts, for what it constructs and stores. An enum
   * yields its constants to whoever names its class.
   */
  private Stream<String> initializedBy(CodeElement element) {
    return switch (element) {
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC || program.driven() ->
          Stream.of(field.owner().asInternalName());
      case ConstantInstruction constant
          when program.driven() && constant.constantValue() instanceof ClassDesc type ->
          Stream.of(Declarations.nameOf(type));
      default -> program.driven() ? callsOf(element).map(Call::owner) : Stream.empty();
    };
  }

  private Stream<String> withAncestors(String owner) {
    return Stream.concat(Stream.of(owner), parentsOf(owner).flatMap(this::withAncestors));
  }

  /**
   * A call may also reach a method of that name in any class that the code constructs. The checker
   * may call any method of what a whole program constructs.
   */
  private boolean addImplementations() {
    Set<String> called =
        seen.stream().map(call -> call.name + call.descriptor).collect(Collectors.toSet());
    for (Call made : seen.stream().filter(call -> call.name.equals("<init>")).toList()) {
      callsInto(made.owner)
          .filter(
              call ->
                  !call.name.equals("<init>")
                      && (whole || called.contains(call.name + call.descriptor)))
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
    return classOf(owner).stream().flatMap(Declarations::parentsOf);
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

  private Stream<Call> callsIn(MethodModel method) {
    List<CodeElement> code = method.code().orElseThrow().elementList();
    return IntStream.range(0, code.size())
        .filter(
            at ->
                !(code.get(at) instanceof InvokeDynamicInstruction
                    && code.get(at + 1) instanceof FieldInstruction field
                    && field.opcode() == Opcode.PUTSTATIC
                    && unused.test(field.name().stringValue())))
        .mapToObj(code::get)
        .flatMap(Impurity::callsOf);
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
                          Declarations.nameOf(body.owner()),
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
        .max(Comparator.comparingLong(Impurity::depthOf))
        .orElseGet(ClassLoader::getPlatformClassLoader);
  }

  private static long depthOf(ClassLoader loader) {
    return Stream.iterate(loader, Objects::nonNull, ClassLoader::getParent).count();
  }

  /** A library's loader may define a class itself, and yet offer its parent's file first. */
  private URL fileOf(String owner) {
    ClassLoader loader = loaderOf(owner);
    if (program.driven()) {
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
