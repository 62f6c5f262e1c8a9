package dev.piecewise.machine;

/** An assertion failed. The message says what was promised. */
public class BrokenPromise extends RuntimeException {
  public BrokenPromise(String promise) {
    super(promise);
  }
}
