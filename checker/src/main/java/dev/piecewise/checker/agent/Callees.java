package dev.piecewise.checker.agent;

import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.Optional;
import java.util.regex.Pattern;

/** What class files tell of the methods that one loader's code calls. It loads no class. */
record Callees(ClassLoader loader) {
  private static final Pattern ACCESSORS_OF_THE_JDK =
      Pattern.compile(
          "java/(lang|util)/\\w+\\.(get(Key|Value|First|Last|Class)?|peek(First|Last)?|orElseThrow"
              + "|(first|last)(Key)?|size|length|isEmpty|(int|long)Value)");

  /** The method is null if the owner is of the JDK, or cannot be read. */
  private record Declaration(String owner, MethodModel method) {}

  /** Whether it only returns a part of its receiver. */
  boolean isAccessor(InvokeInstruction call) {
    Declaration found = declarationOf(call);
    if (found.method == null || found.method.code().isEmpty()) {
      return ACCESSORS_OF_THE_JDK.matcher(found.owner + '.' + call.name().stringValue()).matches();
    }
    var body = new MethodCode(found.method.code().orElseThrow());
    return body.size() == 3
        && body.get(0).opcode() == Opcode.ALOAD_0
        && body.get(1).opcode() == Opcode.GETFIELD
        && body.get(2) instanceof ReturnInstruction;
  }

  /** The class that declares it, or else the first of the JDK's from which it may be inherited. */
  String ownerOf(InvokeInstruction call) {
    return declarationOf(call).owner;
  }

  private Declaration declarationOf(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    while (!CodeOrigin.isInTheJdk(owner)) {
      Optional<ClassModel> type = UserCodeTransformer.classFileOf(owner, loader);
      if (type.isEmpty()) {
        break;
      }
      for (MethodModel method : type.get().methods()) {
        if (method.methodName().equalsString(call.name().stringValue())
            && method.methodType().equalsString(call.type().stringValue())) {
          return new Declaration(owner, method);
        }
      }
      owner = type.get().superclass().orElseThrow().asInternalName();
    }
    return new Declaration(owner, null);
  }
}
