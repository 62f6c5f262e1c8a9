package dev.piecewise.checker.step;

import dev.piecewise.checker.value.Values;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.StringEntry;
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
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.LocalVariableType;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows the sets and maps whose order is up to the JVM, from where they are made or lie in a
 * static field, through variables, fields, arguments and results. Whatever else takes one can see
 * its order, unless it is known not to. Methods are told apart by name and type alone, which errs
 * towards refusal.
 */
final class HashOrderAnalysis {
  private static final String ANY = "Ljava/lang/Object;";

  private static final Pattern MAKES =
      Pattern.compile(
          String.join(
              "|",
              "java/util/Set\\.of\\((\\[|" + ANY + "L).*",
              "java/util/Map\\.of\\(" + ANY + ANY + "L.*",
              "java/util/(Set|Map)\\.(copyOf|ofEntries)\\(.*",
              "java/util/IdentityHashMap\\.<init>.*",
              "java/util/stream/Collectors\\.toUnmodifiable(Set|Map)\\(.*"));

  /** The JDK promises no order for a set or map that comes from elsewhere than a collection. */
  private static final Pattern HANDS_OUT =
      Pattern.compile(
          "java/(?!util/(concurrent/)?(\\w*(Set|Map)|Collections|Hashtable|Properties)\\.).*\\)Ljava/util/(Set|Map);");

  /** Nor for these arrays. A library may look through them, since it may use reflection. */
  private static final Pattern LISTS_MEMBERS =
      Pattern.compile("java/lang/Class\\.get(Declared)?(Methods|Constructors)\\(.*");

  /** These have one order in every JVM unless their keys hash by identity, as enums do. */
  private static final Pattern HASHES =
      Pattern.compile(
          String.join(
              "|",
              "java/util/(concurrent/)?((Weak|Concurrent)?Hash\\w+|Properties)\\.(<init>|new\\w+)\\(.*",
              "java/util/stream/Collectors\\.(toSet|to(Concurrent)?Map|groupingBy\\w*)\\((?!.*/Supplier;).*"));

  /** Each may keep its last argument in the collection, and return what was there. */
  private static final Pattern STORES =
      Pattern.compile("java/util/\\w+\\.(add|put|putIfAbsent|computeIfAbsent|remove|replace)\\(.*");

  private static final Pattern FILLS = Pattern.compile("java/util/\\w+\\.(add|put)All\\(.*");

  /** Each shows one value of a map to a function. */
  private static final Pattern UPDATES =
      Pattern.compile("java/util/\\w+\\.(merge|compute|computeIfPresent)\\(.*");

  /** The result of each is as unordered as what it was given. */
  private static final Pattern PASSES_ON =
      Pattern.compile(
          String.join(
              "|",
              "java/util/\\w+\\.(keySet|entrySet)\\(\\).*",
              "java/util/stream/Collectors\\.(toCollection|toMap|groupingBy|mapping)\\(.*",
              "java/util/Hash(Set|Map)\\.<init>.*",
              "java/util/Objects\\.requireNonNull\\(.*",
              "java/util/Collections\\.unmodifiable(Set|Map|Collection)\\(.*"));

  /** So is the result of these, but its type does not name the keys. */
  private static final Pattern HIDES_KEYS =
      Pattern.compile("java/util/\\w+\\.(values|stream)\\(\\).*");

  /** The result of each holds what it was given. */
  private static final Pattern WRAPS =
      Pattern.compile("java/util/(List|Set|Map|Optional)\\.(of|entry)\\(.*");

  private static final Pattern TAKES_OUT =
      Pattern.compile("java/util/\\w+\\.(get|getOrDefault|getFirst|getLast|orElseThrow)\\(.*");

  /** Each puts what it is given in the natural order, and leaves ties as they came. */
  private static final Pattern SORTS =
      Pattern.compile("java/util/(Tree(Set|Map)\\.<init>\\(|stream/Stream\\.sorted\\(\\)).*");

  /** The result of each has the keys or elements of the first thing that it is given. */
  private static final Pattern KEEPS_KEYS =
      Pattern.compile(
          "java/util/(?!Arrays)\\w+\\.(keySet|stream|copyOf|requireNonNull|unmodifiable(Set|Map|Collection))\\(.*");

