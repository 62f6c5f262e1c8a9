package dev.piecewise.mutants;

import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.pitest.bytecode.analysis.ClassTree;
import org.pitest.bytecode.analysis.MethodTree;
import org.pitest.mutationtest.engine.Location;
import org.pitest.mutationtest.engine.MutationDetails;

/** Puts the call of the {@link Probe} into a mutant's class. */
final class ProbeInserter {
  private ProbeInserter() {}

  static byte[] insert(byte[] original, byte[] mutated, MutationDetails details) {
    Location location = details.getId().getLocation();
    // PIT's index counts labels and frames too, and those differ in the class that it writes.
    List<AbstractInsnNode> before =
        ClassTree.fromBytes(original)
            .method(location)
            .orElseThrow()
            .instructions()
            .subList(0, details.getInstructionIndex());
    ClassTree type = ClassTree.fromBytes(mutated);
    MethodTree method = type.method(location).orElseThrow();
    method
        .rawNode()
        .instructions
        .insertBefore(
            real(method.instructions()).get(real(before).size()),
            new MethodInsnNode(
                Opcodes.INVOKESTATIC, Type.getInternalName(Probe.class), "hit", "()V"));
    var writer = new ClassWriter(0);
    type.rawNode().accept(writer);
    return writer.toByteArray();
  }

  private static List<AbstractInsnNode> real(List<AbstractInsnNode> nodes) {
    return nodes.stream().filter(node -> node.getOpcode() >= 0).toList();
  }
}
