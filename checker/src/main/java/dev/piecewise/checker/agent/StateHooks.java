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
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The hooks of one method for what no copy of a state holds: static fields, and the identity of
 * values. It is given the method's elements in order.
 */
final class StateHooks {
  /** In these, {@code ==} only saves work. */
  private static final Set<String> COMPARISONS = Set.of("equals", "compare", "compareTo");

  /** How far {@code equals} may follow its shortcut: {@code a == b || a.equals(b)}. */
  private static final int LONGEST_SHORTCUT = 20;

  private final List<Instruction> instructions = new ArrayList<>();
  private final Map<Label, Integer> places = new HashMap<>();
  private final boolean isComparison;
  private int next;

  StateHooks(ClassModel type, MethodModel method) {
    isComparison = COMPARISONS.contains(method.methodName().stringValue());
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
    if (trap == Trap.COMPARES) {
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
      return isComparison || leadsToEquals(at) || onlySkipsAnAssignment(at) ? null : Trap.COMPARES;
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

  /** Compilers and coverage tools mark their own fields with a dollar sign. */
  private static boolean isUsers(FieldInstruction access) {
    return !access.name().stringValue().startsWith("$")
        && !CodeOrigin.isInTheJdk(access.owner().asInternalName());
  }

  private boolean leadsToEquals(int branch) {
    List<String> operands = operandsOf(branch);
    int end = Math.min(instructions.size(), branch + LONGEST_SHORTCUT);
    for (int at = branch + 1; at < end && !operands.isEmpty(); at++) {
      if (instructions.get(at) instanceof InvokeInstruction call
          && call.name().equalsString("equals")
          && operandsOf(at).equals(operands)) {
        return true;
      }
    }
    return false;
  }

  /** In {@code if (next != current) current = next;} either way ends with an equal value. */
  private boolean onlySkipsAnAssignment(int branch) {
    var jump = (BranchInstruction) instructions.get(branch);
    int store = endOfBody(branch, places.get(jump.target())) - 1;
    if (jump.opcode() != Opcode.IF_ACMPEQ || store <= branch) {
      return false;
    }
    // A store to a field has the path to its holder as a first operand.
    var paths = new ArrayList<String>();
    for (Instruction instruction : instructions.subList(branch + 1, store)) {
      if (instruction instanceof LoadInstruction load) {
        paths.add(" " + load.slot());
      } else if (instruction.opcode() == Opcode.GETFIELD && !paths.isEmpty()) {
        paths.add(" " + ((FieldInstruction) instruction).name().stringValue() + paths.removeLast());
      } else {
        return false;
      }
    }
    if (instructions.get(store) instanceof StoreInstruction local && paths.size() == 1) {
      paths.add(" " + local.slot());
    } else if (instructions.get(store) instanceof FieldInstruction field
        && field.opcode() == Opcode.PUTFIELD
        && paths.size() == 2) {
      paths.set(0, " " + field.name().stringValue() + paths.getFirst());
    } else {
      return false;
    }
    paths.sort(null);
    return paths.equals(operandsOf(branch));
  }

  /** At the end of a loop or before an else, the body ends in a jump to its branch's target. */
  private int endOfBody(int branch, int target) {
    int at = branch + 1;
    while (at < instructions.size() && at != target && !goesTo(at, target)) {
      at++;
    }
    return at;
  }

  private boolean goesTo(int at, int target) {
    return instructions.get(at) instanceof BranchInstruction jump
        && jump.opcode() == Opcode.GOTO
        && places.get(jump.target()) == target;
  }

  /** An instruction's two operands, sorted. Empty unless both are paths such as {@code a.b.c()}. */
  private List<String> operandsOf(int user) {
    var operands = new ArrayList<String>();
    var path = new StringBuilder();
    for (int at = user - 1; at >= 0 && operands.size() < 2; at--) {
      Instruction instruction = instructions.get(at);
      switch (instruction) {
        case LoadInstruction load -> path.append(' ').append(load.slot());
        case FieldInstruction field -> path.append(' ').append(field.name().stringValue());
        case InvokeInstruction call
            when call.opcode() != Opcode.INVOKESTATIC && call.typeSymbol().parameterCount() == 0 ->
            path.append(' ').append(call.name().stringValue());
        case TypeCheckInstruction _ -> {}
        default -> {
          return List.of();
        }
      }
      if (instruction instanceof LoadInstruction || instruction.opcode() == Opcode.GETSTATIC) {
        operands.add(path.toString());
        path.setLength(0);
      }
    }
    operands.sort(null);
    return operands;
  }
}
