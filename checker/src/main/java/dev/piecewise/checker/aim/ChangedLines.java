package dev.piecewise.checker.aim;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** Compares two versions of a class by their instructions, so that a comment changes no line. */
final class ChangedLines {
  /**
   * An instruction, without its jump's target, which moves with any edit.
   *
   * @param variable the name of the local variable that it uses, since slots move too
   */
  private record Token(String text, String variable, int slot, int line) {
    boolean matches(Token other) {
      return text.equals(other.text) && (slot == other.slot || variable.equals(other.variable));
    }
  }

  private ChangedLines() {}

  /** The lines of the new version that differ. All do if there is no old one. */
  static SortedSet<Integer> between(Optional<byte[]> old, byte[] now) {
    Map<String, List<Token>> before = old.map(ChangedLines::methodsOf).orElse(Map.of());
    var lines = new TreeSet<Integer>();
    methodsOf(now)
        .forEach(
            (name, tokens) ->
                differing(before.getOrDefault(name, List.of()), tokens)
                    .forEach(token -> lines.add(token.line())));
    return lines;
  }

  /** Where instructions were only deleted, their two neighbours stand for them. */
  private static List<Token> differing(List<Token> old, List<Token> now) {
    int shared = Math.min(old.size(), now.size());
    int head = 0;
    while (head < shared && old.get(head).matches(now.get(head))) {
      head++;
    }
    int tail = 0;
    while (head + tail < shared && old.reversed().get(tail).matches(now.reversed().get(tail))) {
      tail++;
    }
    if (head + tail < now.size()) {
      return now.subList(head, now.size() - tail);
    }
    return old.size() == now.size()
        ? List.of()
        : now.subList(Math.max(0, head - 1), Math.min(now.size(), head + 1));
  }

  private static Map<String, List<Token>> methodsOf(byte[] bytes) {
    var methods = new HashMap<String, List<Token>>();
    for (MethodModel method : ClassFile.of().parse(bytes).methods()) {
      String name = method.methodName().stringValue() + method.methodType().stringValue();
      method.code().ifPresent(code -> methods.put(name, tokensOf(code)));
    }
    return methods;
  }

  private static List<Token> tokensOf(CodeModel code) {
    var tokens = new ArrayList<Token>();
    var variables = new ArrayList<LocalVariable>();
    int line = 0;
    int offset = 0;
    for (CodeElement element : code) {
      switch (element) {
        case LocalVariable variable -> variables.add(variable);
        case LineNumber number -> line = number.line();
        case Instruction instruction -> {
          offset += instruction.sizeInBytes();
          int slot = slotOf(instruction);
          String variable = nameOf(slot, offset, variables, (CodeAttribute) code);
          tokens.add(new Token(textOf(instruction), variable, slot, line));
        }
        default -> {}
      }
    }
    return tokens;
  }

  private static int slotOf(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction it -> it.slot();
      case StoreInstruction it -> it.slot();
      case IncrementInstruction it -> it.slot();
      default -> -1;
    };
  }

  private static String nameOf(
      int slot, int offset, List<LocalVariable> variables, CodeAttribute code) {
    return variables.stream()
        .filter(it -> it.slot() == slot && code.labelToBci(it.startScope()) <= offset)
        .filter(it -> offset <= code.labelToBci(it.endScope()))
        .map(it -> it.name().stringValue())
        .findFirst()
        .orElse("");
  }

  private static String textOf(Instruction instruction) {
    return switch (instruction) {
      case LoadInstruction it -> "load " + it.typeKind();
      case StoreInstruction it -> "store " + it.typeKind();
      case IncrementInstruction it -> "increment " + it.constant();
      case ConstantInstruction it -> "push " + it.typeKind() + it.constantValue();
      case FieldInstruction it -> it.opcode() + it.owner().asInternalName() + it.name();
      case InvokeInstruction it -> it.owner().asInternalName() + it.name() + it.type();
      case InvokeDynamicInstruction it -> it.name() + " " + it.type() + it.bootstrapArgs();
      case TypeCheckInstruction it -> it.opcode() + it.type().asInternalName();
      case NewObjectInstruction it -> "new " + it.className().asInternalName();
      default -> instruction.opcode().name();
    };
  }
}
