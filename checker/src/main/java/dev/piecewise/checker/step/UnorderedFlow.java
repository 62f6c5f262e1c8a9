package dev.piecewise.checker.step;

import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Machine;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariableType;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows the sets and maps whose order is up to the JVM, and that no copy replaces with a
 * stand-in: those that a handler makes, and those in static fields. They are followed through
 * variables, fields, arguments and results. Whatever else takes one can see its order, unless it is
 * known not to. Fields and methods are told apart by name and type alone, which errs towards
 * refusal.
 */
final class UnorderedFlow {
  private static final String ANY = "Ljava/lang/Object;";

  private static final Pattern MAKES =
      Pattern.compile(
          String.join(
              "|",
              "java/util/Set\\.of\\((\\[|" + ANY + "L).*",
              "java/util/Map\\.of\\(" + ANY + ANY + "L.*",
              "java/util/(Set|Map)\\.(copyOf|ofEntries)\\(.*",
              "java/util/stream/Collectors\\.toUnmodifiable(Set|Map)\\(.*"));

  /** These have one order in every JVM unless their keys hash by identity, as enums do. */
  private static final Pattern HASHES =
      Pattern.compile(
          String.join(
              "|",
              "java/util/(Identity)?Hash(Set|Map)\\.(<init>|newHash\\w+)\\(.*",
              "java/util/stream/Collectors\\.(toSet|toMap|groupingBy)\\((?!.*/Supplier;).*"));

  private static final Pattern STEADY_KEYS =
      Pattern.compile(
          "Ljava/util/(Hash)?(Set|Map)<Ljava/lang/(String|Character|Boolean|Byte|Short|Integer|Long);.*");

  /** A stream that comes out of each is in the order of the one that went in. */
  private static final Pattern STREAMS_ON =
      Pattern.compile("java/util/stream/\\w+\\.(filter|(flatM|m)ap\\w*|boxed|distinct)\\(.*");

  /** Each shows the order of a hash set or map, or of a stream of one. */
  private static final Pattern ITERATES =
      Pattern.compile(
          String.join(
              "|",
              "java/.*\\.((spl)?iterator|forEach\\w*|toArray|toString|replaceAll)\\(.*",
              "java/lang/String\\w*\\.(valueOf|join|append)\\(.*",
              "java/util/(\\w*(List|Deque|Queue)|Linked\\w+)\\.(<init>|copyOf|addAll|putAll)\\(.*",
              "java/util/stream/\\w+\\.(toList|collect|reduce|find\\w+|limit|skip|\\w+While)\\(.*"));

  private static final Pattern FILLS = Pattern.compile("java/util/\\w+\\.(add|put)(All)?\\(.*");

  /** The result of each is as unordered as what it was given. */
  private static final Pattern PASSES_ON =
      Pattern.compile(
          String.join(
              "|",
              "java/util/\\w+\\.(keySet|values|entrySet|stream)\\(\\).*",
              "java/util/Hash(Set|Map)\\.<init>.*",
              "java/util/Objects\\.requireNonNull\\(.*",
              "java/util/Collections\\.unmodifiable(Set|Map|Collection)\\(.*"));

  /** The result of each holds what it was given. */
  private static final Pattern WRAPS =
      Pattern.compile("java/util/(List|Set|Map|Optional)\\.(of|entry)\\(.*");

  private static final Pattern TAKES_OUT =
      Pattern.compile("java/util/\\w+\\.(get|getOrDefault|getFirst|getLast|orElseThrow)\\(.*");

  /** What goes to the context is copied before a handler gets it back. */
  private static final Pattern BLIND =
      Pattern.compile(
          String.join(
              "|",
              "java/.*\\.(contains(All|Key|Value)?|isEmpty|size|equals|hashCode)\\(.*",
              "java/util/\\w+\\.(removeAll|retainAll|disjoint)\\(.*",
              "java/util/(Tree|Sorted|Navigable|Enum)(Set|Map)\\.(<init>|addAll|putAll|copyOf)\\(.*",
              "java/util/stream/Stream\\.(sorted|count)\\(\\).*",
              "dev/piecewise/machine/(Model)?Context\\.(send|setTimer|onSuspicion|soon|cancel|note)\\(.*"));

  /**
   * A value whose order is up to the JVM. Any other value is null.
   *
   * @param nested whether what it holds may be such a value too
   * @param hashed whether it is a new {@code HashSet} or {@code HashMap}. Those are common and
   *     mostly harmless, so one is followed only until it is stored, and exposed only by what
   *     iterates
   */
  private record Mark(String origin, boolean nested, boolean hashed) {
    Mark(String origin, boolean nested) {
      this(origin, nested, false);
    }

