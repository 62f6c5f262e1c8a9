package dev.piecewise.checker.agent;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The hooks of one method for what no copy of a state holds: static fields, and the identity of
 * values. It is given the method's elements in order.
 */
final class StateHooks {
  private static final Pattern SWAPS = Pattern.compile("(weakC|c)ompareAnd\\w+");
  private static final Pattern READS = Pattern.compile("get(Plain|Opaque|Acquire)?");

  private final List<Instruction> instructions = new ArrayList<>();
  private final Map<Label, Integer> places = new HashMap<>();
  private final HarmlessComparisons harmless;
  private int next;

  StateHooks(ClassModel type, MethodModel method) {
    CodeModel code = method.code().orElse(null);
    // Class files from before records are of general libraries, whose caches are no machine's
    // state.
    if (code != null
        && type.majorVersion() >= ClassFile.JAVA_16_VERSION
        && !method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)) {
      for (CodeElement element : code) {
        if (element instanceof Instruction instruction) {
          instructions.add(instruction);
        } else if (element instanceof LabelTarget target) {
          places.put(target.label(), instructions.size());
        }
      }
    }
    harmless = new HarmlessComparisons(type, method, instructions, places);
  }

  static boolean areNeededIn(ClassModel type) {
    for (MethodModel method : type.methods()) {
      var hooks = new StateHooks(type, method);
      for (int at = 0; at < hooks.instructions.size(); at++) {
        if (hooks.trapAt(at) != null) {
          return true;
        }
      }
    }
    return false;
  }

  /** Writes the hook that goes before the method's next element, if it has one. */
  void before(CodeBuilder code, CodeElement element) {
    Trap trap = element instanceof Instruction && !instructions.isEmpty() ? trapAt(next++) : null;
    if (trap == Trap.COMPARES && element instanceof InvokeInstruction swap) {
      // Above the reference, the expected value and the new one go the expected and the held one.
      code.dup_x2().pop().dup2_x1().swap();
      trap.tellUnlessEnum(
          code.invokevirtual(
              swap.owner().asSymbol(), "get", MethodTypeDesc.of(ConstantDescs.CD_Object)));
    } else if (trap == Trap.COMPARES) {
      trap.tellUnlessEnum(code.dup2());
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

  private Trap trapAt(int at) {
    Instruction instruction = instructions.get(at);
    Opcode opcode = instruction.opcode();
    if (opcode == Opcode.IF_ACMPEQ || opcode == Opcode.IF_ACMPNE) {
      return harmless.include(at) ? null : Trap.COMPARES;
    } else if (callsAtomicReference(instruction, SWAPS)) {
      return followsARead(at) ? null : Trap.COMPARES;
    } else if (opcode == Opcode.PUTSTATIC) {
      return isUsers((FieldInstruction) instruction) ? Trap.WRITES_STATIC : null;
    }
    return opcode == Opcode.GETSTATIC
            && instruction instanceof FieldInstruction read
            && !read.typeSymbol().isPrimitive()
            && isUsers(read)
        ? Trap.READS_STATIC
        : null;
  }

  private static boolean callsAtomicReference(Instruction instruction, Pattern names) {
    return instruction instanceof InvokeInstruction call
        && call.owner().name().equalsString("java/util/concurrent/atomic/AtomicReference")
        && names.matcher(call.name().stringValue()).matches();
  }

  /** A method that has read a reference is taken to expect the very object that it read. */
  private boolean followsARead(int swap) {
    for (Instruction earlier : instructions.subList(0, swap)) {
      if (callsAtomicReference(earlier, READS)) {
        return true;
      }
    }
    return false;
  }

  /** Compilers and coverage tools mark their own fields with a dollar sign. */
  private static boolean isUsers(FieldInstruction access) {
    return !access.name().stringValue().startsWith("$")
        && !CodeOrigin.isInTheJdk(access.owner().asInternalName());
  }
}