  private static final Pattern HASH_CODE =
      Pattern.compile(
          ".*\\.hashCode\\(\\)I|java/util/(Objects|Arrays)\\.(hash|hashCode|deepHashCode)\\(.*");

  /** In the JDK, each may call the {@code toString} of what it takes last. */
  private static final Pattern PRINTS =
      Pattern.compile(
          "toString\\(\\).*|(valueOf|append|insert|(deepT|t)oString|format\\w*|print\\w*)\\(.*"
              + ANY
              + ".*\\).*");

  /** A sorted collection that exists already may have a comparator with ties. */
  private static final Pattern BLIND =
      Pattern.compile(
          String.join(
              "|",
              "java/.*\\.(contains(All|Key|Value)?|isEmpty|size|clear|equals|hashCode)\\(.*",
              "java/util/\\w+\\.(removeAll|retainAll|disjoint)\\(.*",
              "java/util/Enum(Set|Map)\\.(<init>|addAll|putAll|copyOf)\\(.*",
              "java/util/stream/Stream\\.count\\(\\).*",
              "dev/piecewise/checker/(Piece\\.(startOn|reserve)|Faults\\.<init>)\\(.*",
              "dev/piecewise/machine/(Model)?Context\\.(cancel|note)\\(.*"));

  /**
   * A value whose order is up to the JVM. Any other value is null.
   *
   * @param nested whether what it holds may be such a value too
   * @param hashed whether only the hash codes of keys are in doubt, so that a declared type can
   *     clear it
   */
  private record Mark(String origin, boolean nested, boolean hashed) {
    Mark(String origin, boolean nested) {
      this(origin, nested, false);
    }

    static Mark either(Mark one, Mark other) {
      if (isOrderly(one) || isOrderly(other)) {
        return !isOrderly(one) ? one : !isOrderly(other) ? other : null;
      }
      return new Mark(
          one.hashed && !other.hashed ? other.origin : one.origin,
          one.nested || other.nested,
          one.hashed && other.hashed);
    }

    static boolean isOrderly(Mark mark) {
      return mark == null || mark.equals(STEADY);
    }
  }

  /** On the stack only: a collection whose type admits no hash set or map with unsteady keys. */
  private static final Mark STEADY = new Mark("steady", false);

  private record Variable(Label at, int slot) {}

  private record Operand(Label at, int fromTop) {}

  /** An array that is filled as it is made, as for a call with any number of arguments. */
  private record Literal(int length, List<Supplier<Signature>> elements) {}

  record Parameter(String method, int slot) {}

  /** Null if only the code tells what static fields hold. */
  private final Function<String, ClassLoader> loaders;

  private final boolean printsMessages;
  private final List<MethodModel> methods;
  private final HashOrderTypes hashOrderTypes;
  private final Set<String> signatures = new HashSet<>();
  private final Set<String> constructed;
  private final Set<String> constantsRead = new HashSet<>();

  /** By variable, operand or parameter, or by the signature of a field or of a method's result. */
  private final Map<Object, Mark> marks = new HashMap<>();

  private final List<Mark> stack = new ArrayList<>();
  private final Map<Integer, Mark> variables = new HashMap<>();
  private final Map<Integer, LocalVariableType> declared = new HashMap<>();
  private final Map<Integer, LocalVariable> erased = new HashMap<>();

  /** The declared types that are known, by place on the stack. Few are ever asked for. */
  private final Map<Integer, Supplier<Signature>> types = new HashMap<>();

  /** The declared types of all that the code asks for its text. */
  private final Set<Signature> printed = new HashSet<>();

  /** Those that are being filled, the innermost first. */
  private final Deque<Literal> literals = new ArrayDeque<>();

  /** Null unless the one way to this instruction has just stored its last element. */
  private Literal filled;

  private CodeElement previous;
  private String unsteady;
  private int highestSlot;
  private int deepestMark;
  private Mark exposed;
  private boolean changed;

