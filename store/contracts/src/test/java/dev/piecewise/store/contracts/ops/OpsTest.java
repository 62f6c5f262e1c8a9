package dev.piecewise.store.contracts.ops;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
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
        .isEqualTo(new OpEvaluator.FailedAt(2, OpFailure.CONDITION));
    assertThat(run(new Op.Add(KEY, Long.MIN_VALUE), new Op.Increment(KEY, -1)))
        .isEqualTo(new OpEvaluator.FailedAt(1, OpFailure.OVERFLOW));
    assertThat(run(new Op.Append(KEY, KEY), new Op.Add(KEY, 1)))
        .isEqualTo(new OpEvaluator.FailedAt(1, OpFailure.NOT_AN_INTEGER));
  }

  @Test
  void aListDoesWhatItsOperationsDoOneByOne() {
    Bytes one = Bytes.of("1");
    List<Op> any =
        List.of(
            new Op.Append(KEY, one),
            new Op.Append(KEY, one),
            new Op.Append(KEY, Bytes.EMPTY),
            new Op.Get(KEY),
            new Op.Length(KEY),
            new Op.Exists(KEY),
            new Op.Version(KEY),
            new Op.Set(KEY, one),
            new Op.SetIfAbsent(KEY, one),
            new Op.SetIfPresent(KEY, one),
            new Op.Delete(KEY),
            new Op.Increment(KEY, 1),
            new Op.Add(KEY, 1),
            new Op.IfEquals(KEY, Bytes.of("11")),
            new Op.IfPresent(KEY),
            new Op.IfAbsent(KEY),
            new Op.IfVersion(KEY, 2));
    var random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      List<Op> ops = random.ints(6, 0, any.size()).mapToObj(any::get).toList();
      assertThat(OpEvaluator.run(ops, _ -> VersionedValue.ABSENT))
          .as("%s", ops)
          .isEqualTo(oneByOne(ops));
    }
  }

  private static OpEvaluator.Run oneByOne(List<Op> ops) {
    VersionedValue versionedValue = VersionedValue.ABSENT;
    var results = new ArrayList<OpResult>();
    for (Op op : ops) {
      switch (OpEvaluator.apply(op, versionedValue)) {
        case OpEvaluator.Failed(OpFailure why) -> {
          return new OpEvaluator.FailedAt(results.size(), why);
        }
        case OpEvaluator.Held(VersionedValue after, OpResult opResult) -> {
          versionedValue = after;
          results.add(opResult);
        }
      }
    }
    return new OpEvaluator.AllHeld(
        results,
        new TreeMap<>(
            versionedValue.equals(VersionedValue.ABSENT) ? Map.of() : Map.of(KEY, versionedValue)));
  }

  @Test
  void aKeyThatCameAndWentWasTouchedButAnIdleDeleteTouchesNothing() {
    assertThat(run(new Op.Set(KEY, KEY), new Op.Delete(KEY), new Op.IfVersion(KEY, 0)))
        .isEqualTo(new OpEvaluator.FailedAt(2, OpFailure.CONDITION));
    assertThat(run(new Op.Delete(KEY), new Op.IfVersion(KEY, 0)))
        .isInstanceOf(OpEvaluator.AllHeld.class);
  }

  private static OpEvaluator.Run run(Op... ops) {
    return OpEvaluator.run(List.of(ops), _ -> VersionedValue.ABSENT);
  }

  private static int slot(String key) {
    return Slots.of(Bytes.of(key));
  }
}
