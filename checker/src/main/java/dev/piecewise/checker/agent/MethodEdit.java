package dev.piecewise.checker.agent;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.util.function.Function;

/**
 * Puts instructions into a method. They must not branch, and must leave the operand stack's types
 * as they were. The method's stack maps then stay right, and no class is loaded to work them out.
 */
public interface MethodEdit {
  ClassFile CLASS_FILES =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS,
          ClassFile.DeadCodeOption.KEEP_DEAD_CODE);

  void atStart(CodeBuilder code);

  /** Writes the element, or what takes its place. */
  void replace(CodeBuilder code, CodeElement element);

  /** Takes the edit for each method that has code, which is null if it stays as it is. */
  static byte[] apply(ClassModel type, Function<MethodModel, MethodEdit> edits) {
    return CLASS_FILES.transformClass(
        type,
        (edited, member) -> {
          MethodEdit edit =
              member instanceof MethodModel it && it.code().isPresent() ? edits.apply(it) : null;
          if (edit == null) {
            edited.with(member);
            return;
          }
          edited.transformMethod(
              (MethodModel) member,
              (method, part) -> {
                if (part instanceof CodeModel original) {
                  method.withCode(code -> edit.rewrite(original, code));
                } else {
                  method.with(part);
                }
              });
        });
  }

  private void rewrite(CodeModel original, CodeBuilder code) {
    var frames = original.findAttribute(Attributes.stackMapTable()).map(it -> it.entries());
    atStart(code);
    original.forEach(element -> replace(code, element));
    frames.ifPresent(it -> code.with(StackMapTableAttribute.of(it)));
  }
}
