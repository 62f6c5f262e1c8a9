package dev.piecewise.store.contracts.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.piecewise.machine.Bytes;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** B375. */
class DecimalDigitsTest {
  private static final List<String> PARTS =
      List.of(
          ("- + . . 0 0 1 2 5 9 37 x e E e- e-18 e-17 e308 e1024 e-1024 00000000000000000 "
                  + "99999999999999999 1.7976931348623157 4294967296")
              .split(" ", -1));

  /** Earlier releases add with BigDecimal, and replicas must agree. */
  @Test
  void everySumIsThatOfBigDecimal() {
    var random = new SplittableRandom(0);
    String previous = "0";
    for (int trial = 0; trial < 300_000; trial++) {
      var text = new StringBuilder(random.nextInt(3) == 0 ? "-" : "");
      random.ints(random.nextInt(6), 0, PARTS.size()).forEach(it -> text.append(PARTS.get(it)));
      String next = text.toString();
      assertThat(Floats.isNumber(Bytes.of(next))).as(next).isEqualTo(exact(next).isPresent());
      if (exact(next).isPresent()) {
        BigDecimal sum = new BigDecimal(previous).add(new BigDecimal(next));
        String expected =
            isInRange(sum)
                ? sum.setScale(17, RoundingMode.HALF_EVEN).stripTrailingZeros().toPlainString()
                : "overflow";
        assertThat(add(previous, next)).as("%s + %s", previous, next).isEqualTo(expected);
        previous = next;
      }
    }
  }

  /** Memory stands for time, which no test measures. */
  @Test
  void aLongSumTakesLittleWork() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    String number = "7".repeat(300);
    add(number, number);
    long before = threads.getCurrentThreadAllocatedBytes();
    add(number, number);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(6_000);
  }

  private static String add(String stored, String delta) {
    var value = VersionedValue.ABSENT.holding(Bytes.of(stored));
    return OpEvaluator.apply(new Op.IncrementFloat(Bytes.EMPTY, Bytes.of(delta)), value)
            instanceof OpEvaluator.Held held
        ? held.after().value().orElseThrow().utf8()
        : "overflow";
  }

  private static Optional<BigDecimal> exact(String text) {
    try {
      return Optional.of(new BigDecimal(text))
          .filter(number -> Math.abs((long) number.scale()) <= 1_024 && isInRange(number));
    } catch (NumberFormatException _) {
      return Optional.empty();
    }
  }

  private static boolean isInRange(BigDecimal number) {
    return number.abs().compareTo(BigDecimal.valueOf(Double.MAX_VALUE)) <= 0;
  }
}
