package dev.piecewise.checker.agent;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A method's instructions by their numbers, and the jumps between them. */
final class MethodCode {
  private record Jump(int from, Label to) {}

  /** Where the jump to an exception's handler comes from. */
  private static final int ANYWHERE = -1;

  private final List<Instruction> instructions = new ArrayList<>();
  private final Map<Label, Integer> places = new HashMap<>();
  private final List<Jump> jumps = new ArrayList<>();

  MethodCode(Iterable<CodeElement> elements) {
    for (CodeElement element : elements) {
      if (element instanceof LabelTarget target) {
        places.put(target.label(), size());
      } else if (element instanceof ExceptionCatch handler) {
        jumps.add(new Jump(ANYWHERE, handler.handler()));
      } else if (element instanceof BranchInstruction branch) {
        addJumps(branch.target(), List.of());
      } else if (element instanceof TableSwitchInstruction table) {
        addJumps(table.defaultTarget(), table.cases());
      } else if (element instanceof LookupSwitchInstruction lookup) {
        addJumps(lookup.defaultTarget(), lookup.cases());
      }
      if (element instanceof Instruction instruction) {
        instructions.add(instruction);
      }
    }
  }

  private void addJumps(Label target, List<SwitchCase> cases) {
    jumps.add(new Jump(size(), target));
    for (SwitchCase each : cases) {
      jumps.add(new Jump(size(), each.target()));
    }
  }

  int size() {
    return instructions.size();
  }

  Instruction get(int at) {
    return instructions.get(at);
  }

  int targetOf(BranchInstruction branch) {
    return places.get(branch.target());
  }

  /** Where the code begins that leads to an instruction with no jump in or out. */
  int startOfBlock(int last) {
    int at = last;
    while (at > 0 && isOnlyEnteredAt(at - 1, at) && !(get(at - 1) instanceof BranchInstruction)) {
      at--;
    }
    return at;
  }

  /** Whether every way to {@code last} comes from {@code first}, and stays between the two. */
  boolean isOnlyEnteredAt(int first, int last) {
    for (Jump jump : jumps) {
      int to = places.get(jump.to);
      if (first < to && to <= last && (jump.from < first || jump.from >= last)) {
        return false;
      }
    }
    return true;
  }
}