    static Mark either(Mark one, Mark other) {
      return one == null || (other != null && other.weight() > one.weight()) ? other : one;
    }

    static Mark stored(Mark mark) {
      return mark == null || mark.hashed ? null : mark;
    }

    private int weight() {
      return hashed ? 0 : nested ? 2 : 1;
    }
  }

  private record Variable(Label at, int slot) {}

  private record Operand(Label at, int fromTop) {}

  private record Parameter(String method, int slot) {}

  private final Class<?> machine;
  private final List<MethodModel> methods;
  private final Set<String> signatures = new HashSet<>();
  private final Set<String> constantsRead = new HashSet<>();

  /** By variable, operand or parameter, or by the signature of a field or of a method's result. */
  private final Map<Object, Mark> marks = new HashMap<>();

  private final List<Mark> stack = new ArrayList<>();
  private final Map<Integer, Mark> variables = new HashMap<>();
  private int highestSlot;
  private int deepestMark;
  private Mark exposed;
  private boolean changed;

  UnorderedFlow(Class<?> machine, List<MethodModel> methods) {
    this.methods = methods;
    this.machine = machine;
    methods.forEach(method -> signatures.add(signatureOf(method)));
  }

  /** Which of the methods can see the order of what, or null. */
  String search() {
    // Labels belong to one reading of the code.
    List<List<CodeElement>> bodies =
        methods.stream().map(method -> method.code().orElseThrow().elementList()).toList();
    do {
      changed = false;
      for (int at = 0; at < methods.size(); at++) {
        MethodModel method = methods.get(at);
        follow(method, bodies.get(at));
        if (exposed != null) {
          return nameOf(method) + " can see the order of " + exposed.origin;
        }
      }
    } while (changed);
    return null;
  }

  private void follow(MethodModel method, List<CodeElement> body) {
    stack.clear();
    variables.clear();
    for (int slot = 0; slot <= slotsOf(method.methodTypeSymbol()); slot++) {
      variables.put(slot, marks.get(new Parameter(signatureOf(method), slot)));
    }
    List<Label> handlers =
        body.stream()
            .flatMap(each -> each instanceof ExceptionCatch it ? Stream.of(it.handler()) : null)
            .toList();
    Map<Label, List<LocalVariableType>> steady =
        body.stream()
            .flatMap(each -> each instanceof LocalVariableType it ? Stream.of(it) : null)
            .filter(it -> STEADY_KEYS.matcher(it.signature().stringValue()).matches())
            .collect(Collectors.groupingBy(LocalVariableType::startScope));
    for (CodeElement element : body) {
      if (element instanceof LabelTarget target) {
        steady
            .getOrDefault(target.label(), List.of())
            .forEach(it -> variables.put(it.slot(), Mark.stored(variables.get(it.slot()))));
      }
      handlers.forEach(this::carryVariablesTo);
      step(method, element);
    }
  }

  private void step(MethodModel method, CodeElement element) {
    switch (element) {
      case LabelTarget target -> arriveAt(target.label());
      case LoadInstruction load -> push(load.typeKind(), variables.get(load.slot()));
      case StoreInstruction store -> variables.put(store.slot(), pop(store.typeKind().slotSize()));
      case ConstantInstruction constant -> push(constant.typeKind(), null);
      case NewObjectInstruction _ -> stack.add(null);
      case NewMultiArrayInstruction array -> pop(array.dimensions() - 1);
      case ArrayLoadInstruction load -> push(load.typeKind(), pop(2));
      case ArrayStoreInstruction store -> expose(Mark.stored(pop(2 + store.typeKind().slotSize())));
      case ConvertInstruction convert -> {
        pop(convert.fromType().slotSize());
        push(convert.toType(), null);
      }
      case OperatorInstruction operator -> operate(operator);
      case TypeCheckInstruction test when test.opcode() == Opcode.INSTANCEOF -> {
        pop(1);
        stack.add(null);
      }
      case MonitorInstruction _ -> pop(1);
      case StackInstruction shuffle -> shuffle(shuffle.opcode());
      case BranchInstruction branch -> {
        String name = branch.opcode().name();
        pop(name.startsWith("GOTO") ? 0 : name.startsWith("IF_") ? 2 : 1);
        jumpTo(branch.target());
        if (name.startsWith("GOTO")) {
          forget();
        }
      }
      case TableSwitchInstruction table -> jumpToAny(table.cases(), table.defaultTarget());
      case LookupSwitchInstruction table -> jumpToAny(table.cases(), table.defaultTarget());
      case ReturnInstruction result -> {
        mark(signatureOf(method), pop(result.typeKind().slotSize()));
        forget();
      }
      case ThrowInstruction _ -> forget();
      case FieldInstruction field -> access(method, field);
      case InvokeInstruction call -> invoke(method, call);
      case InvokeDynamicInstruction call -> link(method, call);
      default -> {}
    }
  }

