package dev.piecewise.store.contracts.ops;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpsTest {
  private static final Bytes KEY = Bytes.of("key");

  @Test
  void slotsAreThoseOfRedisCluster() {
    assertThat(slot("123456789")).isEqualTo(0x31c3);
    assertThat(slot("foo")).isEqualTo(12182);
    assertThat(slot("a{foo}{bar}")).isEqualTo(slot("foo"));
    assertThat(slot("foo{{bar}}zap")).isEqualTo(slot("{bar"));
    assertThat(slot("foo{}{bar}")).isEqualTo(8363);
  }

  @Test
  void anIntegerHasOneSpelling() {
    for (long number : List.of(0L, 7L, -10L, Long.MIN_VALUE, Long.MAX_VALUE)) {
      assertThat(Decimal.parse(Decimal.format(number))).hasValue(number);
    }
    assertThat(
            List.of("", "-", "-0", "+1", "01", " 1", "9223372036854775808", "-9223372036854775809"))
        .allSatisfy(text -> assertThat(Decimal.parse(Bytes.of(text))).isEmpty());
  }

  @Test
  void anOperationSeesTheWritesBeforeIt() {
    assertThat(run(new Op.Add(KEY, 5), new Op.Add(KEY, -5, 0), new Op.Add(KEY, -1, 0)))
        .isEqualTo(new Meaning.FailedAt(2, Failure.CONDITION));
    assertThat(run(new Op.Add(KEY, Long.MIN_VALUE), new Op.Increment(KEY, -1)))
        .isEqualTo(new Meaning.FailedAt(1, Failure.OVERFLOW));
    assertThat(run(new Op.Append(KEY, KEY), new Op.Add(KEY, 1)))
        .isEqualTo(new Meaning.FailedAt(1, Failure.NOT_AN_INTEGER));
  }

  @Test
  void aKeyThatCameAndWentWasTouchedButAnIdleDeleteTouchesNothing() {
    assertThat(run(new Op.Set(KEY, KEY), new Op.Delete(KEY), new Op.IfVersion(KEY, 0)))
        .isEqualTo(new Meaning.FailedAt(2, Failure.CONDITION));
    assertThat(run(new Op.Delete(KEY), new Op.IfVersion(KEY, 0)))
        .isInstanceOf(Meaning.AllHeld.class);
  }

  private static Meaning.Run run(Op... ops) {
    return Meaning.run(List.of(ops), _ -> Cell.ABSENT);
  }

  private static int slot(String key) {
    return Slots.of(Bytes.of(key));
  }
}
