package dev.piecewise.checker.conform;

/** The recording shows something that the model does not allow. */
public final class ConformanceViolation extends RuntimeException {
  private final transient RecordedStep recordedStep;

  ConformanceViolation(RecordedStep recordedStep, String why) {
    super(why);
    this.recordedStep = recordedStep;
  }

  public RecordedStep entry() {
    return recordedStep;
  }
}
