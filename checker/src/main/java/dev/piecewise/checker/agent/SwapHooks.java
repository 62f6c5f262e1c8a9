package dev.piecewise.checker.agent;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The hooks of one method for {@code compareAndSet} and its like, which count as {@code ==}. That
 * is harmless if a swap expects the result of a {@code get}, which the code shows, and that was of
 * the same reference with no write since, which the run shows.
 */
final class SwapHooks {
  /** A read and the swap that expects its result have the same name. */
  private record Hook(Trap trap, String read) {}

  private static final Pattern SWAPS = Pattern.compile(JdkCalls.SWAPS);
  private static final Pattern WRITES = Pattern.compile(JdkCalls.ATOMIC_WRITES);
  private static final Pattern READS = Pattern.compile("get(Plain|Opaque|Acquire)?");
  private static final int NOWHERE = -1;

  private final MethodCode code;
  private final Callees callees;
  private final Map<Integer, Hook> hooks = new HashMap<>();

  SwapHooks(String method, MethodCode code, Callees callees) {
    this.code = code;
    this.callees = callees;
    for (int at = 0; at < code.size(); at++) {
      if (callsAtomicReference(at, SWAPS)) {
        int read = readExpectedBy(at);
        hooks.put(at, new Hook(Trap.SWAPS_REFERENCE, method + read));
        hooks.put(read, new Hook(Trap.READS_REFERENCE, method + read));
      } else if (callsAtomicReference(at, WRITES)) {
        hooks.put(at, new Hook(Trap.WRITES_REFERENCE, null));
      } else if (code.get(at) instanceof InvokeInstruction call && swapsFieldOrElement(call)) {
        hooks.put(at, new Hook(Trap.COMPARES, null));
      }
    }
  }

  boolean isEmpty() {
    return hooks.isEmpty();
  }

  /** Writes the hook that goes before an instruction, if it has one. */
  void before(CodeBuilder out, int at) {
    Hook hook = hooks.get(at);
    if (hook == null) {
      return;
    }
    switch (hook.trap) {
      case READS_REFERENCE -> hook.trap.fire(out.dup().ldc(hook.read)).pop();
      case WRITES_REFERENCE -> {
        boolean takesOne = ((InvokeInstruction) code.get(at)).typeSymbol().parameterCount() == 1;
        hook.trap.tell((takesOne ? out.dup2() : out.dup_x2().pop().dup2_x1()).pop());
      }
      case SWAPS_REFERENCE -> {
        // Above the reference, the expected value and the new one go the expected and the held one.
        hook.trap.fire(out.dup_x2().pop().dup2_x1().swap().ldc(hook.read));
        Trap.COMPARES.tellUnlessEnum(out);
      }
      // What is held cannot be seen here, so it is taken to equal what is expected.
      default -> hook.trap.tellUnlessEnum(out.dup2().pop().dup());
    }
  }

  private boolean callsAtomicReference(int at, Pattern names) {
    return code.get(at) instanceof InvokeInstruction call
        && names.matcher(call.name().stringValue()).matches()
        && callees.ownerOf(call).equals(JdkCalls.ATOMIC_REFERENCE);
  }

  private boolean swapsFieldOrElement(InvokeInstruction call) {
    String name = call.name().stringValue();
    if (!SWAPS.matcher(name).matches()
        || JdkCalls.of(callees.ownerOf(call), name, call.type().stringValue())
            != JdkCalls.ATOMIC_WRITE) {
      return false;
    }
    var lastFirst = call.typeSymbol().parameterList().reversed();
    return lastFirst.size() >= 2
        && !lastFirst.get(0).isPrimitive()
        && !lastFirst.get(1).isPrimitive();
  }

  /** The {@code get} whose result a swap expects, at once or through a variable. */
  private int readExpectedBy(int swap) {
    int at = swap - 1;
    for (int pushed = 0; pushed < 1; at--) {
      Integer growth = at > 0 ? stackGrowthOf(code.get(at)) : null;
      if (growth == null) {
        return NOWHERE;
      }
      pushed += growth;
    }
    if (!isStraight(at, swap)) {
      return NOWHERE;
    }
    if (code.get(at) instanceof LoadInstruction load) {
      while (at > 0 && !(code.get(at) instanceof StoreInstruction it && it.slot() == load.slot())) {
        at--;
      }
      return code.isOnlyEnteredAt(at, swap) ? readBefore(at) : NOWHERE;
    }
    return readBefore(at + 1);
  }

  private int readBefore(int user) {
    int at = user - 1;
    while (at >= 0
        && (code.get(at).opcode() == Opcode.CHECKCAST || code.get(at).opcode() == Opcode.DUP)) {
      at--;
    }
    return at >= 0 && callsAtomicReference(at, READS) && isStraight(at, user) ? at : NOWHERE;
  }

  private boolean isStraight(int first, int last) {
    return code.startOfBlock(last) <= first;
  }

  /** How many more values it pushes than it pops, or null if that is not known here. */
  private static Integer stackGrowthOf(Instruction instruction) {
    if (instruction instanceof InvokeInstruction call) {
      return stackGrowthOf(call.typeSymbol()) - (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
    } else if (instruction instanceof InvokeDynamicInstruction site) {
      return stackGrowthOf(site.typeSymbol());
    }
    return switch (instruction.opcode()) {
      case DUP, NEW, GETSTATIC -> 1;
      case GETFIELD, ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> 0;
      default ->
          switch (instruction.opcode().kind()) {
            case LOAD, CONSTANT -> 1;
            case TYPE_CHECK, CONVERT -> 0;
            case OPERATOR, ARRAY_LOAD -> -1;
            default -> null;
          };
    };
  }

  private static int stackGrowthOf(MethodTypeDesc type) {
    return (type.returnType().equals(ConstantDescs.CD_void) ? 0 : 1) - type.parameterCount();
  }
}