  private void operate(OperatorInstruction operator) {
    String name = operator.opcode().name();
    int size = operator.typeKind().slotSize();
    if (operator.opcode() == Opcode.ARRAYLENGTH || name.contains("CMP")) {
      pop(name.contains("CMP") ? 2 * size : 1);
      stack.add(null);
    } else if (!name.endsWith("NEG")) {
      pop(name.contains("SH") ? 1 : size);
    }
  }

  private void shuffle(Opcode opcode) {
    String name = opcode.name();
    int count = name.startsWith("2", 3) ? 2 : 1;
    List<Mark> top = take(count);
    List<Mark> beneath =
        take(name.endsWith("X2") ? 2 : name.endsWith("X1") || opcode == Opcode.SWAP ? 1 : 0);
    if (!name.startsWith("POP")) {
      stack.addAll(top);
      stack.addAll(beneath);
      stack.addAll(opcode == Opcode.SWAP ? List.of() : top);
    }
  }

  private void access(MethodModel method, FieldInstruction field) {
    String signature = field.name() + ":" + field.type();
    TypeKind kind = TypeKind.from(field.typeSymbol());
    // A machine is copied between its constructor and its first step.
    String early = isConstructor(method) ? "new " + signature : signature;
    switch (field.opcode()) {
      case PUTFIELD -> {
        mark(isOfMachine(method) ? early : signature, Mark.stored(pop(kind.slotSize())));
        pop(1);
      }
      case PUTSTATIC -> mark(signature, Mark.stored(pop(kind.slotSize())));
      case GETFIELD -> {
        pop(1);
        push(kind, Mark.either(marks.get(signature), marks.get(early)));
      }
      default -> {
        if (kind == TypeKind.REFERENCE && constantsRead.add(field.owner().name() + signature)) {
          markConstant(field, signature);
        }
        push(kind, marks.get(signature));
      }
    }
  }

  private void markConstant(FieldInstruction read, String signature) {
    String origin = read.owner().asSymbol().displayName() + "." + read.name();
    Values.forEachUnordered(
        valueOf(read),
        (holder, nested) ->
            mark(
                holder == null
                    ? signature
                    : holder.getName() + ":" + holder.getType().descriptorString(),
                new Mark(holder == null ? origin : "a set or map in " + origin, nested)));
  }

