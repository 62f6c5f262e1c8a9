package dev.piecewise.checker.aim;

import dev.piecewise.checker.agent.MethodEdit;
import dev.piecewise.machine.Require;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Numbers the probes of one class, in the order of its instructions, and writes their calls. Like
 * any {@link MethodEdit} it adds no branch: a call gets a copy of the jump's operands instead.
 */
final class ProbeInserter {
  private static final ClassDesc CALLS = ProbeCalls.class.describeConstable().orElseThrow();

  private static final ClassDesc REQUIRE = Require.class.describeConstable().orElseThrow();

  private final String type;
  private final String file;
  private final Set<Integer> lines;
  private final int first;
  private final byte[] probed;
  private final List<Probe> probes = new ArrayList<>();

  /** Takes the number of its first probe. */
  ProbeInserter(ClassModel model, Set<Integer> lines, int first) {
    type = model.thisClass().asInternalName();
    file =
        model
            .findAttribute(Attributes.sourceFile())
            .map(it -> it.sourceFile().stringValue())
            .orElse(type);
    this.lines = lines;
    this.first = first;
    probed = MethodEdit.apply(model, this::editOf);
  }

  List<Probe> probes() {
    return probes;
  }

  byte[] classFile() {
    return probed;
  }

  /** Initializers run outside any search. What the compiler has added has no line of its own. */
  private MethodEdit editOf(MethodModel method) {
    CodeModel code = method.code().orElseThrow();
    boolean generated =
        method.flags().has(AccessFlag.BRIDGE)
            || code.elementStream()
                .anyMatch(
                    it ->
                        it instanceof InvokeDynamicInstruction site
                            && site.bootstrapMethod()
                                .owner()
                                .displayName()
                                .equals("ObjectMethods"));
    return generated || method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME)
        ? null
        : new InMethod(linesOfAssertions(code));
  }

  /** Only a violation takes the other way out of their conditions. */
  private static Set<Integer> linesOfAssertions(CodeModel code) {
    var asserting = new HashSet<Integer>();
    var passed = new ArrayList<Integer>();
    for (CodeElement element : code) {
      if (element instanceof LineNumber number) {
        passed.add(number.line());
      } else if (element instanceof InvokeInstruction call
          && call.owner().asSymbol().equals(REQUIRE)
          && !passed.isEmpty()) {
        asserting.addAll(passed.subList(passed.indexOf(passed.getLast()), passed.size()));
      }
    }
    return asserting;
  }

  private final class InMethod implements MethodEdit {
    private final Set<Integer> asserting;
    private final Map<Integer, Integer> probeOfLine = new HashMap<>();
    private int line;
    private boolean lineBegins;
    private Instruction previous;

    InMethod(Set<Integer> asserting) {
      this.asserting = asserting;
    }

    @Override
    public void atStart(CodeBuilder code) {}

    @Override
    public void replace(CodeBuilder code, CodeElement element) {
      if (element instanceof LineNumber number) {
        line = number.line();
        lineBegins = true;
      } else if (element instanceof Instruction instruction) {
        // A stack map names a new object by the place of its instruction, so nothing may go first.
        if (lines.contains(line) && !(instruction instanceof NewObjectInstruction)) {
          probe(code, instruction);
        }
        previous = instruction;
      }
      code.with(element);
    }

    private void probe(CodeBuilder code, Instruction instruction) {
      if (lineBegins) {
        lineBegins = false;
        code.loadConstant(probeOfLine.computeIfAbsent(line, _ -> add(false, 1)));
        call(code, "line", "(I)V");
      }
      if (asserting.contains(line)) {
        return;
      }
      switch (instruction) {
        // A record pattern ends in a test of a constant.
        case BranchInstruction jump
            when jump.opcode() == Opcode.IFEQ && previous.opcode() == Opcode.ICONST_1 -> {}
        case BranchInstruction jump -> probeJump(code, jump.opcode());
        case TableSwitchInstruction it -> probeSwitch(code, it.cases(), it.defaultTarget());
        case LookupSwitchInstruction it -> probeSwitch(code, it.cases(), it.defaultTarget());
        default -> {}
      }
    }

    private void probeJump(CodeBuilder code, Opcode opcode) {
      switch (opcode) {
        case IFEQ, IFNE -> compare(code.dup().iconst_0(), "equal");
        case IFLT, IFGE -> compare(code.dup().iconst_0(), "less");
        case IFGT, IFLE -> compare(code.dup().iconst_0().swap(), "less");
        case IF_ICMPEQ, IF_ICMPNE -> compare(code.dup2(), "equal");
        case IF_ICMPLT, IF_ICMPGE -> compare(code.dup2(), "less");
        case IF_ICMPGT, IF_ICMPLE -> compare(code.dup2().swap(), "less");
        case IFNULL, IFNONNULL -> compareObjects(code.dup().aconst_null());
        case IF_ACMPEQ, IF_ACMPNE -> compareObjects(code.dup2());
        default -> {}
      }
    }

    private void compare(CodeBuilder code, String test) {
      call(code.loadConstant(add(true, 2)), test, "(III)V");
    }

    private void compareObjects(CodeBuilder code) {
      call(code.loadConstant(add(true, 2)), "same", "(Ljava/lang/Object;Ljava/lang/Object;I)V");
    }

    /** The default has no probe but that of its line. */
    private void probeSwitch(CodeBuilder code, List<SwitchCase> cases, Label otherwise) {
      var probeOfTarget = new HashMap<Label, Integer>();
      for (SwitchCase each : cases) {
        if (!each.target().equals(otherwise)) {
          code.dup().loadConstant(each.caseValue());
          code.loadConstant(probeOfTarget.computeIfAbsent(each.target(), _ -> add(true, 1)));
          call(code, "select", "(III)V");
        }
      }
    }

    /** Returns the number of the first. */
    private int add(boolean isBranch, int count) {
      probes.addAll(Collections.nCopies(count, new Probe(type, file, line, isBranch)));
      return first + probes.size() - count;
    }

    private static void call(CodeBuilder code, String name, String descriptor) {
      code.invokestatic(CALLS, name, MethodTypeDesc.ofDescriptor(descriptor));
    }
  }
}
