package dev.piecewise.gate;

/** How a run of checks ends. */
public enum Ending {
  HELD(0),
  FAILED(1),
  BAD_INPUT(2),
  INCONCLUSIVE(3);

  private final int exitCode;

  Ending(int exitCode) {
    this.exitCode = exitCode;
  }

  public int exitCode() {
    return exitCode;
  }
}
