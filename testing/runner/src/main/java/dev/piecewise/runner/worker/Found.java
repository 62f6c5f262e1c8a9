package dev.piecewise.runner.worker;

import java.util.List;

/**
 * The least that a worker can be told to run: a method, or one case of a method.
 *
 * @param id JUnit's unique id
 * @param owner the simple name of the top-level class
 * @param label the case's display name, or empty for a whole method
 * @param sharesState whether the class's tests must run in one JVM
 */
public record Found(
    String id, String owner, String method, String label, boolean sharesState, boolean isLong) {
  /** The tag of tests that run only with {@code --long}. */
  static final String LONG = "long";

  String toLine() {
    return Lines.join(id, owner, method, label, sharesState, isLong);
  }

  public static Found parse(String line) {
    List<String> fields = Lines.split(line);
    return new Found(
        fields.get(0),
        fields.get(1),
        fields.get(2),
        fields.get(3),
        Boolean.parseBoolean(fields.get(4)),
        Boolean.parseBoolean(fields.get(5)));
  }

  /** A display name on one short line, without the addresses that differ between JVMs. */
  static String labelOf(String displayName) {
    String label =
        displayName
            .replaceFirst("^\\[\\d+] (?=.)", "")
            .replace(System.getProperty("piecewise.root", "\0") + "/", "")
            .replaceAll("@\\p{XDigit}{1,8}\\b|/0x\\p{XDigit}*", "")
            .replaceAll("[^!-~]+", " ")
            .strip();
    return label.isEmpty() ? "?" : label.substring(0, Math.min(label.length(), 100)).strip();
  }
}
