package dev.piecewise.audit.operator;

import dev.piecewise.audit.history.Violation;

/** A broken promise that ends a run. Its history is still checked, and may show the cause. */
public final class FatalViolation extends RuntimeException {
  private final Violation.Kind kind;

  public FatalViolation(Violation.Kind kind, String sentence) {
    super(sentence);
    this.kind = kind;
  }

  public Violation violation() {
    return new Violation(kind, getMessage());
  }
}
