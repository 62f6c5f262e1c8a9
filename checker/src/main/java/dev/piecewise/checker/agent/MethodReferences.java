package dev.piecewise.checker.agent;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Gives a method reference, such as {@code System::nanoTime}, a call site in user code. That is in
 * a class of its own, since a loaded class can gain no method.
 */
public final class MethodReferences {
  static final String SUFFIX = "$$MethodReference";

  private static final AtomicInteger COUNT = new AtomicInteger();
  private static final Map<String, MethodHandleInfo> TARGETS = new ConcurrentHashMap<>();

  private MethodReferences() {}

  /** A handle that does the same as the target, with the hook that a direct call would have. */
  public static MethodHandle watched(MethodHandles.Lookup caller, MethodHandle target)
      throws ReflectiveOperationException {
    MethodHandleInfo info = caller.revealDirect(target);
    JdkCalls kind =
        JdkCalls.of(
            CodeOrigin.nameOf(info.getDeclaringClass()),
            info.getName(),
            info.getMethodType().descriptorString());
    if (kind == JdkCalls.PURE
        || !Modifier.isPublic(info.getModifiers())
        || CodeOrigin.of(caller.lookupClass()) != CodeOrigin.USER) {
      return target;
    }
    String name = caller.lookupClass().getName() + SUFFIX + COUNT.incrementAndGet();
    MethodType type = target.type();
    byte[] bytes =
        ClassFile.of()
            .build(
                ClassDesc.of(name),
                made ->
                    made.withMethodBody(
                        "call",
                        type.describeConstable().orElseThrow(),
                        ClassFile.ACC_STATIC,
                        code -> forward(code, info, type)));
    TARGETS.put(name, info);
    return caller.findStatic(caller.defineClass(bytes), "call", type);
  }

  /** What a class that was made here calls. Empty for any other class. */
  public static Optional<MethodHandleInfo> targetOf(String className) {
    return Optional.ofNullable(TARGETS.get(className));
  }

  private static void forward(CodeBuilder code, MethodHandleInfo target, MethodType type) {
    boolean constructs = target.getReferenceKind() == MethodHandleInfo.REF_newInvokeSpecial;
    boolean isStatic = target.getReferenceKind() == MethodHandleInfo.REF_invokeStatic;
    Class<?> owner = constructs || isStatic ? target.getDeclaringClass() : type.parameterType(0);
    ClassDesc named = owner.describeConstable().orElseThrow();
    if (constructs) {
      code.new_(named).dup();
    }
    for (int at = 0; at < type.parameterCount(); at++) {
      code.loadLocal(TypeKind.from(type.parameterType(at)), code.parameterSlot(at));
    }
    Opcode opcode =
        constructs
            ? Opcode.INVOKESPECIAL
            : isStatic
                ? Opcode.INVOKESTATIC
                : owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
    MethodTypeDesc descriptor = target.getMethodType().describeConstable().orElseThrow();
    code.invoke(opcode, named, target.getName(), descriptor, owner.isInterface())
        .return_(TypeKind.from(type.returnType()));
  }
}
