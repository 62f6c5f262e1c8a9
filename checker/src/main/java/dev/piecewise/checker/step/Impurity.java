package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a machine's bytecode for clocks, randomness and threads. Running a handler twice cannot be
 * trusted to show them: two readings of a clock are usually equal. Nor does it show the order of a
 * constant set, which changes only from one JVM to the next.
 */
final class Impurity {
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

  private static final ClassValue<Optional<String>> FINDINGS =
      new ClassValue<>() {
        @Override
        protected Optional<String> computeValue(Class<?> type) {
          return Optional.ofNullable(new Impurity(type).search());
        }
      };

  private record Call(String owner, String name, String descriptor) {
    @Override
    public String toString() {
      return owner.substring(owner.lastIndexOf('/') + 1) + "." + name;
    }
  }

  private final ClassLoader loader;
  private final Map<String, Optional<ClassModel>> classes = new HashMap<>();
  private final Set<Call> seen = new HashSet<>();
  private final Deque<Call> waiting = new ArrayDeque<>();

  private Impurity(Class<?> machine) {
    loader = machine.getClassLoader();
    for (Class<?> each = machine; each != null; each = each.getSuperclass()) {
      String owner = each.getName().replace('.', '/');
      methodsOf(owner)
          .filter(method -> !method.methodName().equalsString("<clinit>"))
          .forEach(
              method ->
                  waiting.add(
                      new Call(
                          owner,
                          method.methodName().stringValue(),
                          method.methodType().stringValue())));
    }
  }

  static void requireNone(Class<?> machine, String piece) {
    FINDINGS
        .get(machine)
        .ifPresent(
            finding -> {
              throw new Found(
                  Kind.NONDETERMINISM,
                  machine.getSimpleName() + " is not deterministic: " + finding,
                  piece,
                  "Take clocks, choices and timers from the Context. Make a constant whose order"
                      + " can show a list, a TreeSet or a TreeMap.");
            });
  }

  private String search() {
    while (!waiting.isEmpty()) {
      Call caller = waiting.remove();
      List<Instruction> code = codeOf(caller);
      Optional<String> constant = UnorderedConstants.exposedBy(code, loader);
      if (constant.isPresent()) {
        return caller + " can see the order of " + constant.get();
      }
      for (Call callee : code.stream().flatMap(Impurity::callsOf).toList()) {
        if (FORBIDDEN.matcher(callee.owner + "." + callee.name + callee.descriptor).matches()) {
          return caller + " calls " + callee;
        } else if (seen.add(callee)) {
          waiting.add(callee);
        }
      }
    }
    return null;
  }

  private List<Instruction> codeOf(Call caller) {
    return methodsOf(caller.owner)
        .filter(
            method ->
                method.methodName().equalsString(caller.name)
                    && method.methodType().equalsString(caller.descriptor))
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.elementStream())
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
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
    return classes.computeIfAbsent(owner, this::read).stream()
        .flatMap(model -> model.methods().stream());
  }

  private Optional<ClassModel> read(String owner) {
    if (owner.startsWith("java/") || owner.startsWith("org/slf4j/")) {
      return Optional.empty();
    }
    try (InputStream bytes = loader.getResourceAsStream(owner + ".class")) {
      return bytes == null
          ? Optional.empty()
          : Optional.of(ClassFile.of().parse(bytes.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
