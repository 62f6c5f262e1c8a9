package dev.piecewise.checker.agent;

import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Tells from class files which instance fields are of an enum, and may hold state. Those are static
 * in effect, though code can get at a constant with no read of a static field.
 */
final class EnumFields {
  /** For each loader and class, a test of a field's name. */
  private static final Map<ClassLoader, Map<String, Predicate<String>>> BY_LOADER =
      Collections.synchronizedMap(new WeakHashMap<>());

  private EnumFields() {}

  /** Takes the class that makes the access. It is true too if the owner's file cannot be read. */
  static boolean mayHoldState(FieldInstruction access, ClassModel user, ClassLoader loader) {
    String owner = access.owner().asInternalName();
    String field = access.name().stringValue();
    if (owner.equals(user.thisClass().asInternalName())) {
      return statefulFieldsOf(user).test(field);
    }
    var known = BY_LOADER.computeIfAbsent(loader, _ -> new ConcurrentHashMap<>());
    Predicate<String> stateful = known.get(owner);
    if (stateful == null) {
      // Not by computeIfAbsent: the read may load classes, and so come here again.
      stateful =
          UserCodeTransformer.classFileOf(owner, loader)
              .map(EnumFields::statefulFieldsOf)
              .orElse(_ -> true);
      known.put(owner, stateful);
    }
    return stateful.test(field);
  }

  /** The body of a constant is an enum too, and what it inherits counts. */
  private static Predicate<String> statefulFieldsOf(ClassModel type) {
    if (!type.flags().has(AccessFlag.ENUM)) {
      return _ -> false;
    }
    Set<String> constant =
        type.fields().stream()
            .filter(EnumFields::isConstant)
            .map(field -> field.fieldName().stringValue())
            .collect(Collectors.toSet());
    return field -> !constant.contains(field);
  }

  private static boolean isConstant(FieldModel field) {
    return field.flags().has(AccessFlag.FINAL)
        && (field.fieldTypeSymbol().isPrimitive()
            || field.fieldTypeSymbol().equals(ConstantDescs.CD_String));
  }
}
