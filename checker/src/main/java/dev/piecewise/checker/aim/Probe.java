package dev.piecewise.checker.aim;

/**
 * A place in the code that a run may reach: a line, or one way out of a branch on it.
 *
 * @param type the name of its class, with slashes
 */
public record Probe(String type, String file, int line, boolean isBranch) {
  /** As in a stack trace. */
  public String place() {
    return file + ":" + line;
  }

  public String outerClass() {
    return type.replaceFirst("\\$.*", "").replace('/', '.');
  }
}
