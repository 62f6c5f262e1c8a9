package dev.piecewise.checker.conform;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.UnexpectedInput;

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

  /** Follows an entry. A promise that is broken meanwhile counts, even if the model catches it. */
  static void onBrokenPromise(RecordedStep entry, Runnable following) {
    try {
      BrokenPromise.despiteCatching(
          () -> {
            following.run();
            return null;
          });
    } catch (BrokenPromise broken) {
      String culprit = broken instanceof UnexpectedInput ? "sender" : "model";
      throw new ConformanceViolation(
          entry, "The %s broke a promise: %s.".formatted(culprit, broken.getMessage()));
    }
  }
}
