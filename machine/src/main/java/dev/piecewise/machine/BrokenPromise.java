package dev.piecewise.machine;

import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * An assertion failed. The message says what was promised. In a check it counts from when it is
 * made, whatever catches it.
 */
public class BrokenPromise extends RuntimeException {
  /** Holds the first one of the innermost {@link #despiteCatching}. Null on a node's threads. */
  private static final ThreadLocal<BrokenPromise[]> FIRST = new ThreadLocal<>();

  @SuppressWarnings("this-escape") // It is only thrown, and not before the code has returned.
  public BrokenPromise(String promise) {
    super(promise);
    BrokenPromise[] first = FIRST.get();
    if (first != null && first[0] == null && !isMadeInAdvance()) {
      first[0] = this;
    }
  }

  /**
   * For the checker's own use: runs code, and throws the first promise that it broke and caught.
   */
  public static <T> T despiteCatching(Supplier<T> code) {
    BrokenPromise[] first = FIRST.get();
    if (first == null) {
      first = new BrokenPromise[1];
      FIRST.set(first);
    }
    BrokenPromise outer = first[0];
    first[0] = null;
    try {
      T value = code.get();
      if (first[0] != null) {
        throw first[0];
      }
      return value;
    } finally {
      first[0] = outer;
    }
  }

  private boolean isMadeInAdvance() {
    return Stream.of(super.getStackTrace()).anyMatch(it -> it.getMethodName().equals("<clinit>"));
  }
}
