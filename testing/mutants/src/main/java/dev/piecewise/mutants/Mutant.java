package dev.piecewise.mutants;

import org.pitest.mutationtest.engine.MutationDetails;

/**
 * One changed instruction.
 *
 * @param name as in {@code table.Saver.save.Math.2}: the second such change in that method. It has
 *     no line number, so that it outlasts edits elsewhere in the file
 */
record Mutant(String name, Component component, MutationDetails details) {
  String place() {
    return details.getFilename() + ":" + details.getLineNumber();
  }

  /** PIT's words, without the packages of the classes that they name. */
  String change() {
    return details.getDescription().replaceAll("(\\w+/)+", "");
  }
}
