package dev.piecewise.checker.aim;

import dev.piecewise.checker.agent.MethodSet;
import java.io.IOException;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.attribute.InnerClassesAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.reflect.AccessFlag;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The methods in which a version of a project differs from an older one. A run that executed none
 * of them goes the same way in both. A class that is new is only reached through one of them.
 *
 * @param byClass by the classes' names, with slashes
 */
public record ChangedMethods(NavigableMap<String, Change> byClass) {
  /** Writes classes without line numbers and the names of local variables. */
  public static final ClassFile STRIPPING =
      ClassFile.of(
          ClassFile.LineNumbersOption.DROP_LINE_NUMBERS,
          ClassFile.DebugElementsOption.DROP_DEBUG,
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.DeadCodeOption.KEEP_DEAD_CODE,
          ClassFile.ConstantPoolSharingOption.NEW_POOL);

  /**
   * What has become of one class. Its methods are named as in a {@link MethodSet}.
   *
   * @param isRedeclared whether its fields, supertypes or the methods that others can call differ,
   *     which may change where any call on it goes
   */
  public record Change(
      List<String> edited, List<String> removed, boolean isRedeclared, boolean isInterface) {
    /** An interface has no constructor to show that a run had an object of it. */
    private boolean touches(String type, MethodSet executed) {
      return (isRedeclared && (isInterface || executed.contains(type)))
          || executed.contains(MethodSet.unseen(type))
          || Stream.concat(edited.stream(), removed.stream()).anyMatch(executed::contains);
    }
  }

  public static ChangedMethods between(ClassFiles old, ClassFiles now) throws IOException {
    List<String> names = now.differingFrom(old);
    Map<String, byte[]> after = now.read(names);
    var changes = new TreeMap<String, Change>();
    old.read(names)
        .forEach(
            (name, bytes) -> {
              Change change = changeOf(STRIPPING.parse(bytes), STRIPPING.parse(after.get(name)));
              if (change.isRedeclared || !change.edited.isEmpty() || !change.removed.isEmpty()) {
                changes.put(name, change);
              }
            });
    return new ChangedMethods(changes);
  }

  /** Takes which outer classes count, by their names with dots. */
  public boolean touch(MethodSet executed, Predicate<String> counted) {
    return byClass.entrySet().stream()
        .filter(it -> counted.test(it.getKey().replaceFirst("\\$.*", "").replace('/', '.')))
        .anyMatch(it -> it.getValue().touches(it.getKey(), executed));
  }

  /** The methods that both versions have, with other code. */
  public List<String> edited() {
    return byClass.values().stream().flatMap(it -> it.edited.stream()).toList();
  }

  private static Change changeOf(ClassModel old, ClassModel now) {
    Map<String, byte[]> before = methodsOf(old);
    Map<String, byte[]> after = methodsOf(now);
    return new Change(
        before.keySet().stream()
            .filter(it -> after.containsKey(it) && !Arrays.equals(before.get(it), after.get(it)))
            .toList(),
        before.keySet().stream().filter(it -> !after.containsKey(it)).toList(),
        !Arrays.equals(declarationOf(old), declarationOf(now)),
        now.flags().has(AccessFlag.INTERFACE));
  }

  /** Each as a class of its own, so that the order of the constant pool does not count. */
  private static Map<String, byte[]> methodsOf(ClassModel type) {
    var methods = new TreeMap<String, byte[]>();
    for (MethodModel method : type.methods()) {
      methods.put(
          MethodSet.nameOf(type.thisClass().asInternalName(), method),
          STRIPPING.build(
              type.thisClass().asSymbol(),
              it ->
                  it.transformMethod(method, MethodTransform.transformingCode(CodeBuilder::with))));
    }
    return methods;
  }

  private static byte[] declarationOf(ClassModel type) {
    return STRIPPING.transformClass(
        type,
        ClassTransform.dropping(ChangedMethods::isInternal)
            .andThen(
                ClassTransform.transformingMethods(
                    MethodTransform.dropping(it -> it instanceof CodeModel))));
  }

  private static boolean isInternal(ClassElement element) {
    return element instanceof InnerClassesAttribute
        || element instanceof NestMembersAttribute
        || (element instanceof MethodModel method && method.flags().has(AccessFlag.PRIVATE));
  }
}
