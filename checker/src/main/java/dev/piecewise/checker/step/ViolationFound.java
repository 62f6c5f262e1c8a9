package dev.piecewise.checker.step;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.agent.Finding;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.UnexpectedInput;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Carries a violation from where it is noticed to the search. */
public final class ViolationFound extends RuntimeException {
  private static final int FRAMES_SHOWN = 6;
  private static final Pattern IDENTITY = Pattern.compile("[\\w;]@(\\.{3}|\\p{XDigit}{5})");
  private static final String NOT_DETERMINISTIC = " is not deterministic: ";

  public final transient Violation violation;

  /** Whether the blame belongs to whoever sent the message that was being handled. */
  public final boolean ofSender;

  public ViolationFound(Kind kind, String promise, String blames, String detail) {
    this(new Violation(kind, promise, blames, detail), false);
  }

  public ViolationFound(Violation violation, boolean ofSender) {
    super(violation.headline(), null, false, false);
    this.violation = violation;
    this.ofSender = ofSender;
  }

  /**
   * What it means that the agent saw a user's code do something that rests on the JVM. That
   * explains whatever else went wrong, unless it merely put an object into the text of a failure.
   *
   * @param other what else went wrong in the same call, or null
   */
  public static ViolationFound nondeterministic(
      Finding finding, String handler, String piece, ViolationFound other) {
    if (other != null
        && finding.printsIdentity()
        && IDENTITY.matcher(other.violation.promise() + other.violation.detail()).find()) {
      return other;
    }
    return new ViolationFound(
        Kind.NONDETERMINISM, handler + NOT_DETERMINISTIC + finding.what(), piece, finding.detail());
  }

  static ViolationFound seesHashOrder(String code, String piece) {
    return new ViolationFound(
        Kind.NONDETERMINISM,
        code + " is not deterministic",
        piece,
        "What it does depends on the order of a hash set or map. Use a TreeMap, a TreeSet or a"
            + " list.");
  }

  boolean isFinding() {
    return violation.kind() == Kind.NONDETERMINISM
        && violation.promise().contains(NOT_DETERMINISTIC);
  }

  /** What it means that a user's code threw. */
  public static ViolationFound thrown(Throwable thrown, String handler, String piece) {
    return switch (thrown) {
      case ViolationFound violationFound -> violationFound;
      case BrokenPromise broken ->
          new ViolationFound(
              new Violation(
                  Kind.ASSERTION,
                  String.valueOf(broken.getMessage()),
                  piece,
                  "in " + handler + frames(thrown, 1)),
              broken instanceof UnexpectedInput);
      case CannotCopy cannot ->
          new ViolationFound(
              Kind.NONDETERMINISM,
              handler + " has state that cannot be copied",
              piece,
              cannot.getMessage());
      default ->
          new ViolationFound(
              Kind.EXCEPTION,
              handler + " throws " + thrown.getClass().getSimpleName(),
              piece,
              thrown + frames(thrown, FRAMES_SHOWN));
    };
  }

  private static String frames(Throwable thrown, int most) {
    return Stream.of(thrown.getStackTrace())
        .filter(frame -> !frame.getClassName().equals(Require.class.getName()))
        .limit(most)
        .map(frame -> "\n  at " + frame)
        .collect(Collectors.joining());
  }
}
