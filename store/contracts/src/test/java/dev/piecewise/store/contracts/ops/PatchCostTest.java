package dev.piecewise.store.contracts.ops;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A patched value is built only for somebody who needs its bytes. */
class PatchCostTest {
  private static final int LAST_BYTE = OpEvaluator.MAX_VALUE_BYTES - 1;
  private static final Bytes KEY = Bytes.of("key");
  private static final Bytes ONE = Bytes.of("1");

  @Test
  void aVoteBuildsNoneOfTheValuesThatItsPartWouldWrite() {
    List<Op> ops =
        IntStream.range(0, 200)
            .<Op>mapToObj(number -> new Op.SetRange(Bytes.of("k" + number), LAST_BYTE, ONE))
            .toList();
    var part = new Subtransaction(Optional.empty(), ops);

    long before = allocatedBytes();
    Vote vote =
        VoteEvaluator.first(1).vote(part, _ -> VersionedValue.ABSENT, _ -> Optional.empty());

    assertThat(allocatedBytes() - before).isLessThan(16 << 20);
    assertThat(vote).isEqualTo(new Vote.Declined(199, OpFailure.TOO_LONG));
  }

  @Test
  void aValueThatIsTooLongForANumberIsNotBuiltToFindThatOut() {
    var overlay = new TransactionOverlay(_ -> VersionedValue.ABSENT);
    long before = allocatedBytes();
    for (int count = 0; count < 200; count++) {
      overlay.apply(new Op.SetRange(KEY, LAST_BYTE, ONE));
      assertThat(overlay.apply(new Op.Increment(KEY, 1)))
          .isEqualTo(new OpEvaluator.Failed(OpFailure.NOT_AN_INTEGER));
      assertThat(overlay.apply(new Op.IncrementFloat(KEY, ONE)))
          .isEqualTo(new OpEvaluator.Failed(OpFailure.NOT_A_FLOAT));
    }
    assertThat(allocatedBytes() - before).isLessThan(50 << 20);
  }

  @Test
  void patchesThatCoverEachOtherReadAsAnArrayWould() {
    var random = new Random(1);
    for (int trial = 0; trial < 2_000; trial++) {
      byte[] expected = anyBytes(random);
      VersionedValue stored = VersionedValue.ABSENT.holding(Bytes.wrap(expected));
      var overlay = new TransactionOverlay(_ -> stored);
      for (int step = 0; step < 10; step++) {
        byte[] patch = anyBytes(random);
        boolean appends = random.nextInt(4) == 0;
        int offset = appends ? expected.length : random.nextInt(24);
        overlay.apply(
            appends
                ? new Op.Append(KEY, Bytes.wrap(patch))
                : new Op.SetRange(KEY, offset, Bytes.wrap(patch)));
        expected = Arrays.copyOf(expected, Math.max(expected.length, offset + patch.length));
        System.arraycopy(patch, 0, expected, offset, patch.length);

        int first = random.nextInt(expected.length);
        int last = random.nextInt(first, expected.length);
        var read = (OpEvaluator.Held) overlay.apply(new Op.GetRange(KEY, first, last));
        assertThat(read.result())
            .isEqualTo(
                new OpResult.Value(Optional.of(Bytes.wrap(expected).slice(first, last + 1))));
      }
    }
  }

  private static byte[] anyBytes(Random random) {
    var bytes = new byte[random.nextInt(1, 8)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
