package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.OptionalLong;

/** Signed 64-bit integers as text, in the one spelling that Redis accepts. */
public final class Decimal {
  private Decimal() {}

  public static Bytes format(long number) {
    return Bytes.of(Long.toString(number));
  }

  /** Empty for a plus sign, a leading zero, "-0", spaces, or a number out of range. */
  public static OptionalLong parse(Bytes text) {
    int length = text.length();
    boolean negative = length > 0 && text.at(0) == '-';
    int first = negative ? 1 : 0;
    if (length == first || (text.at(first) == '0' && length > 1)) {
      return OptionalLong.empty();
    }
    // Summed below zero, where there is room for one more.
    long limit = negative ? Long.MIN_VALUE : -Long.MAX_VALUE;
    long sum = 0;
    for (int index = first; index < length; index++) {
      int digit = text.at(index) - '0';
      if (digit < 0 || digit > 9 || sum < limit / 10 || sum * 10 < limit + digit) {
        return OptionalLong.empty();
      }
      sum = sum * 10 - digit;
    }
    return OptionalLong.of(negative ? sum : -sum);
  }
}
