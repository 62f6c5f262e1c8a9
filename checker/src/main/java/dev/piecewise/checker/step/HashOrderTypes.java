package dev.piecewise.checker.step;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.Signature.ClassTypeSig;
import java.lang.classfile.Signature.TypeArg;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a declared type says about the order of a hash set or map. That order is the same in every
 * JVM if the keys' hash codes are, and those of enums and most other objects are not.
 */
final class HashOrderTypes {
  private static final Pattern HASHES_ALIKE =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(String|Character|Boolean|Byte|Short|Integer|Long|Float|Double)",
              "java/(math/Big\\w+|time/(Duration|Instant)|util/(UUID|BitSet|Optional(Int|Long)))",
              "dev/piecewise/machine/(Bytes|Interface)"));

  /** Two of these that compare as equal are equal. Two {@code BigDecimal}s need not be. */
  private static final Pattern NEVER_TIES =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(String|Character|Boolean|Byte|Short|Integer|Long|Float|Double)",
              "java/(math/BigInteger|time/(Duration|Instant)|util/UUID)",
              "dev/piecewise/machine/Bytes"));

  private static final Set<String> LOGGERS =
      Set.of("java/util/logging/Logger", "java/lang/System$Logger", "org/slf4j/Logger");

  private static final Pattern HOLDS_NO_RECORD =
      Pattern.compile("java/lang/(StringBuilder|Class|Enum|Throwable|\\w*Exception)");

  /** Any other type of the JDK may be a record that implements it. */
  private static final Pattern PRINTS_ITS_PARTS =
      Pattern.compile("java/util/[\\w/$]*(List|Set|Map|Collection|Queue|Deque|Optional|Entry)");

  private static final Pattern HASHES_ITS_PARTS =
      Pattern.compile("java/util/(List|Optional|Map\\$Entry|(Sorted|Navigable|Tree)?(Set|Map))");

  private static final Pattern MAY_BE_HASHED =
      Pattern.compile(
          "java/(util/(concurrent/)?(Abstract|Concurrent|Weak|Identity)?((Hash)?(Set|Map)(\\$KeySetView)?|Collection|Hashtable|Dictionary)|lang/Iterable)");

  private static final Pattern MAY_BE_ANYTHING =
      Pattern.compile("java/(lang/(Object|Cloneable)|io/Serializable)");
  static final String DESCRIBE = "describe(Ljava/lang/Object;)Ljava/lang/String;";
  static final Signature ANYTHING = Signature.parseFrom("Ljava/lang/Object;");

  private final Function<String, Optional<ClassModel>> classes;

  /** Every type of which an object is made, or null if objects may also come from elsewhere. */
  private final Set<String> made;

  HashOrderTypes(Function<String, Optional<ClassModel>> classes, Set<String> made) {
    this.classes = classes;
    this.made = made;
  }

  static String nameOf(ClassDesc type) {
    return type.descriptorString().replaceAll("^L|;$", "");
  }

  /** The class that it extends and the interfaces that it implements. */
  static Stream<String> parentsOf(ClassModel type) {
    return Stream.concat(type.superclass().stream(), type.interfaces().stream())
        .map(ClassEntry::asInternalName);
  }

  /** The field that this name means in this class. It is absent if the JDK declares it. */
  Optional<FieldModel> field(String owner, String name) {
    return classes.apply(owner).stream()
        .flatMap(
            type ->
                Stream.concat(
                    type.fields().stream().filter(each -> each.fieldName().equalsString(name)),
                    parentsOf(type).flatMap(parent -> field(parent, name).stream())))
        .findFirst();
  }

  /** Whether the field can be assigned, or what lies in it filled. */
  boolean mayChange(FieldModel field) {
    return mayChange(field, new HashSet<>());
  }

  private boolean mayChange(FieldModel field, Set<String> tried) {
    return !field.flags().has(AccessFlag.FINAL)
        || (!field.flags().has(AccessFlag.SYNTHETIC)
            && mayChange(
                isAFixedList(field) ? argumentOf(typeOf(field), 0) : typeOf(field), tried));
  }

  private boolean mayChange(Signature type, Set<String> tried) {
    if (!(type instanceof ClassTypeSig named)) {
      return !(type instanceof Signature.BaseTypeSig);
    }
    String name = nameOf(named);
    if (NEVER_TIES.matcher(name).matches() || LOGGERS.contains(name) || !tried.add(name)) {
      return false;
    }
    return classes
        .apply(name)
        .filter(it -> it.flags().has(AccessFlag.ENUM) || isKindOf(name, "java/lang/Record"))
        .map(
            it ->
                it.fields().stream()
                    .anyMatch(
                        each -> !each.flags().has(AccessFlag.STATIC) && mayChange(each, tried)))
        .orElse(true);
  }

  /** Whether it is only ever assigned straight from {@code List.of}. */
  private static boolean isAFixedList(FieldModel field) {
    List<CodeElement> code =
        field.parent().orElseThrow().methods().stream()
            .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
            .toList();
    return field.flags().has(AccessFlag.STATIC)
        && field.fieldTypeSymbol().equals(ConstantDescs.CD_List)
        && IntStream.range(1, code.size())
            .filter(
                at ->
                    code.get(at) instanceof FieldInstruction it
                        && it.opcode() == Opcode.PUTSTATIC
                        && it.name().equals(field.fieldName()))
            .allMatch(
                at ->
                    code.get(at - 1) instanceof InvokeInstruction it
                        && it.owner().asInternalName().equals("java/util/List")
                        && it.name().equalsString("of"));
  }

  static Signature typeOf(FieldModel field) {
    return field
        .findAttribute(Attributes.signature())
        .map(it -> it.asTypeSignature())
        .orElseGet(() -> Signature.of(field.fieldTypeSymbol()));
  }

  static Signature resultOf(MethodModel method) {
    return method
        .findAttribute(Attributes.signature())
        .map(it -> it.asMethodSignature().result())
        .orElse(ANYTHING);
  }

  /** The type of a call's result. It lacks its arguments if the JDK declares the method. */
  Signature resultOf(InvokeInstruction call) {
    return classes.apply(call.owner().asInternalName()).stream()
        .flatMap(type -> type.methods().stream())
        .filter(it -> it.methodName().equals(call.name()) && it.methodType().equals(call.type()))
        .map(HashOrderTypes::resultOf)
        .filter(ClassTypeSig.class::isInstance)
        .filter(type -> !type.equals(ANYTHING))
        .findFirst()
        .orElseGet(() -> Signature.of(call.typeSymbol().returnType()));
  }

  /** The type of the keys or elements at 0, and of a map's values at 1. */
  static Signature argumentOf(Signature type, int index) {
    List<Signature> all = argumentsOf(type);
    return index < all.size() && nameOf((ClassTypeSig) type).startsWith("java/util/")
        ? all.get(index)
        : ANYTHING;
  }

  static Signature collectionOf(Signature element) {
    return element instanceof Signature.RefTypeSig reference
        ? ClassTypeSig.of(ConstantDescs.CD_Collection, TypeArg.of(reference))
        : ANYTHING;
  }

  /** Whether the natural order of these tells any two apart that are not equal. */
  boolean neverTies(Signature type) {
    return type instanceof ClassTypeSig named
        && (NEVER_TIES.matcher(nameOf(named)).matches()
            || classes
                .apply(nameOf(named))
                .filter(it -> it.flags().has(AccessFlag.ENUM))
                .isPresent());
  }

  /**
   * Whether the text of such a value may have that of this record in it, by way of collections and
   * other records. What a {@code toString} that was written by hand prints is seen in its code.
   */
  boolean mayShow(Signature type, String record, Set<String> tried) {
    if (!(type instanceof ClassTypeSig named)) {
      return type instanceof Signature.ArrayTypeSig array
          ? mayShow(array.componentSignature(), record, tried)
          : !(type instanceof Signature.BaseTypeSig);
    }
    String name = nameOf(named);
    ClassModel model = classes.apply(name).orElse(null);
    if (model == null) {
      return !HOLDS_NO_RECORD.matcher(name).matches()
          && !HASHES_ALIKE.matcher(name).matches()
          && (argumentsOf(type).isEmpty()
              || !PRINTS_ITS_PARTS.matcher(name).matches()
              || argumentsOf(type).stream().anyMatch(each -> mayShow(each, record, tried)));
    } else if (name.equals(record) || !tried.add(name)) {
      return name.equals(record);
    }
    Stream<Signature> parts;
    if (model.flags().has(AccessFlag.INTERFACE)) {
      parts =
          model
              .findAttribute(Attributes.permittedSubclasses())
              .map(
                  it ->
                      it.permittedSubclasses().stream().map(each -> Signature.of(each.asSymbol())))
              .orElse(Stream.of(ANYTHING));
    } else if (model.findAttribute(Attributes.record()).isPresent()) {
      parts =
          model.fields().stream()
              .filter(field -> !field.flags().has(AccessFlag.STATIC))
              .map(HashOrderTypes::typeOf);
    } else {
      parts =
          model.superclass().stream()
              .map(parent -> Signature.of(parent.asSymbol()))
              .filter(parent -> !parent.equals(ANYTHING));
    }
    return parts.anyMatch(each -> mayShow(each, record, tried));
  }

  /** Whether it is a driver that leaves the text of a message to its {@code toString}. */
  boolean inheritsDescribe(String name) {
    return isKindOf(name, "dev/piecewise/checker/drive/Driver") && !describes(name);
  }

  private boolean describes(String name) {
    return classes.apply(name).stream()
        .anyMatch(
            type ->
                type.methods().stream()
                        .anyMatch(it -> DESCRIBE.equals(it.methodName() + "" + it.methodType()))
                    || parentsOf(type).anyMatch(this::describes));
  }

  /**
   * Whether it is an array, or a class with the text and the hash code of {@code Object}. A class
   * that can be extended counts only if the code constructs a kind of it that has them too.
   */
  boolean printsIdentity(Signature type, Set<String> constructed) {
    return type instanceof Signature.ArrayTypeSig
        || (type instanceof ClassTypeSig named
            && classes
                .apply(nameOf(named))
                .filter(it -> !it.flags().has(AccessFlag.ABSTRACT) && inheritsIdentity(it))
                .filter(
                    it ->
                        it.flags().has(AccessFlag.FINAL)
                            || constructed.stream()
                                .filter(each -> isKindOf(each, nameOf(named)))
                                .flatMap(each -> classes.apply(each).stream())
                                .anyMatch(this::inheritsIdentity))
                .isPresent());
  }

  private boolean inheritsIdentity(ClassModel type) {
    String parent = type.superclass().orElseThrow().asInternalName();
    return type.methods().stream()
            .map(method -> method.methodName() + "" + method.methodType())
            .noneMatch(each -> each.startsWith("toString()") || each.startsWith("hashCode()"))
        && (parent.equals("java/lang/Object")
            || classes.apply(parent).filter(this::inheritsIdentity).isPresent());
  }

  /** Whether equal values of this type have one hash code in every JVM. */
  boolean hashesAlike(Signature type) {
    return hashesAlike(type, new HashSet<>());
  }

  /** Whether a hash set or map of this type has one order in every JVM. */
  boolean hasSteadyKeys(Signature type) {
    return mayBeHashed(type)
        && !argumentsOf(type).isEmpty()
        && hashesAlike(argumentsOf(type).getFirst());
  }

  /** Whether it is declared to hold sets or maps that may not. */
  boolean holdsUnsteadyKeys(Signature type) {
    return argumentsOf(type).stream()
        .anyMatch(each -> (mayBeHashed(each) && !hasSteadyKeys(each)) || holdsUnsteadyKeys(each));
  }

  /** Whether it holds hash sets or maps, if at all, only with steady keys. */
  boolean holdsOnlySteadyKeys(Signature type) {
    return !argumentsOf(type).isEmpty() && argumentsOf(type).stream().allMatch(this::isSteady);
  }

  private boolean isSteady(Signature type) {
    return type instanceof ClassTypeSig named
        && !MAY_BE_ANYTHING.matcher(nameOf(named)).matches()
        && (!mayBeHashed(type) || hasSteadyKeys(type))
        && (!nameOf(named).startsWith("java/")
            || argumentsOf(type).stream().allMatch(this::isSteady));
  }

  private boolean hashesAlike(Signature type, Set<String> assumed) {
    if (!(type instanceof ClassTypeSig named)) {
      return type instanceof Signature.BaseTypeSig;
    } else if (HASHES_ITS_PARTS.matcher(nameOf(named)).matches()) {
      return !argumentsOf(type).isEmpty()
          && argumentsOf(type).stream().allMatch(each -> hashesAlike(each, assumed));
    }
    return hashesAlike(nameOf(named), assumed);
  }

  private boolean hashesAlike(String name, Set<String> assumed) {
    if (HASHES_ALIKE.matcher(name).matches() || !assumed.add(name)) {
      return true;
    }
    ClassModel type = classes.apply(name).orElse(null);
    if (type == null) {
      return false;
    } else if (type.flags().has(AccessFlag.INTERFACE)) {
      return type.findAttribute(Attributes.permittedSubclasses())
          .map(it -> it.permittedSubclasses().stream().map(ClassEntry::asInternalName))
          .or(() -> implementationsOf(name))
          .filter(all -> all.allMatch(each -> hashesAlike(each, assumed)))
          .isPresent();
    }
    return type.findAttribute(Attributes.record()).isPresent()
        && type.methods().stream()
            .filter(method -> method.methodName().equalsString("hashCode"))
            .allMatch(HashOrderTypes::isMadeByTheCompiler)
        && type.fields().stream()
            .filter(field -> !field.flags().has(AccessFlag.STATIC))
            .allMatch(field -> hashesAlike(typeOf(field), assumed));
  }

  /** Empty if they are not all known, or if one is a lambda. */
  private Optional<Stream<String>> implementationsOf(String face) {
    return Optional.ofNullable(made)
        .map(all -> all.stream().filter(each -> isKindOf(each, face)).toList())
        .filter(all -> !all.isEmpty() && all.stream().noneMatch(this::isInterface))
        .map(List::stream);
  }

  private boolean isKindOf(String name, String face) {
    return name.equals(face)
        || classes.apply(name).stream()
            .flatMap(HashOrderTypes::parentsOf)
            .anyMatch(parent -> isKindOf(parent, face));
  }

  private boolean isInterface(String name) {
    return classes.apply(name).filter(it -> it.flags().has(AccessFlag.INTERFACE)).isPresent();
  }

  private static boolean isMadeByTheCompiler(MethodModel method) {
    return method.code().stream()
        .flatMap(CodeModel::elementStream)
        .anyMatch(
            it ->
                it instanceof InvokeDynamicInstruction call
                    && call.bootstrapMethod().owner().displayName().equals("ObjectMethods"));
  }

  private static boolean mayBeHashed(Signature type) {
    return type instanceof ClassTypeSig named && MAY_BE_HASHED.matcher(nameOf(named)).matches();
  }

  private static List<Signature> argumentsOf(Signature type) {
    return !(type instanceof ClassTypeSig named)
        ? List.of()
        : named.typeArgs().stream()
            .map(
                argument ->
                    argument instanceof TypeArg.Bounded it
                            && it.wildcardIndicator() != TypeArg.Bounded.WildcardIndicator.SUPER
                        ? it.boundType()
                        : ANYTHING)
            .toList();
  }

  private static String nameOf(ClassTypeSig type) {
    return type.outerType().map(outer -> nameOf(outer) + "$").orElse("") + type.className();
  }
}
