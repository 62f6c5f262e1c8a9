package dev.piecewise.runner;

/** What came of one test. */
record Outcome(String name, Verdict verdict, String detail) {
  enum Verdict {
    PASSED,
    FAILED,
    SKIPPED,
    /** Something else took its cores, so a pass may have shown nothing. */
    STARVED,
    /** The last three are those of a known issue. None fails a run, since some depend on a race. */
    FAILS_AS_EXPECTED,
    PASSED_UNEXPECTEDLY,
    COULD_NOT_TELL;

    @Override
    public String toString() {
      return name().replace('_', ' ');
    }
  }
}
