package dev.piecewise.checker.agent;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs a method on terms instead of values, for as long as it has no effect and its way is known.
 * That proves an {@code ==} harmless: given equal operands, both of its outcomes come to the same.
 */
final class SymbolicRun {
  /** A number, or what was read: a variable, or a field, element or accessor of other terms. */
  private record Term(Object source, List<Term> arguments) {
    static Term of(Object source) {
      return new Term(source, List.of());
    }
  }

  /** What these methods return for equal values. */
  private static final Map<String, Integer> WHEN_EQUAL =
      Map.of(
          "equals",
          1,
          "equalsIgnoreCase",
          1,
          "compareTo",
          0,
          "compareToIgnoreCase",
          0,
          "compare",
          0);

  private final MethodCode code;
  private final Callees callees;
  private final List<Term> stack = new ArrayList<>();
  private final Map<Integer, Term> stored = new HashMap<>();

  /** Two terms that are equal, and not null. */
  private final List<Term> operands = new ArrayList<>();

  /** How many values it has taken that were on the operand stack before it began. */
  private int unknowns;

  private int at;

  /** Runs the straight code before a comparison, and on from one of its outcomes. */
  private SymbolicRun(MethodCode code, Callees callees, int comparison, boolean jumps) {
    this.code = code;
    this.callees = callees;
    at = code.startOfBlock(comparison);
    while (at < comparison) {
      if (!step()) {
        stack.clear();
        stored.clear();
        at++;
      }
    }
    operands.addAll(pop(2));
    at = jumps ? code.targetOf((BranchInstruction) code.get(at)) : at + 1;
    var seen = new BitSet();
    do {
      seen.set(at);
    } while (step() && !seen.get(at));
  }

  /** Whether an {@code ==} leads to the same for two equal values as for one value. */
  static boolean isHarmless(MethodCode code, Callees callees, int comparison) {
    return new SymbolicRun(code, callees, comparison, true)
        .endsAs(new SymbolicRun(code, callees, comparison, false));
  }

  private boolean endsAs(SymbolicRun other) {
    if (unknowns != other.unknowns || !areEqual(stack, other.stack)) {
      return false;
    }
    return (code.get(at) instanceof ReturnInstruction
            && code.get(other.at) instanceof ReturnInstruction)
        || (at == other.at && hasStoredAs(other) && other.hasStoredAs(this));
  }

  private boolean hasStoredAs(SymbolicRun other) {
    for (int slot : stored.keySet()) {
      if (!areEqual(local(slot), other.local(slot))) {
        return false;
      }
    }
    return true;
  }

  /** Takes the next instruction, unless it may have an effect or its outcome is unknown. */
  private boolean step() {
    Instruction next = code.get(at);
    if (next instanceof BranchInstruction branch) {
      return follow(branch);
    } else if (evaluate(next)) {
      at++;
      return true;
    }
    return false;
  }

  private boolean evaluate(Instruction instruction) {
    switch (instruction) {
      case LoadInstruction load -> stack.add(local(load.slot()));
      case StoreInstruction store -> stored.put(store.slot(), pop(1).getFirst());
      case ConstantInstruction constant -> push(constant.constantValue(), 0);
      case ArrayLoadInstruction load -> push(load.opcode(), 2);
      case FieldInstruction field -> {
        return access(field);
      }
      case InvokeInstruction call -> {
        return call(call);
      }
      default -> {
        return switch (instruction.opcode()) {
          case CHECKCAST -> true;
          case DUP -> stack.add(peek(1).getFirst());
          case ISUB, LCMP -> compare(2, 0);
          default -> false;
        };
      }
    }
    return true;
  }

