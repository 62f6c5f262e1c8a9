package dev.piecewise.runtime;

/** A node cannot start. The message is one sentence for its operator. */
public final class StartRefused extends RuntimeException {
  public StartRefused(String sentence) {
    super(sentence);
  }

  public StartRefused(String sentence, Throwable cause) {
    super(sentence, cause);
  }
}
