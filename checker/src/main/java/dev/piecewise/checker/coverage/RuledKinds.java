package dev.piecewise.checker.coverage;

import dev.piecewise.machine.Machine;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * The kinds of message that some step rules single out: by a pattern, a cast, a class literal or an
 * enum's constant. The code of rules is their classes, and those of their package that they call,
 * other than machines.
 */
final class RuledKinds {
  private final Set<String> scanned = new HashSet<>();
  private final Set<String> named = new HashSet<>();

  private RuledKinds() {}

  static Set<String> of(Collection<Class<?>> rules) {
    var kinds = new RuledKinds();
    rules.forEach(type -> kinds.scan(type.describeConstable().orElseThrow(), type));
    return kinds.named;
  }

  private void scan(ClassDesc type, Class<?> rules) {
    if (!type.isClassOrInterface()
        || !type.packageName().equals(rules.getPackageName())
        || !scanned.add(nameOf(type))) {
      return;
    }
    ClassLoader loader = rules.getClassLoader();
    try (InputStream bytes =
        loader.getResourceAsStream(nameOf(type).replace('.', '/') + ".class")) {
      Class<?> loaded = Class.forName(nameOf(type), false, loader);
      if (bytes != null && !Machine.class.isAssignableFrom(loaded)) {
        ClassFile.of().parse(bytes.readAllBytes()).methods().stream()
            .flatMap(method -> method.code().stream())
            .forEach(code -> code.forEach(element -> scan(element, rules)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  private void scan(CodeElement element, Class<?> rules) {
    switch (element) {
      case TypeCheckInstruction test -> note(test.type().asSymbol(), rules);
      case ConstantInstruction load -> note(load.constantValue(), rules);
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC ->
          named.add(nameOf(field.owner().asSymbol()) + "$" + field.name().stringValue());
      case InvokeInstruction call -> scan(call.owner().asSymbol(), rules);
      // A record's own equals, hashCode and toString name it too.
      case InvokeDynamicInstruction site
          when !site.bootstrapMethod().owner().displayName().equals("ObjectMethods") ->
          site.bootstrapArgs().forEach(argument -> note(argument, rules));
      default -> {}
    }
  }

  private void note(ConstantDesc constant, Class<?> rules) {
    if (constant instanceof ClassDesc type && type.isClassOrInterface()) {
      named.add(nameOf(type));
    } else if (constant instanceof DirectMethodHandleDesc method) {
      scan(method.owner(), rules);
    }
  }

  private static String nameOf(ClassDesc type) {
    String descriptor = type.descriptorString();
    return descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
  }
}