  private void invoke(MethodModel caller, InvokeInstruction call) {
    MethodTypeDesc type = call.typeSymbol();
    List<Mark> given = take(slotsOf(type) + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1));
    Mark result =
        call(caller, call.owner().asInternalName(), call.name() + "" + call.type(), given);
    if (!call.name().equalsString("<init>")) {
      push(TypeKind.from(type.returnType()), result);
    } else if (result != null) {
      pop(1);
      stack.add(result);
    }
  }

  /** A lambda is taken to be called with what it captures, by code that looks at its result. */
  private void link(MethodModel caller, InvokeDynamicInstruction call) {
    List<Mark> given = take(slotsOf(call.typeSymbol()));
    String linker = call.bootstrapMethod().owner().displayName();
    if (linker.equals("LambdaMetafactory")) {
      var body = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
      String owner = body.owner().descriptorString().replaceAll("^L|;$", "");
      expose(Mark.stored(call(caller, owner, body.methodName() + body.lookupDescriptor(), given)));
    } else if (!linker.equals("SwitchBootstraps")) {
      given.forEach(this::expose);
    }
    push(TypeKind.from(call.typeSymbol().returnType()), null);
  }

  private Mark call(MethodModel caller, String owner, String signature, List<Mark> given) {
    String callee = owner + "." + signature;
    Mark any = given.stream().filter(Objects::nonNull).reduce(null, Mark::either);
    boolean mayMake = owner.startsWith("java/util/");
    if (mayMake && MAKES.matcher(callee).matches()) {
      boolean nested = any != null && (any.nested || !signature.startsWith("copyOf"));
      return new Mark("a set or map that " + nameOf(caller) + " makes", nested);
    } else if (mayMake && HASHES.matcher(callee).matches() && Mark.stored(any) == null) {
      return new Mark("a hash set or map that " + nameOf(caller) + " makes", false, true);
    } else if (any == null) {
      return marks.get(signature);
    } else if (!owner.startsWith("java/") && signatures.contains(signature)) {
      for (int slot = 0; slot < given.size(); slot++) {
        mark(new Parameter(signature, slot), given.get(slot));
      }
      return marks.get(signature);
    } else if (PASSES_ON.matcher(callee).matches()
        || (callee.startsWith("java/util/stream/Stream.collect(") && given.getFirst() == null)) {
      return any;
    } else if (any.hashed) {
      expose(ITERATES.matcher(callee).matches() ? any : null);
      return STREAMS_ON.matcher(callee).matches() ? any : null;
    } else if (FILLS.matcher(callee).matches()
        && given.stream().skip(1).allMatch(Objects::isNull)) {
      return null;
    } else if (WRAPS.matcher(callee).matches()) {
      return new Mark(any.origin, true);
    } else if (TAKES_OUT.matcher(callee).matches()) {
      return any.nested || (given.size() > 2 && given.getLast() != null) ? any : null;
    } else if (!BLIND.matcher(callee).matches() || (any.nested && keepsElements(callee))) {
      expose(any);
    }
    return null;
  }

  private static boolean keepsElements(String callee) {
    return callee.matches("java/.*\\.(<init>|addAll|putAll|copyOf|sorted)\\(.*");
  }

  private void jumpToAny(List<SwitchCase> cases, Label otherwise) {
    pop(1);
    cases.forEach(each -> jumpTo(each.target()));
    jumpTo(otherwise);
    forget();
  }

  private void jumpTo(Label label) {
    carryVariablesTo(label);
    for (int fromTop = 0; fromTop < stack.size(); fromTop++) {
      if (stack.reversed().get(fromTop) != null) {
        deepestMark = Math.max(deepestMark, fromTop);
        mark(new Operand(label, fromTop), stack.reversed().get(fromTop));
      }
    }
  }

  private void carryVariablesTo(Label label) {
    variables.forEach(
        (slot, held) -> {
          highestSlot = held == null ? highestSlot : Math.max(highestSlot, slot);
          mark(new Variable(label, slot), held);
        });
  }

  private void arriveAt(Label label) {
    jumpTo(label);
    forget();
    for (int slot = 0; slot <= highestSlot; slot++) {
      variables.put(slot, marks.get(new Variable(label, slot)));
    }
    for (int fromTop = deepestMark; fromTop >= 0; fromTop--) {
      stack.add(marks.get(new Operand(label, fromTop)));
    }
  }

  private void forget() {
    stack.clear();
    variables.clear();
  }

  private void mark(Object place, Mark mark) {
    if (mark != null) {
      Mark before = marks.get(place);
      changed |= !marks.merge(place, mark, Mark::either).equals(before);
    }
  }

  private void expose(Mark mark) {
    exposed = Mark.either(exposed, mark);
  }

  private void push(TypeKind kind, Mark mark) {
    stack.addAll(Collections.nCopies(kind.slotSize(), kind == TypeKind.REFERENCE ? mark : null));
  }

  private Mark pop(int slots) {
    return take(slots).stream().reduce(null, Mark::either);
  }

  /** The stack is kept only as deep as its marks, and all beneath is unmarked. */
  private List<Mark> take(int slots) {
    var taken = new ArrayList<Mark>();
    while (taken.size() < slots) {
      taken.addFirst(stack.isEmpty() ? null : stack.removeLast());
    }
    return taken;
  }

  private static int slotsOf(MethodTypeDesc type) {
    return type.parameterList().stream().mapToInt(each -> TypeKind.from(each).slotSize()).sum();
  }

  private static String signatureOf(MethodModel method) {
    return method.methodName().stringValue() + method.methodType().stringValue();
  }

  private static String nameOf(MethodModel method) {
    return method.parent().orElseThrow().thisClass().asSymbol().displayName()
        + "."
        + method.methodName().stringValue();
  }

  private static boolean isConstructor(MethodModel method) {
    return method.methodName().equalsString("<init>");
  }

  private boolean isOfMachine(MethodModel method) {
    String owner = method.parent().orElseThrow().thisClass().asInternalName().replace('/', '.');
    return Stream.<Class<?>>iterate(machine, Objects::nonNull, Class::getSuperclass)
            .anyMatch(each -> each.getName().equals(owner))
        && Machine.class.isAssignableFrom(machine);
  }

  private Object valueOf(FieldInstruction read) {
    try {
      Class<?> owner =
          Class.forName(
              read.owner().asInternalName().replace('/', '.'), true, machine.getClassLoader());
      Field field =
          fieldsOf(owner)
              .filter(each -> read.name().equalsString(each.getName()))
              .findFirst()
              .orElseThrow();
      return field.trySetAccessible() ? field.get(null) : null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Stream<Field> fieldsOf(Class<?> type) {
    return Stream.concat(
        Stream.of(type.getDeclaredFields()),
        Stream.concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
            .flatMap(UnorderedFlow::fieldsOf));
  }
}
