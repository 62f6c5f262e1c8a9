package dev.piecewise.checker.agent;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * The hooks of one method for what no copy of a state holds: static fields, those of enums, and the
 * identity of values. It is given the method's elements in order.
 */
final class StateHooks {
  private final MethodCode instructions;
  private final Callees callees;
  private final SwapHooks swapHooks;
  private final boolean watchesIdentity;
  private final boolean definesEquality;
  private final Predicate<FieldInstruction> mayHoldEnumState;
  private int next;

  StateHooks(ClassModel type, MethodModel method, ClassLoader loader) {
    // Class files from before records are of general libraries, which use == as a short cut.
    watchesIdentity = type.majorVersion() >= ClassFile.JAVA_16_VERSION;
    boolean watched =
        method.code().isPresent()
            && !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME);
    instructions = new MethodCode(watched ? method.code().orElseThrow() : List.of());
    callees = new Callees(loader);
    String name = method.methodName().stringValue() + method.methodType().stringValue();
    definesEquality = name.equals("equals(Ljava/lang/Object;)Z");
    // An enum's constructor runs in its initializer, and may not be able to pass `this` on yet.
    boolean makesConstant =
        type.flags().has(AccessFlag.ENUM)
            && method.methodName().equalsString(ConstantDescs.INIT_NAME);
    mayHoldEnumState = access -> !makesConstant && EnumFields.mayHoldState(access, type, loader);
    swapHooks =
        new SwapHooks(
            type.thisClass().asInternalName() + '.' + name,
            watchesIdentity ? instructions : new MethodCode(List.of()),
            callees);
  }

  static boolean areNeededIn(ClassModel type, ClassLoader loader) {
    for (MethodModel method : type.methods()) {
      var hooks = new StateHooks(type, method, loader);
      for (int at = 0; at < hooks.instructions.size(); at++) {
        if (!hooks.swapHooks.isEmpty() || hooks.trapAt(at) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Writes the hook that goes before the method's next element, if it has one. */
  void before(CodeBuilder code, CodeElement element) {
    if (!(element instanceof Instruction) || instructions.size() == 0) {
      return;
    }
    swapHooks.before(code, next);
    Trap trap = trapAt(next++);
    if (trap == Trap.COMPARES) {
      trap.tellUnlessEnum(code.dup2());
    } else if (trap == Trap.USES_ENUM_FIELD && element instanceof FieldInstruction access) {
      trap.fire(copyReceiver(code, access).ldc(access.name().stringValue())).pop();
    } else if (trap != null && element instanceof FieldInstruction access) {
      String name =
          access.owner().asInternalName().replace('/', '.') + '.' + access.name().stringValue();
      if (trap == Trap.READS_STATIC) {
        trap.fire(code.getstatic(access.field()).ldc(name)).pop();
      } else {
        trap.tell(code.ldc(name));
      }
    }
  }

  /** Puts the object whose field is accessed on top of the operand stack once more. */
  private static CodeBuilder copyReceiver(CodeBuilder code, FieldInstruction access) {
    if (access.opcode() == Opcode.GETFIELD) {
      return code.dup();
    }
    return TypeKind.from(access.typeSymbol()).slotSize() == 1
        ? code.dup2().pop()
        : code.dup2_x1().pop2().dup_x2();
  }

  private Trap trapAt(int at) {
    Instruction instruction = instructions.get(at);
    Opcode opcode = instruction.opcode();
    if (opcode == Opcode.IF_ACMPEQ || opcode == Opcode.IF_ACMPNE) {
      return !watchesIdentity
              || isOwnShortcut(at)
              || SymbolicRun.isHarmless(instructions, callees, at)
          ? null
          : Trap.COMPARES;
    } else if (opcode == Opcode.PUTSTATIC) {
      return isUsers((FieldInstruction) instruction) ? Trap.WRITES_STATIC : null;
    } else if (opcode == Opcode.GETFIELD || opcode == Opcode.PUTFIELD) {
      var access = (FieldInstruction) instruction;
      return isUsers(access) && mayHoldEnumState.test(access) ? Trap.USES_ENUM_FIELD : null;
    }
    return opcode == Opcode.GETSTATIC
            && instruction instanceof FieldInstruction read
            && !read.typeSymbol().isPrimitive()
            && isUsers(read)
        ? Trap.READS_STATIC
        : null;
  }

  /** Whatever follows {@code this == other} in {@code equals} is true of equal values. */
  private boolean isOwnShortcut(int comparison) {
    return definesEquality
        && comparison >= 2
        && EnumSet.of(
                instructions.get(comparison - 2).opcode(),
                instructions.get(comparison - 1).opcode())
            .equals(EnumSet.of(Opcode.ALOAD_0, Opcode.ALOAD_1));
  }

  /** Compilers and coverage tools mark their own fields with a dollar sign. */
  private static boolean isUsers(FieldInstruction access) {
    return !access.name().stringValue().startsWith("$")
        && !CodeOrigin.isInTheJdk(access.owner().asInternalName());
  }
}
