package dev.piecewise.checker.value;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the fields of one class by their numbers, several times as fast as reflection does. */
public interface FieldReader {
  Object get(Object object, int field);

  /** Empty unless a class can be defined that may read them all. */
  static Optional<FieldReader> generate(Class<?> type, Field[] fields) {
    if (fields.length == 0 || Stream.of(fields).anyMatch(it -> it.getDeclaringClass() != type)) {
      return Optional.empty();
    }
    try {
      Class<?> reader =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(
                  classFileOf(type, fields), true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass();
      return Optional.of((FieldReader) reader.getConstructor().newInstance());
    } catch (ReflectiveOperationException _) {
      return Optional.empty(); // It is of another class loader.
    }
  }

  private static byte[] classFileOf(Class<?> type, Field[] fields) {
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Reader"),
            reader ->
                reader
                    .withInterfaceSymbols(descOf(FieldReader.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "get",
                        MethodTypeDesc.of(CD_Object, CD_Object, CD_int),
                        ClassFile.ACC_PUBLIC,
                        code -> writeGet(code, descOf(type), fields)));
  }

  private static void writeGet(CodeBuilder code, ClassDesc owner, Field[] fields) {
    List<SwitchCase> cases =
        IntStream.range(0, fields.length)
            .mapToObj(at -> SwitchCase.of(at, code.newLabel()))
            .toList();
    code.iload(2).tableswitch(cases.getFirst().target(), cases);
    for (SwitchCase each : cases) {
      Field field = fields[each.caseValue()];
      ClassDesc held = descOf(field.getType());
      code.labelBinding(each.target())
          .aload(1)
          .checkcast(owner)
          .getfield(owner, field.getName(), held);
      if (held.isPrimitive()) {
        ClassDesc box = descOf(MethodType.methodType(field.getType()).wrap().returnType());
        code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, held));
      }
      code.areturn();
    }
  }

  private static ClassDesc descOf(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }
}
