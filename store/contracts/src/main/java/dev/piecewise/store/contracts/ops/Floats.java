package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Optional;

/**
 * The numbers of INCRBYFLOAT, as text. They have the range of a double, but are decimal, so that
 * sums are exact to the 17 places that Redis prints.
 */
public final class Floats {
  private static final int PLACES = 17;

  /** With the next, this bounds the work of one sum. */
  static final int MAX_TEXT_BYTES = 512;

  private static final int MAX_SCALE = 1_024;
  private static final DecimalDigits LARGEST =
      DecimalDigits.parse(Bytes.of("1.7976931348623157e308"), MAX_SCALE).orElseThrow();

  private Floats() {}

  public static boolean isNumber(Bytes text) {
    return parse(text).isPresent();
  }

  /** Empty for anything but a decimal number in range, with or without an exponent. */
  static Optional<DecimalDigits> parse(Bytes text) {
    return text.length() > MAX_TEXT_BYTES
        ? Optional.empty()
        : DecimalDigits.parse(text, MAX_SCALE).filter(Floats::isInRange);
  }

  static boolean isInRange(DecimalDigits number) {
    return !number.exceeds(LARGEST);
  }

  static Bytes format(DecimalDigits number) {
    return number.roundedTo(PLACES).text();
  }
}
