package dev.piecewise.checker.cache;

import static dev.piecewise.checker.aim.ChangedMethods.STRIPPING;

import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Hashes of classes without their line numbers and the names of their local variables, so that a
 * comment changes none. To strip a class is slow, so each is kept by the hash of its file.
 */
public final class CodeHashes {
  private final Map<String, String> earlier;
  private final Map<String, String> used = new ConcurrentHashMap<>();

  public CodeHashes(Map<String, String> earlier) {
    this.earlier = earlier;
  }

  String of(byte[] classFile) {
    return used.computeIfAbsent(
        Hashes.of(classFile),
        file -> earlier.containsKey(file) ? earlier.get(file) : Hashes.of(stripped(classFile)));
  }

  private static byte[] stripped(byte[] classFile) {
    return STRIPPING.transformClass(
        STRIPPING.parse(classFile), ClassTransform.transformingMethodBodies(CodeBuilder::with));
  }

  /** What is worth keeping for the next run, or nothing if that is kept already. */
  Map<String, String> news() {
    return earlier.keySet().containsAll(used.keySet()) ? Map.of() : Map.copyOf(used);
  }
}
