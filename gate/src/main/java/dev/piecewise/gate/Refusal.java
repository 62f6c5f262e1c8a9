package dev.piecewise.gate;

/** Ends a run of checks with one sentence, in place of a verdict. */
public final class Refusal extends RuntimeException {
  private final Ending ending;

  Refusal(Ending ending, String sentence) {
    super(sentence);
    this.ending = ending;
  }

  public Ending ending() {
    return ending;
  }
}
