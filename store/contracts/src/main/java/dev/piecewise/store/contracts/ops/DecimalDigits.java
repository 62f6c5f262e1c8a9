package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Arrays;
import java.util.Optional;

/**
 * An exact decimal number, for which every step takes time in proportion to its digits. BigDecimal
 * converts to binary and back, which takes their square.
 */
final class DecimalDigits {
  static final DecimalDigits ZERO = new DecimalDigits(false, new byte[0], 0);

  private static final int HUGE_EXPONENT = 1_000_000;

  private final boolean isNegative;

  /** The least significant first, with no zero at either end. */
  private final byte[] digits;

  /** The power of ten of the first. */
  private final int lowest;

  private DecimalDigits(boolean isNegative, byte[] padded, int lowest) {
    int from = 0;
    int to = padded.length;
    while (to > 0 && padded[to - 1] == 0) {
      to--;
    }
    while (from < to && padded[from] == 0) {
      from++;
    }
    this.isNegative = isNegative && to > 0;
    this.digits = Arrays.copyOfRange(padded, from, to);
    this.lowest = to > 0 ? lowest + from : 0;
  }

  /** Takes what BigDecimal takes, if its last digit is within so many places of the units. */
  static Optional<DecimalDigits> parse(Bytes bytes, int maxScale) {
    byte[] text = bytes.unwrap();
    var digits = new byte[text.length];
    int free = digits.length;
    int point = -1;
    int at = afterSign(text, 0);
    for (; at < text.length && text[at] != 'e' && text[at] != 'E'; at++) {
      if (isDigit(text[at])) {
        digits[--free] = (byte) (text[at] - '0');
      } else if (text[at] == '.' && point < 0) {
        point = at;
      } else {
        return Optional.empty();
      }
    }
    int last =
        (at < text.length ? exponentFrom(text, at + 1) : 0) - (point < 0 ? 0 : at - point - 1);
    return free == digits.length || Math.abs(last) > maxScale
        ? Optional.empty()
        : Optional.of(new DecimalDigits(text[0] == '-', digits, last - free));
  }

  /** One that is malformed counts as huge. */
  private static int exponentFrom(byte[] text, int from) {
    int at = afterSign(text, from);
    if (at == text.length) {
      return HUGE_EXPONENT;
    }
    int exponent = 0;
    for (; at < text.length && exponent < HUGE_EXPONENT; at++) {
      exponent = isDigit(text[at]) ? 10 * exponent + text[at] - '0' : HUGE_EXPONENT;
    }
    return text[from] == '-' ? -exponent : exponent;
  }

  private static int afterSign(byte[] text, int at) {
    return at < text.length && (text[at] == '+' || text[at] == '-') ? at + 1 : at;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  DecimalDigits plus(DecimalDigits other) {
    if (other.exceeds(this)) {
      return other.plus(this);
    }
    int from = Math.min(lowest, other.lowest);
    int sign = isNegative == other.isNegative ? 1 : -1;
    var sum = new byte[end() + 1 - from];
    System.arraycopy(digits, 0, sum, lowest - from, digits.length);
    int carry = 0;
    for (int power = other.lowest; power < other.end() || carry != 0; power++) {
      int digit = sum[power - from] + sign * other.digitAt(power) + carry;
      carry = digit < 0 ? -1 : digit / 10;
      sum[power - from] = (byte) (digit - 10 * carry);
    }
    return new DecimalDigits(isNegative, sum, from);
  }

  /** Compares the magnitudes. */
  boolean exceeds(DecimalDigits other) {
    if (digits.length == 0 || other.digits.length == 0) {
      return digits.length > 0;
    }
    int power = Math.max(end(), other.end());
    while (power > lowest && digitAt(power) == other.digitAt(power)) {
      power--;
    }
    return digitAt(power) > other.digitAt(power);
  }

  /** A half goes to the even neighbour. */
  DecimalDigits roundedTo(int places) {
    if (lowest >= -places) {
      return this;
    }
    byte[] kept =
        Arrays.copyOfRange(digits, Math.min(-places - lowest, digits.length), digits.length);
    var truncated = new DecimalDigits(isNegative, kept, -places);
    int next = digitAt(-places - 1);
    boolean isHalf = next == 5 && lowest == -places - 1;
    boolean goesUp = isHalf ? digitAt(-places) % 2 == 1 : next >= 5;
    return goesUp
        ? truncated.plus(new DecimalDigits(isNegative, new byte[] {1}, -places))
        : truncated;
  }

  /** With no exponent, and no needless zero or point. */
  Bytes text() {
    int from = Math.min(lowest, 0);
    int to = Math.max(end(), 1);
    var text = new byte[to - from + (isNegative ? 1 : 0) + (from < 0 ? 1 : 0)];
    int at = 0;
    if (isNegative) {
      text[at++] = '-';
    }
    for (int power = to - 1; power >= from; power--) {
      if (power == -1) {
        text[at++] = '.';
      }
      text[at++] = (byte) ('0' + digitAt(power));
    }
    return Bytes.wrap(text);
  }

  private int end() {
    return lowest + digits.length;
  }

  private int digitAt(int power) {
    return power >= lowest && power < end() ? digits[power - lowest] : 0;
  }
}
