package dev.piecewise.checker.step;

import dev.piecewise.checker.CompositionError;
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
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.net.URL;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads a machine's bytecode for clocks, randomness and threads. Running a handler twice cannot be
 * trusted to show them: two readings of a clock are usually equal. Nor does it show the order of a
 * set that is constant or new, which changes only from one JVM to the next. For that it also reads
 * the static initializers that the code relies on, monitors, predicates and factories, and whole
 * suites.
 */
public final class Impurity {
  private static final Pattern FORBIDDEN =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/System\\.(currentTimeMillis|nanoTime|identityHashCode)\\(.*",
              "java/time/\\w+\\.(now|system\\w*)\\(.*",
              "java/util/(Date|Random|SplittableRandom)\\.<init>\\(\\)V",
              "java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V",
              "java/lang/(Strict)?Math\\.random\\(.*",
              "java/util/UUID\\.randomUUID\\(.*",
              "java/(util/concurrent/ThreadLocalRandom|security/SecureRandom)\\..*",
              "java/lang/Thread\\.(start\\w*|of\\w+|currentThread)\\(.*"));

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

  private final Class<?> machine;
  private final Set<MethodModel> reached = new LinkedHashSet<>();
  private final Map<String, Optional<ClassModel>> classes = new HashMap<>();
  private final Set<Call> seen = new LinkedHashSet<>();
  private final Deque<Call> waiting = new ArrayDeque<>();

  private Impurity(Class<?> machine) {
    this.machine = machine;
    if (machine.isHidden()) {
      bodiesOf(machine).forEach(waiting::add);
    } else {
      callsInto(machine.getName().replace('.', '/')).forEach(waiting::add);
    }
  }

  /**
   * A lambda does not tell which method is its body. So these are the bodies of all the predicates
   * or factories that its class makes with the same interface and the same captured types.
   */
  private Stream<Call> bodiesOf(Class<?> lambda) {
    String shape = shapeOf(lambda);
    return methodsOf(hostOf(lambda).replace('.', '/'))
        .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
        .filter(
            element ->
                element instanceof InvokeDynamicInstruction site
                    && site.type().equalsString(shape)
                    && site.bootstrapArgs().size() > 2
                    && site.bootstrapArgs().get(2) instanceof MethodTypeDesc type
                    && type.descriptorString().matches("\\(Ldev/piecewise/\\w+/(View|Ref);\\).*"))
        .flatMap(Impurity::callsOf);
  }

  private static Optional<String> findingOf(Class<?> type) {
    return Optional.ofNullable(new Impurity(type).search());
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

  /**
   * Reads all that a suite can make as one program, since a set may be made by one machine, factory
   * or the suite itself, and iterated by another or by a predicate.
   *
   * @param suite null if the check has none
   * @throws CompositionError if any of that code can see the JVM's order of a set
   */
  public static synchronized void requireOrderUnseen(Class<? extends Suite> suite) {
    Optional<String> finding = Optional.ofNullable(suite).flatMap(FINDINGS::get);
    if (finding.isPresent()) {
      throw new CompositionError(
          "The checks of %s are not deterministic: %s. Use a list, a TreeSet or a TreeMap.",
          suite.getSimpleName(), finding.get());
    }
  }

  private String search() {
    String forbidden = follow(Machine.class.isAssignableFrom(machine));
    if (forbidden != null) {
      return forbidden;
    }
    while (addInitializers()) {
      follow(false);
    }
    return new UnorderedFlow(machine, List.copyOf(reached), new Declarations(this::classOf))
        .search();
  }

  /**
   * Reads all that the waiting calls reach. If it is strict, it returns the first forbidden call.
   */
  private String follow(boolean strict) {
    while (!waiting.isEmpty() || addImplementations()) {
      Call caller = waiting.remove();
      List<MethodModel> found = methodsFor(caller);
      reached.addAll(found);
      Stream<Call> callees =
          found.isEmpty()
              ? parentsOf(caller.owner).map(it -> new Call(it, caller.name, caller.descriptor))
              : found.stream()
                  .flatMap(method -> method.code().orElseThrow().elementStream())
                  .flatMap(Impurity::callsOf);
      for (Call callee : callees.toList()) {
        if (strict
            && FORBIDDEN.matcher(callee.owner + "." + callee.name + callee.descriptor).matches()) {
          return caller + " calls " + callee;
        } else if (seen.add(callee)) {
          waiting.add(callee);
        }
      }
    }
    return null;
  }

  /** A constant that is in order may have got that order from a set. */
  private boolean addInitializers() {
    reached.stream()
        .flatMap(method -> method.code().orElseThrow().elementStream())
        .flatMap(
            element ->
                element instanceof FieldInstruction field && field.opcode() == Opcode.GETSTATIC
                    ? Stream.of(new Call(field.owner().asInternalName(), "<clinit>", "()V"))
                    : null)
        .filter(seen::add)
        .forEach(waiting::add);
    return !waiting.isEmpty();
  }

  /**
   * A call may also reach a method of that name in any class that the code constructs. The checker
   * may call any method of what a suite constructs.
   */
  private boolean addImplementations() {
    Set<String> called =
        seen.stream().map(call -> call.name + call.descriptor).collect(Collectors.toSet());
    for (Call made : seen.stream().filter(call -> call.name.equals("<init>")).toList()) {
      callsInto(made.owner)
          .filter(
              call ->
                  !call.name.equals("<init>")
                      && (Suite.class.isAssignableFrom(machine)
                          || called.contains(call.name + call.descriptor)))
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
                          body.owner().descriptorString().replaceAll("^L|;$", ""),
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

  private Optional<ClassModel> read(String owner) {
    if (owner.startsWith("java/") || owner.startsWith("org/slf4j/")) {
      return Optional.empty();
    }
    URL file = machine.getClassLoader().getResource(owner + ".class");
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
