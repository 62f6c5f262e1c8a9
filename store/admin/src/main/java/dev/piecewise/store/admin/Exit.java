package dev.piecewise.store.admin;

import java.util.function.Supplier;

/** The exit codes of every verb. Thrown, it ends the verb with one clear sentence. */
public final class Exit extends RuntimeException {
  public static final int HELD = 0;
  public static final int FAILED = 1;
  public static final int BAD_INPUT = 2;
  public static final int INCONCLUSIVE = 3;

  private final int code;

  public Exit(int code, String sentence) {
    super(sentence);
    this.code = code;
  }

  /** Makes a value from the user's input, and ends the verb if its maker rejects that input. */
  public static <T> T onBadInput(Supplier<T> maker) {
    try {
      return maker.get();
    } catch (IllegalArgumentException rejection) {
      throw new Exit(BAD_INPUT, rejection.getMessage() + ".");
    }
  }

  public int code() {
    return code;
  }
}
