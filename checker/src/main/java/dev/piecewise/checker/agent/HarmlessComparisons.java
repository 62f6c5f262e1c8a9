package dev.piecewise.checker.agent;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;

/** Tells which uses of {@code ==} in one method give the same for equal values as for one value. */
final class HarmlessComparisons {
  /** In these, {@code ==} only saves work. */
  private static final Set<String> COMPARISONS = Set.of("equals", "compare", "compareTo");

  /** How far {@code equals} may follow its shortcut: {@code a == b || a.equals(b)}. */
  private static final int LONGEST_SHORTCUT = 20;

  /** What these methods return for equal values. */
  private static final Map<String, Integer> WHEN_EQUAL =
      Map.of("equals", 1, "equalsIgnoreCase", 1, "compareTo", 0);

  private static final Map<Opcode, List<Integer>> SIGNS_THAT_JUMP =
      Map.of(
          Opcode.IFEQ, List.of(0),
          Opcode.IFNE, List.of(-1, 1),
          Opcode.IFLT, List.of(-1),
          Opcode.IFLE, List.of(-1, 0),
          Opcode.IFGT, List.of(1),
          Opcode.IFGE, List.of(0, 1));

  private static final Set<Opcode.Kind> ENDS =
      Set.of(
          Opcode.Kind.BRANCH,
          Opcode.Kind.LOOKUP_SWITCH,
          Opcode.Kind.TABLE_SWITCH,
          Opcode.Kind.RETURN,
          Opcode.Kind.THROW_EXCEPTION);

  private final ClassModel type;
  private final MethodModel method;
  private final List<Instruction> instructions;
  private final Map<Label, Integer> places;

  HarmlessComparisons(
      ClassModel type,
      MethodModel method,
      List<Instruction> instructions,
      Map<Label, Integer> places) {
    this.type = type;
    this.method = method;
    this.instructions = instructions;
    this.places = places;
  }

  boolean include(int branch) {
    return COMPARISONS.contains(method.methodName().stringValue())
        || leadsToEquals(branch)
        || onlySkipsAnAssignment(branch)
        || isMadeAComparator();
  }

  /** Whether its class makes a comparator of it, as of a lambda's body. */
  private boolean isMadeAComparator() {
    for (PoolEntry entry : type.constantPool()) {
      if (entry instanceof InvokeDynamicEntry site
          && site.type().stringValue().endsWith(")Ljava/util/Comparator;")
          && site.bootstrap().arguments().size() > 1
          && site.bootstrap().arguments().get(1) instanceof MethodHandleEntry body
          && body.reference().owner().equals(type.thisClass())
          && body.reference().name().equals(method.methodName())
          && body.reference().type().equals(method.methodType())) {
        return true;
      }
    }
    return false;
  }

  private boolean leadsToEquals(int branch) {
    List<String> operands = operandsOf(branch);
    int end = Math.min(instructions.size(), branch + LONGEST_SHORTCUT);
    for (int at = branch + 1; at < end && !operands.isEmpty(); at++) {
      if (instructions.get(at) instanceof InvokeInstruction call
          && WHEN_EQUAL.containsKey(call.name().stringValue())
          && operandsOf(at).equals(operands)
          && deedsFrom(at + 1, WHEN_EQUAL.get(call.name().stringValue()))
              .equals(deedsFrom(whenSame(branch), null))) {
        return true;
      }
    }
    return false;
  }

  private int whenSame(int branch) {
    var jump = (BranchInstruction) instructions.get(branch);
    return jump.opcode() == Opcode.IF_ACMPEQ ? places.get(jump.target()) : branch + 1;
  }

  /**
   * What the code does from some place on, until it ends or its way depends on something unknown.
   *
   * @param pushed the number on top of the operand stack, or null if none is known
   */
  private List<Object> deedsFrom(int start, Integer pushed) {
    var deeds = new ArrayList<Object>();
    var locals = new HashMap<Integer, Integer>();
    var seen = new BitSet();
    Integer top = pushed;
    int at = start;
    while (at < instructions.size() && !seen.get(at)) {
      seen.set(at);
      Instruction instruction = instructions.get(at++);
      if (instruction instanceof BranchInstruction jump && jump.opcode() == Opcode.GOTO) {
        at = places.get(jump.target());
      } else if (top != null
          && instruction instanceof BranchInstruction jump
          && SIGNS_THAT_JUMP.containsKey(jump.opcode())) {
        at =
            SIGNS_THAT_JUMP.get(jump.opcode()).contains(Integer.signum(top))
                ? places.get(jump.target())
                : at;
        top = null;
      } else if (instruction instanceof StoreInstruction store) {
        locals.put(store.slot(), top);
        top = null;
      } else {
        if (top != null) {
          deeds.add(top);
        }
        top = numberPushedBy(instruction, locals);
        if (ENDS.contains(instruction.opcode().kind())) {
          deeds.add(instruction.opcode());
          break;
        } else if (top == null && !(instruction instanceof LoadInstruction)) {
          deeds.add(instruction.toString());
        }
      }
    }
    return deeds;
  }

  private static Integer numberPushedBy(Instruction instruction, Map<Integer, Integer> locals) {
    return switch (instruction) {
      case LoadInstruction load -> locals.get(load.slot());
      case ConstantInstruction constant when constant.constantValue() instanceof Integer number ->
          number;
      default -> null;
    };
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

  /**
   * An instruction's two operands, sorted. Empty unless both are paths such as {@code a.b[c].d(1)}.
   */
  private List<String> operandsOf(int user) {
    ListIterator<Instruction> code = instructions.listIterator(user);
    var operands = new ArrayList<String>();
    while (operands.size() < 2) {
      var path = new StringBuilder();
      if (!readPaths(code, 1, path)) {
        return List.of();
      }
      operands.add(path.toString());
    }
    operands.sort(null);
    return operands;
  }

  /** Reads backwards over the code that pushes some values, and returns whether all are paths. */
  private static boolean readPaths(ListIterator<Instruction> code, int values, StringBuilder path) {
    int left = values;
    while (left > 0 && code.hasPrevious()) {
      left--;
      switch (code.previous()) {
        case LoadInstruction load -> path.append(' ').append(load.slot());
        case ConstantInstruction constant -> path.append(" =").append(constant.constantValue());
        case FieldInstruction field -> {
          path.append(' ').append(field.name().stringValue());
          left += field.opcode() == Opcode.GETSTATIC ? 0 : 1;
        }
        case ArrayLoadInstruction _ -> {
          path.append(" []");
          left += 2;
        }
        case InvokeInstruction call when call.opcode() != Opcode.INVOKESTATIC -> {
          path.append(' ').append(call.name().stringValue());
          left += 1 + call.typeSymbol().parameterCount();
        }
        case TypeCheckInstruction _ -> left++;
        case StoreInstruction store -> {
          // The value of (k = e.key) goes by the name k.
          path.append(' ').append(store.slot());
          if (!code.hasPrevious()
              || code.previous().opcode() != Opcode.DUP
              || !readPaths(code, 1, new StringBuilder())) {
            return false;
          }
        }
        default -> {
          return false;
        }
      }
    }
    return left == 0;
  }
}
