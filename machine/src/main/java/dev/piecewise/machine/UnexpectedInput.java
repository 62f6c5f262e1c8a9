package dev.piecewise.machine;

/** A message broke the receiver's contract, which is its sender's fault. */
public final class UnexpectedInput extends BrokenPromise {
  public UnexpectedInput(String promise) {
    super(promise);
  }
}