  HashOrderAnalysis(
      Function<String, ClassLoader> loaders,
      List<MethodModel> methods,
      HashOrderTypes hashOrderTypes,
      boolean printsMessages) {
    this.printsMessages = printsMessages;
    this.hashOrderTypes = hashOrderTypes;
    this.methods = methods;
    this.loaders = loaders;
    methods.forEach(method -> signatures.add(signatureOf(method)));
    constructed =
        methods.stream()
            .flatMap(method -> method.code().orElseThrow().elementStream())
            .flatMap(HashOrderAnalysis::constructedBy)
            .collect(Collectors.toSet());
  }

  private static Stream<String> constructedBy(CodeElement element) {
    return switch (element) {
      case NewObjectInstruction it -> Stream.of(it.className().asInternalName());
      case InvokeDynamicInstruction it
          when it.bootstrapArgs().size() > 1
              && it.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc body
              && body.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR ->
          Stream.of(HashOrderTypes.nameOf(body.owner()));
      default -> null;
    };
  }

  /**
   * Which of the methods can see the order of what, or null.
   *
   * @param given the fields and parameters that hold such a set at first, and whether it is nested
   */
  String search(Map<Object, Boolean> given) {
    given.forEach(
        (place, nested) -> mark(place, new Mark("a set or map that the check was given", nested)));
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
        } else if (unsteady != null) {
          return nameOf(method) + " " + unsteady + ", which may differ between JVMs";
        }
      }
    } while (changed);
    return null;
  }

  private void follow(MethodModel method, List<CodeElement> body) {
    forget();
    declared.clear();
    erased.clear();
    literals.clear();
    for (int slot = 0; slot <= slotsOf(method.methodTypeSymbol()); slot++) {
      variables.put(slot, marks.get(new Parameter(signatureOf(method), slot)));
    }
    List<Label> handlers =
        body.stream()
            .flatMap(each -> each instanceof ExceptionCatch it ? Stream.of(it.handler()) : null)
            .toList();
    Map<Label, List<LocalVariableType>> scopes =
        body.stream()
            .flatMap(each -> each instanceof LocalVariableType it ? Stream.of(it) : null)
            .collect(Collectors.groupingBy(LocalVariableType::startScope));
    Map<Label, List<LocalVariable>> erasedScopes =
        body.stream()
            .flatMap(each -> each instanceof LocalVariable it ? Stream.of(it) : null)
            .collect(Collectors.groupingBy(LocalVariable::startScope));
    for (int at = 0; at < body.size(); at++) {
      CodeElement element = body.get(at);
      if (element instanceof LabelTarget target) {
        declared.values().removeIf(it -> it.endScope().equals(target.label()));
        scopes.getOrDefault(target.label(), List.of()).forEach(it -> declared.put(it.slot(), it));
        erased.values().removeIf(it -> it.endScope().equals(target.label()));
        erasedScopes
            .getOrDefault(target.label(), List.of())
            .forEach(it -> erased.put(it.slot(), it));
      }
      handlers.forEach(this::carryVariablesTo);
      Supplier<Signature> pushed = typePushedBy(element);
      Literal completed = fillLiterals(body, at);
      step(method, element);
      filled =
          element instanceof Instruction || element instanceof LabelTarget ? completed : filled;
      if (pushed != null && !stack.isEmpty()) {
        types.put(stack.size() - 1, pushed);
      }
      previous = element instanceof Instruction ? element : previous;
    }
  }

  /** Returns the array whose last element this instruction stores, or null. */
  private Literal fillLiterals(List<CodeElement> body, int at) {
    if (body.get(at) instanceof NewReferenceArrayInstruction
        && previous instanceof ConstantInstruction constant
        && constant.constantValue() instanceof Integer length
        && is(body.get(at + 1), Opcode.DUP)
        && is(body.get(at + 2), Opcode.ICONST_0)) {
      literals.push(new Literal(length, new ArrayList<>()));
    } else if (is(body.get(at), Opcode.AASTORE)
        && !is(previous, Opcode.DUP_X2)
        && !literals.isEmpty()) {
      Literal innermost = literals.peek();
      innermost.elements.add(typeAt(0));
      return innermost.elements.size() == innermost.length ? literals.pop() : null;
    }
    return null;
  }

  private static boolean is(CodeElement element, Opcode opcode) {
    return element instanceof Instruction instruction && instruction.opcode() == opcode;
  }

  /** The declared type of the reference that this will leave on top of the stack, or null. */
  private Supplier<Signature> typePushedBy(CodeElement element) {
    return switch (element) {
      case LoadInstruction it when declared.containsKey(it.slot()) ->
          declared.get(it.slot())::signatureSymbol;
      case LoadInstruction it when erased.containsKey(it.slot()) -> {
        LocalVariable variable = erased.get(it.slot());
        yield () -> Signature.of(variable.typeSymbol());
      }
      case ConstantInstruction.LoadConstantInstruction it
          when it.constantEntry() instanceof StringEntry ->
          () -> Signature.of(ConstantDescs.CD_String);
      case TypeCheckInstruction it when it.opcode() == Opcode.CHECKCAST ->
          () -> Signature.of(it.type().asSymbol());
      case FieldInstruction it when it.opcode().name().startsWith("GET") ->
          () ->
              hashOrderTypes
                  .field(it.owner().asInternalName(), it.name().stringValue())
                  .map(HashOrderTypes::typeOf)
                  .orElseGet(() -> Signature.of(it.typeSymbol()));
      case InvokeDynamicInstruction it when !it.typeSymbol().returnType().isPrimitive() ->
          () -> Signature.of(it.typeSymbol().returnType());
      case InvokeInstruction it when it.name().equalsString("<init>") ->
          () -> Signature.of(it.owner().asSymbol());
      case InvokeInstruction it when !it.typeSymbol().returnType().isPrimitive() -> {
        Supplier<Signature> first =
            slotsOf(it) == 0 ? () -> HashOrderTypes.ANYTHING : typeAt(slotsOf(it) - 1);
        yield () -> resultOf(it, first);
      }
      default -> null;
    };
  }

  private Signature resultOf(InvokeInstruction call, Supplier<Signature> firstGiven) {
    String callee = call.owner().asInternalName() + "." + call.name() + call.type();
    if (KEEPS_KEYS.matcher(callee).matches()) {
      return firstGiven.get();
    } else if (callee.matches("java/util/\\w+\\.values\\(\\).*")) {
      return HashOrderTypes.collectionOf(HashOrderTypes.argumentOf(firstGiven.get(), 1));
    } else if (callee.matches("java/util/(Set|Map)\\.of\\(L.*")) {
      // This does for a sort: keys of other types could not be compared with the first.
      return HashOrderTypes.collectionOf(firstGiven.get());
    }
    return hashOrderTypes.resultOf(call);
  }

  private Supplier<Signature> typeAt(int fromTop) {
    return types.getOrDefault(stack.size() - 1 - fromTop, () -> HashOrderTypes.ANYTHING);
  }

  /**
   * Notes a call for a text or a hash code. A {@code hashCode} may ask its parts for theirs, since
   * it is judged where it is called.
   */
  private void inspect(
      MethodModel caller, String owner, String signature, Supplier<Signature> last) {
    String callee = owner + "." + signature;
    // What Machine itself prints is only the text of a failure.
    if (prints(owner, signature)
        && !caller
            .parent()
            .orElseThrow()
            .thisClass()
            .name()
            .equalsString("dev/piecewise/machine/Machine")) {
      Signature type =
          signature.contains("()") || signature.contains(ANY + ")")
              ? last.get()
              : HashOrderTypes.ANYTHING;
      boolean byOwner = signature.contains("()") && type.equals(HashOrderTypes.ANYTHING);
      List<Signature> parts = partsOf(signature, byOwner ? Signature.ClassTypeSig.of(owner) : type);
      changed |= printed.addAll(parts);
      if (!signature.startsWith("deep")
          && parts.stream().anyMatch(part -> hashOrderTypes.printsIdentity(part, constructed))) {
        unsteady = "prints an identity hash";
      }
    }
    if (signature.startsWith("identityHashCode(")
        || (signature.contains("ash")
            && HASH_CODE.matcher(callee).matches()
            && !signatureOf(caller).equals("hashCode()I")
            && !hashesAlike(owner, signature, last.get()))) {
      unsteady = "calls " + callee.replaceAll("\\(.*", "").replaceAll(".*/", "");
    }
  }

  private boolean prints(String owner, String signature) {
    return switch (owner) {
      case "java/lang/AssertionError" -> signature.equals("<init>(" + ANY + ")V");
      case "dev/piecewise/checker/drive/Host" -> printsMessages && signature.startsWith("send(");
      default ->
          signature.equals(HashOrderTypes.DESCRIBE)
              ? hashOrderTypes.inheritsDescribe(owner)
              : PRINTS.matcher(signature).matches()
                  && (owner.startsWith("java/") || signature.startsWith("toString()"));
    };
  }

  private boolean hashesAlike(String owner, String signature, Signature last) {
    return partsOf(signature, last).stream().allMatch(hashOrderTypes::hashesAlike)
        || (!owner.startsWith("[") && hashOrderTypes.hashesAlike(Signature.ClassTypeSig.of(owner)));
  }

  /** The types of what a call takes last: of one value, or of the elements of an array. */
  private List<Signature> partsOf(String signature, Signature last) {
    if (!signature.contains("[")) {
      return List.of(last);
    } else if (filled != null) {
      return filled.elements.stream().map(Supplier::get).toList();
    }
    return List.of(
        last instanceof Signature.ArrayTypeSig array ? array.componentSignature() : last);
  }

  private void step(MethodModel method, CodeElement element) {
    switch (element) {
      case LabelTarget target -> arriveAt(target.label());
      case LoadInstruction load -> push(load.typeKind(), load(load.slot()));
      case StoreInstruction store -> variables.put(store.slot(), pop(store.typeKind().slotSize()));
      case ConstantInstruction constant -> push(constant.typeKind(), null);
      case NewObjectInstruction _ -> stack.add(null);
      case NewMultiArrayInstruction array -> pop(array.dimensions() - 1);
      case ArrayLoadInstruction load -> push(load.typeKind(), pop(2));
      case ArrayStoreInstruction store -> expose(pop(2 + store.typeKind().slotSize()));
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
        Mark returned = pop(result.typeKind().slotSize());
        mark(signatureOf(method), seenAs(HashOrderTypes.resultOf(method), returned));
        forget();
      }
      case ThrowInstruction _ -> forget();
      case FieldInstruction field -> access(field);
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

  private Mark load(int slot) {
    LocalVariableType variable = declared.get(slot);
    return seenAs(variable == null ? null : variable.signatureSymbol(), variables.get(slot));
  }

  /** What is known of a value once it has passed through a place of this declared type. */
  private Mark seenAs(Signature type, Mark mark) {
    if (type == null || (mark != null && !mark.hashed)) {
      return mark;
    }
    boolean holdsOnlySteady = hashOrderTypes.holdsOnlySteadyKeys(type);
    if (mark != null) {
      boolean nested = !holdsOnlySteady && (mark.nested || hashOrderTypes.holdsUnsteadyKeys(type));
      if (nested || !hashOrderTypes.hasSteadyKeys(type)) {
        return new Mark(mark.origin, nested, true);
      }
    }
    return holdsOnlySteady ? STEADY : null;
  }

  private void access(FieldInstruction access) {
    TypeKind kind = TypeKind.from(access.typeSymbol());
    String owner = access.owner().asInternalName();
    Optional<FieldModel> field =
        kind == TypeKind.REFERENCE
            ? hashOrderTypes.field(owner, access.name().stringValue())
            : Optional.empty();
    String place =
        field.map(it -> it.parent().orElseThrow().thisClass().asInternalName()).orElse(owner)
            + "."
            + access.name();
    if (access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC) {
      mark(place, pop(kind.slotSize()));
      pop(access.opcode() == Opcode.PUTFIELD ? 1 : 0);
      return;
    }
    if (access.opcode() == Opcode.GETFIELD) {
      pop(1);
    } else if (loaders != null && field.isPresent() && constantsRead.add(place)) {
      markConstant(access, place);
    }
    push(kind, seenAs(field.map(HashOrderTypes::typeOf).orElse(null), marks.get(place)));
  }

  private void markConstant(FieldInstruction read, String place) {
    String origin = read.owner().asSymbol().displayName() + "." + read.name();
    Values.forEachUnordered(
        valueOf(read),
        (holder, nested) ->
            mark(
                holder == null
                    ? place
                    : NondeterminismScanner.nameOf(holder.getDeclaringClass())
                        + "."
                        + holder.getName(),
                new Mark(holder == null ? origin : "a set or map in " + origin, nested)));
  }

  private void invoke(MethodModel caller, InvokeInstruction call) {
    MethodTypeDesc type = call.typeSymbol();
    Supplier<Signature> last = typeAt(0);
    List<Mark> given = take(slotsOf(call));
    Mark any = given.stream().reduce(null, Mark::either);
    String owner = call.owner().asInternalName();
    String signature = call.name() + "" + call.type();
    inspect(caller, owner, signature, last);
    boolean sorts =
        any != null
            && !any.nested
            && SORTS.matcher(owner + "." + signature).matches()
            && hashOrderTypes.neverTies(HashOrderTypes.argumentOf(last.get(), 0));
    Mark result = sorts ? null : call(caller, owner, signature, given);
    if (!call.name().equalsString("<init>")) {
      push(TypeKind.from(type.returnType()), result);
    } else if (caller.parent().orElseThrow().superclass().equals(Optional.of(call.owner()))) {
      // A subclass of a hash set or map is not followed.
      expose(result);
    } else if (result != null) {
      pop(1);
      stack.add(result);
    }
  }

  /**
   * A lambda is taken to be called with what it captures. It holds the hash sets that it returns,
   * and the order of any other set that it returns is taken to be seen.
   */
  private void link(MethodModel caller, InvokeDynamicInstruction call) {
    List<Mark> given = take(slotsOf(call.typeSymbol()));
    String linker = call.bootstrapMethod().owner().displayName();
    ClassDesc face = call.typeSymbol().returnType();
    Mark result = null;
    if (linker.equals("LambdaMetafactory")) {
      var body = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
      String owner = HashOrderTypes.nameOf(body.owner());
      String signature = body.methodName() + body.lookupDescriptor();
      filled = null;
      inspect(caller, owner, signature, () -> HashOrderTypes.ANYTHING);
      Mark returned = call(caller, owner, signature, given);
      if (returned != null && returned.hashed && face.packageName().equals("java.util.function")) {
        result = holding(returned);
      } else {
        expose(returned);
      }
    } else if (linker.equals("ObjectMethods") && call.name().equalsString("toString")) {
      exposeText(caller.parent().orElseThrow());
    } else if (!linker.equals("SwitchBootstraps")) {
      if (linker.equals("StringConcatFactory")) {
        changed |=
            printed.addAll(call.typeSymbol().parameterList().stream().map(Signature::of).toList());
      }
      given.forEach(this::expose);
    }
    push(TypeKind.from(face), result);
  }

  /** The compiler's {@code toString} prints a record's sets as they iterate. */
  private void exposeText(ClassModel record) {
    String name = record.thisClass().asInternalName();
    for (FieldModel field : record.fields()) {
      Mark held = marks.get(name + "." + field.fieldName());
      if (held != null
          && !field.flags().has(AccessFlag.STATIC)
          && printed.stream()
              .anyMatch(type -> hashOrderTypes.mayShow(type, name, new HashSet<>()))) {
        expose(seenAs(HashOrderTypes.typeOf(field), held));
      }
    }
  }

  private static Mark holding(Mark mark) {
    return new Mark(mark.origin, true, mark.hashed);
  }

  private Mark call(MethodModel caller, String owner, String signature, List<Mark> given) {
    String callee = owner + "." + signature;
    Mark any = given.stream().reduce(null, Mark::either);
    boolean mayMake = owner.startsWith("java/util/");
    if (mayMake && MAKES.matcher(callee).matches()) {
      boolean nested = any != null && (any.nested || !signature.startsWith("copyOf"));
      return new Mark("a set or map that " + nameOf(caller) + " makes", nested);
    } else if (mayMake && HASHES.matcher(callee).matches() && (any == null || any.hashed)) {
      boolean nested = any != null && (any.nested || owner.endsWith("Collectors"));
      return new Mark("a hash set or map that " + nameOf(caller) + " makes", nested, true);
    } else if (signature.contains(")Ljava/util/") && HANDS_OUT.matcher(callee).matches()) {
      expose(any);
      return new Mark("a set or map that " + nameOf(caller) + " gets from the JDK", false);
    } else if (loaders != null
        && owner.equals("java/lang/Class")
        && LISTS_MEMBERS.matcher(callee).matches()) {
      return new Mark("the members that " + nameOf(caller) + " gets by reflection", false);
    } else if (any == null) {
      return marks.get(signature);
    } else if (!owner.startsWith("java/") && signatures.contains(signature)) {
      for (int slot = 0; slot < given.size(); slot++) {
        mark(new Parameter(signature, slot), given.get(slot));
      }
      return marks.get(signature);
    }
    return callLibrary(callee, given, any);
  }

  private Mark callLibrary(String callee, List<Mark> given, Mark any) {
    Mark receiver = given.getFirst();
    Mark rest = given.stream().skip(1).reduce(null, Mark::either);
    if (PASSES_ON.matcher(callee).matches()
        || (callee.startsWith("java/util/stream/Stream.collect(") && Mark.isOrderly(receiver))) {
      return callee.contains("Collectors.") && !callee.contains(".toCollection")
          ? holding(any)
          : any;
    } else if (HIDES_KEYS.matcher(callee).matches()) {
      return new Mark(any.origin, any.nested);
    } else if (STORES.matcher(callee).matches() && (rest == null || admits(receiver, rest))) {
      return Mark.isOrderly(receiver) || !receiver.nested ? null : receiver;
    } else if (FILLS.matcher(callee).matches() && (rest == null || isAlike(receiver, rest))) {
      return null;
    } else if (!any.nested && rest == null && UPDATES.matcher(callee).matches()) {
      return null;
    } else if (WRAPS.matcher(callee).matches()) {
      return holding(any);
    } else if (TAKES_OUT.matcher(callee).matches()) {
      return any.nested || (given.size() > 2 && !Mark.isOrderly(given.getLast())) ? any : null;
    } else if (!BLIND.matcher(callee).matches() || (any.nested && keepsElements(callee))) {
      expose(any);
    }
    return null;
  }

  private static boolean isAlike(Mark one, Mark other) {
    return one != null && one.hashed && other.hashed && (one.nested || !other.nested);
  }

  /** Whether a hash set that is put there is harmless, or is followed when it is taken out. */
  private static boolean admits(Mark collection, Mark element) {
    return element.hashed
        && collection != null
        && (collection.nested || Mark.isOrderly(collection));
  }

  private static boolean keepsElements(String callee) {
    return callee.matches(".*\\.(<init>|addAll|putAll|copyOf|startOn|reserve)\\(.*");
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
      if (!Mark.isOrderly(stack.reversed().get(fromTop))) {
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
    types.clear();
    variables.clear();
  }

  private void mark(Object place, Mark mark) {
    if (!Mark.isOrderly(mark)) {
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
      types.remove(stack.size());
    }
    return taken;
  }

  private static int slotsOf(InvokeInstruction call) {
    return slotsOf(call.typeSymbol()) + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
  }

  private static int slotsOf(MethodTypeDesc type) {
    int slots = 0;
    for (int at = 0; at < type.parameterCount(); at++) {
      slots += TypeKind.from(type.parameterType(at)).slotSize();
    }
    return slots;
  }

  private static String signatureOf(MethodModel method) {
    return method.methodName().stringValue() + method.methodType().stringValue();
  }

  private static String nameOf(MethodModel method) {
    return method.parent().orElseThrow().thisClass().asSymbol().displayName()
        + "."
        + method.methodName().stringValue();
  }

  private Object valueOf(FieldInstruction read) {
    try {
      String name = read.owner().asInternalName();
      Class<?> owner = Class.forName(name.replace('/', '.'), true, loaders.apply(name));
      Field field =
          fieldsOf(owner)
              .filter(each -> read.name().equalsString(each.getName()))
              .findFirst()
              .orElse(null);
      return field != null && field.trySetAccessible() ? field.get(null) : null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    } catch (VirtualMachineError e) {
      throw e;
    } catch (Error _) {
      return null; // Its initializer fails, so no code gets a value from it.
    }
  }

  private static Stream<Field> fieldsOf(Class<?> type) {
    return Stream.concat(
        Stream.of(type.getDeclaredFields()),
        Stream.concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
            .flatMap(HashOrderAnalysis::fieldsOf));
  }
}
