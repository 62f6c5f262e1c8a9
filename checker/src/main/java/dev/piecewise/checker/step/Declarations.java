package dev.piecewise.checker.step;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Signature;
import java.lang.classfile.Signature.ClassTypeSig;
import java.lang.classfile.Signature.TypeArg;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a declared type says about the order of a hash set or map. That order is the same in every
 * JVM if the keys' hash codes are, and those of enums and most other objects are not.
 */
final class Declarations {
  private static final Pattern HASHES_ALIKE =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(String|Character|Boolean|Byte|Short|Integer|Long|Float|Double)",
              "java/(math/Big\\w+|time/(Duration|Instant)|util/(UUID|BitSet|Optional(Int|Long)))",
              "dev/piecewise/machine/(Bytes|Interface)"));

  private static final Pattern HASHES_ITS_PARTS =
      Pattern.compile("java/util/(List|Optional|Map\\$Entry|(Sorted|Navigable|Tree)?(Set|Map))");

  private static final Pattern MAY_BE_HASHED =
      Pattern.compile(
          "java/(util/(concurrent/)?(Abstract|Concurrent|Weak|Identity)?((Hash)?(Set|Map)(\\$KeySetView)?|Collection|Hashtable|Dictionary)|lang/Iterable)");

  private static final Pattern MAY_BE_ANYTHING =
      Pattern.compile("java/(lang/(Object|Cloneable)|io/Serializable)");
  private static final Signature ANYTHING = Signature.parseFrom("Ljava/lang/Object;");

  private final Function<String, Optional<ClassModel>> classes;

  Declarations(Function<String, Optional<ClassModel>> classes) {
    this.classes = classes;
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

  /** Whether a hash set or map of this type has one order in every JVM. */
  boolean hasSteadyKeys(Signature type) {
    return mayBeHashed(type)
        && !argumentsOf(type).isEmpty()
        && hashesAlike(argumentsOf(type).getFirst(), new HashSet<>());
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
          .filter(
              it ->
                  it.permittedSubclasses().stream()
                      .allMatch(each -> hashesAlike(each.asInternalName(), assumed)))
          .isPresent();
    }
    return type.findAttribute(Attributes.record()).isPresent()
        && type.methods().stream()
            .filter(method -> method.methodName().equalsString("hashCode"))
            .allMatch(Declarations::isMadeByTheCompiler)
        && type.fields().stream()
            .filter(field -> !field.flags().has(AccessFlag.STATIC))
            .allMatch(field -> hashesAlike(typeOf(field), assumed));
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
