package dev.piecewise.checker.agent;

/**
 * Something that user code did, and that could go differently in another JVM.
 *
 * @param what names the method and what it did. It is the same in every JVM
 * @param where the line of source
 */
public record Finding(String what, String where) {
  static final String PRINTS_IDENTITY = "prints an identity hash";

  private static final String ADVICE =
      "Take clocks, choices and timers from the checker. Where order can show, use a list, a"
          + " TreeSet or a TreeMap.";

  public boolean printsIdentity() {
    return what.endsWith(PRINTS_IDENTITY);
  }

  /** The place and the cure, for a report. */
  public String detail() {
    return "at " + where + "\n" + ADVICE;
  }
}