  private boolean access(FieldInstruction access) {
    if (access.opcode() == Opcode.PUTSTATIC) {
      return false;
    } else if (access.opcode() != Opcode.PUTFIELD) {
      push(access.field(), access.opcode() == Opcode.GETFIELD ? 1 : 0);
      return true;
    }
    List<Term> top = peek(2);
    boolean changesNothing =
        areEqual(new Term(access.field(), List.of(top.getFirst())), top.getLast());
    if (changesNothing) {
      pop(2);
    }
    return changesNothing;
  }

  private boolean call(InvokeInstruction call) {
    int parameters = call.typeSymbol().parameterCount();
    int taken = parameters + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
    Integer result = WHEN_EQUAL.get(call.name().stringValue());
    if (result != null && taken >= 2) {
      boolean isOfTheJdk = CodeOrigin.isInTheJdk(call.owner().asInternalName());
      return (parameters == 1 || (parameters == 2 && isOfTheJdk)) && compare(taken, result);
    } else if (callees.isAccessor(call)) {
      push(call.method(), taken);
      return true;
    }
    return false;
  }

  /** Replaces some values by a result, if the top two are equal. */
  private boolean compare(int taken, int result) {
    boolean known = areTopTwoEqual();
    if (known) {
      pop(taken);
      push(result, 0);
    }
    return known;
  }

  private boolean follow(BranchInstruction branch) {
    Integer sign = takeCondition(branch.opcode());
    if (sign == null) {
      return false;
    }
    boolean jumps =
        switch (branch.opcode()) {
          case IFEQ, IF_ICMPEQ, IFNULL -> sign == 0;
          case IFNE, IF_ICMPNE, IFNONNULL -> sign != 0;
          case IFLT, IF_ICMPLT -> sign < 0;
          case IFLE, IF_ICMPLE -> sign <= 0;
          case IFGT, IF_ICMPGT -> sign > 0;
          case IFGE, IF_ICMPGE -> sign >= 0;
          default -> true;
        };
    at = jumps ? code.targetOf(branch) : at + 1;
    return true;
  }

  /** What a branch compares with zero. If that is unknown, it takes nothing and returns null. */
  private Integer takeCondition(Opcode branch) {
    switch (branch) {
      case GOTO, GOTO_W -> push(0, 0);
      case IFEQ, IFNE, IFLT, IFLE, IFGT, IFGE -> {}
      case IFNULL, IFNONNULL -> {
        if (!operands.containsAll(peek(1))) {
          return null;
        }
        stack.set(stack.size() - 1, Term.of(1));
      }
      case IF_ICMPEQ, IF_ICMPNE, IF_ICMPLT, IF_ICMPLE, IF_ICMPGT, IF_ICMPGE -> {
        if (!compare(2, 0)) {
          return null;
        }
      }
      default -> {
        return null;
      }
    }
    return peek(1).getFirst().source instanceof Integer ? (Integer) pop(1).getFirst().source : null;
  }

  private boolean areTopTwoEqual() {
    List<Term> top = peek(2);
    return areEqual(top.getFirst(), top.getLast());
  }

  private boolean areEqual(Term one, Term other) {
    return (operands.contains(one) && operands.contains(other))
        || (one.source.equals(other.source) && areEqual(one.arguments, other.arguments));
  }

  private boolean areEqual(List<Term> some, List<Term> others) {
    boolean equal = some.size() == others.size();
    for (int index = 0; equal && index < some.size(); index++) {
      equal = areEqual(some.get(index), others.get(index));
    }
    return equal;
  }

  private Term local(int slot) {
    return stored.getOrDefault(slot, Term.of(List.of("variable", slot)));
  }

  private void push(Object source, int arguments) {
    stack.add(new Term(source, pop(arguments)));
  }

  private List<Term> peek(int count) {
    while (stack.size() < count) {
      stack.addFirst(Term.of(List.of("unknown", unknowns++)));
    }
    return stack.subList(stack.size() - count, stack.size());
  }

  private List<Term> pop(int count) {
    List<Term> taken = List.copyOf(peek(count));
    peek(count).clear();
    return taken;
  }
}
