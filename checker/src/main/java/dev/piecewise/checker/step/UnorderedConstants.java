package dev.piecewise.checker.step;

import dev.piecewise.checker.value.Values;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds where a method does more with a static hash set or map than to look something up. */
final class UnorderedConstants {
  private static final Set<String> LOOKUPS =
      Set.of(
          "contains",
          "containsAll",
          "containsKey",
          "containsValue",
          "get",
          "getOrDefault",
          "isEmpty",
          "size");

  private UnorderedConstants() {}

  /** The name of such a constant. */
  static Optional<String> exposedBy(List<Instruction> code, ClassLoader loader) {
    for (int at = 0; at < code.size(); at++) {
      if (code.get(at) instanceof FieldInstruction read
          && read.opcode() == Opcode.GETSTATIC
          && read.type()
              .stringValue()
              .matches("Ljava/(util/\\w*(Set|Map|Collection)|lang/Iterable);")
          && !isHarmless(code.subList(at + 1, code.size()))
          && Values.hasNoFixedOrder(valueOf(read, loader))) {
        return Optional.of(read.owner().asSymbol().displayName() + "." + read.name());
      }
    }
    return Optional.empty();
  }

  /**
   * Follows a value down the operand stack to whatever takes it. In a field it is harmless, since
   * fields are tried in two orders.
   */
  private static boolean isHarmless(List<Instruction> after) {
    int above = 0;
    for (Instruction next : after) {
      switch (next) {
        case LoadInstruction _, ConstantInstruction _, NewObjectInstruction _ -> above++;
        case StackInstruction copy when copy.opcode() == Opcode.DUP -> {
          if (above++ == 0) {
            return false;
          }
        }
        case OperatorInstruction operator -> above -= isUnary(operator) ? 0 : 1;
        case ArrayLoadInstruction _ -> above--;
        case InvokeDynamicInstruction call -> {
          above -= call.typeSymbol().parameterCount();
          if (above++ < 0) {
            return false;
          }
        }
        case FieldInstruction field when field.opcode() == Opcode.GETSTATIC -> above++;
        case FieldInstruction field when field.opcode() == Opcode.PUTFIELD -> {
          return above == 0;
        }
        case FieldInstruction field when field.opcode() == Opcode.GETFIELD -> {}
        case TypeCheckInstruction _, ConvertInstruction _ -> {}
        case InvokeInstruction call -> {
          boolean onAnObject = call.opcode() != Opcode.INVOKESTATIC;
          above -= call.typeSymbol().parameterCount() + (onAnObject ? 1 : 0);
          if (above < 0) {
            return onAnObject && above == -1 && LOOKUPS.contains(call.name().stringValue());
          }
          above += call.type().stringValue().endsWith(")V") ? 0 : 1;
        }
        default -> {
          return false;
        }
      }
    }
    return false;
  }

  private static boolean isUnary(OperatorInstruction operator) {
    return operator.opcode() == Opcode.ARRAYLENGTH || operator.opcode().name().endsWith("NEG");
  }

  private static Object valueOf(FieldInstruction read, ClassLoader loader) {
    try {
      Class<?> owner = Class.forName(read.owner().asInternalName().replace('/', '.'), true, loader);
      Field field =
          fieldsOf(owner)
              .filter(each -> read.name().equalsString(each.getName()))
              .findFirst()
              .orElseThrow();
      return field.trySetAccessible() ? field.get(null) : null;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Stream<Field> fieldsOf(Class<?> type) {
    return Stream.concat(
        Stream.of(type.getDeclaredFields()),
        Stream.concat(Stream.of(type.getInterfaces()), Stream.ofNullable(type.getSuperclass()))
            .flatMap(UnorderedConstants::fieldsOf));
  }
}
