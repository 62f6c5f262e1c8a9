package dev.piecewise.store.contracts.ops;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import java.math.BigDecimal;
import java.math.RoundingMode;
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
  private static final BigDecimal LARGEST = BigDecimal.valueOf(Double.MAX_VALUE);

  private Floats() {}

  /** Empty for anything but a decimal number in range, with or without an exponent. */
  public static Optional<BigDecimal> parse(Bytes text) {
    if (text.length() > MAX_TEXT_BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(new BigDecimal(new String(text.unwrap(), ISO_8859_1)))
          .filter(number -> Math.abs((long) number.scale()) <= MAX_SCALE && isInRange(number));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  static boolean isInRange(BigDecimal number) {
    return number.abs().compareTo(LARGEST) <= 0;
  }

  static Bytes format(BigDecimal number) {
    // stripTrailingZeros would divide the number once for each of up to 325 zeros.
    String text = number.setScale(PLACES, RoundingMode.HALF_EVEN).toPlainString();
    int end = text.length();
    while (text.charAt(end - 1) == '0') {
      end--;
    }
    return Bytes.of(text.substring(0, text.charAt(end - 1) == '.' ? end - 1 : end));
  }
}
