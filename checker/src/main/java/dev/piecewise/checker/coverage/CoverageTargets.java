package dev.piecewise.checker.coverage;

import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.machine.Interface;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a real piece could reach, without anybody listing it: it takes the messages of its
 * interfaces, and sends the messages and makes the marks that its code has in it. Its code is its
 * machines' classes, and those that they name in their own packages and below.
 */
public final class CoverageTargets {
  private final String piece;
  private final Set<String> messages;
  private final Set<String> seen = new HashSet<>();
  private final Set<CoverageHits.Item> items = new HashSet<>();

  private CoverageTargets(String piece, Set<String> messages) {
    this.piece = piece;
    this.messages = messages;
  }

  /**
   * A piece may make its own messages just to handle them, so those count as to be sent only if it
   * has sent any of that interface.
   *
   * @param all the interfaces of every piece
   */
  static Set<CoverageHits.Item> of(
      String piece,
      List<PrimitivePiece> parts,
      Set<Interface<?>> all,
      Set<String> sent,
      List<Class<?>> machines) {
    Set<Interface<?>> faces = new HashSet<>(all);
    parts.stream()
        .flatMap(PrimitivePiece::faces)
        .distinct()
        .filter(own -> kindsOf(own.messages()).noneMatch(sent::contains))
        .forEach(faces::remove);
    var coverageTargets =
        new CoverageTargets(
            piece,
            faces.stream().flatMap(face -> kindsOf(face.messages())).collect(Collectors.toSet()));
    parts.stream()
        .flatMap(PrimitivePiece::faces)
        .distinct()
        .flatMap(face -> kindsOf(face.messages()))
        .forEach(kind -> coverageTargets.add(CoverageHits.Verb.TAKES, kind));
    for (Class<?> machine : machines) {
      coverageTargets.scan(machine.getName().replace('.', '/'), machine);
    }
    return coverageTargets.items;
  }

  /** The names of all the kinds of a sealed type or an enum. An open type has none to tell. */
  public static Stream<String> kindsOf(Class<?> type) {
    if (type.isEnum()) {
      return Stream.of(type.getEnumConstants()).map(CoverageHits::nameOf);
    } else if (type.isSealed()) {
      return Stream.of(type.getPermittedSubclasses()).flatMap(CoverageTargets::kindsOf);
    }
    return type.isRecord() ? Stream.of(type.getName()) : Stream.empty();
  }

  private void add(CoverageHits.Verb verb, String kind) {
    items.add(new CoverageHits.Item(piece, verb, kind));
  }

  private void scan(String name, Class<?> machine) {
    if (!name.startsWith(machine.getPackageName().replace('.', '/')) || !seen.add(name)) {
      return;
    }
    try (InputStream bytes = machine.getClassLoader().getResourceAsStream(name + ".class")) {
      if (bytes != null) {
        ClassModel model = ClassFile.of().parse(bytes.readAllBytes());
        model
            .methods()
            .forEach(method -> method.code().ifPresent(code -> scan(code.elementList())));
        for (var entry : model.constantPool()) {
          if (entry instanceof ClassEntry named) {
            scan(named.asInternalName(), machine);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void scan(List<CodeElement> code) {
    Object constant = null;
    for (CodeElement element : code) {
      if (element instanceof NewObjectInstruction made) {
        String kind = made.className().asInternalName().replace('/', '.');
        if (messages.contains(kind)) {
          add(CoverageHits.Verb.SENDS, kind);
        }
      } else if (element instanceof InvokeInstruction call
          && call.name().equalsString("mark")
          && call.owner().asInternalName().startsWith("dev/piecewise/machine/")
          && constant instanceof String mark) {
        add(CoverageHits.Verb.MARKS, mark);
      }
      if (element instanceof Instruction) {
        constant = element instanceof ConstantInstruction load ? load.constantValue() : null;
      }
    }
  }
}
