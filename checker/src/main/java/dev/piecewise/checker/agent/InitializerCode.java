package dev.piecewise.checker.agent;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells from the code of a static initializer where a value that it has read can end up. */
record InitializerCode(ClassModel type) {
  private List<CodeElement> codeOf(String name) {
    return type.methods().stream()
        .filter(method -> method.methodName().equalsString(name))
        .flatMap(method -> method.code().stream().flatMap(CodeModel::elementStream))
        .toList();
  }

  /** Whether it and the methods that it calls use no members but their class's and the JDK's. */
  boolean keepsToItsClass() {
    var methods = new ArrayList<>(List.of(ConstantDescs.CLASS_INIT_NAME));
    for (int at = 0; at < methods.size(); at++) {
      for (MemberRefEntry member :
          codeOf(methods.get(at)).stream().flatMap(InitializerCode::membersOf).toList()) {
        String owner = member.owner().asInternalName();
        if (!member.owner().equals(type.thisClass())) {
          if (!CodeOrigin.isInTheJdk(owner) && !owner.startsWith("[")) {
            return false;
          }
        } else if (!methods.contains(member.name().stringValue())) {
          methods.add(member.name().stringValue());
        }
      }
    }
    return true;
  }

  private static Stream<MemberRefEntry> membersOf(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> Stream.of(call.method());
      case FieldInstruction access -> Stream.of(access.field());
      case InvokeDynamicInstruction site ->
          site.invokedynamic().bootstrap().arguments().stream()
              .flatMap(
                  it -> it instanceof MethodHandleEntry body ? Stream.of(body.reference()) : null);
      default -> Stream.empty();
    };
  }

  /**
   * The fields that a line of the initializer assigns, as {@code static final long START =
   * System.nanoTime()} does. Empty if the line may do more, or the initializer reads one of them.
   */
  Set<String> constantsSetIn(int line) {
    var assigned = new HashSet<String>();
    var read = new HashSet<String>();
    boolean callsOnTheLine = false;
    boolean onlyComputes = true;
    int current = -1;
    for (CodeElement element : codeOf(ConstantDescs.CLASS_INIT_NAME)) {
      if (element instanceof LineNumber number) {
        current = number.line();
      } else if (element instanceof FieldInstruction store && store.opcode() == Opcode.PUTSTATIC) {
        if (callsOnTheLine && !(onlyComputes && store.owner().equals(type.thisClass()))) {
          return Set.of();
        } else if (callsOnTheLine) {
          assigned.add(store.name().stringValue());
        }
        callsOnTheLine = false;
        onlyComputes = true;
      } else if (element instanceof Instruction instruction) {
        callsOnTheLine |= current == line && element instanceof InvokeInstruction;
        onlyComputes &= onlyComputes(instruction);
        if (element instanceof FieldInstruction field) {
          read.add(field.name().stringValue());
        }
      }
    }
    return callsOnTheLine || !Collections.disjoint(assigned, read) ? Set.of() : assigned;
  }

  private static boolean onlyComputes(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call ->
          CodeOrigin.isInTheJdk(call.owner().asInternalName())
              && (call.name().equalsString(ConstantDescs.INIT_NAME)
                  || !call.type().stringValue().endsWith(")V"));
      case InvokeDynamicInstruction site -> site.name().equalsString("makeConcatWithConstants");
      case FieldInstruction field -> CodeOrigin.isInTheJdk(field.owner().asInternalName());
      case ConstantInstruction _,
          ConvertInstruction _,
          OperatorInstruction _,
          NewObjectInstruction _,
          TypeCheckInstruction _ ->
          true;
      default -> instruction.opcode() == Opcode.DUP;
    };
  }
}
