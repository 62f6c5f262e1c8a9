package dev.piecewise.store.contracts.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The model and the participant share the judge, so no refinement check can find fault with it. */
class VoteEvaluatorTest {
  private static final Bytes KEY = Bytes.of("key");
  private static final int KEPT = 1;

  private record Watch(long version, long generation, boolean touched) {}

  @Test
  void inEveryHistoryAWatchFailsJustIfTouchedAndIsRefusedOnlyIfOldAndAbsent() {
    explore(VoteEvaluator.first(KEPT), VersionedValue.ABSENT, null, 9);
  }

  @Test
  void aPartThatReadsOrWritesTooMuchIsDeclined() {
    VersionedValue large =
        VersionedValue.ABSENT.holding(Bytes.wrap(new byte[OpEvaluator.MAX_VALUE_BYTES]));
    List<Op> reads = Collections.nCopies(10, new Op.Get(KEY));
    assertThat(vote(VoteEvaluator.first(KEPT), large, reads))
        .isEqualTo(new Vote.Declined(8, OpFailure.TOO_LONG));
    List<Op> appends =
        IntStream.range(0, 17)
            .<Op>mapToObj(n -> new Op.Append(Bytes.ofLong(n), Bytes.EMPTY))
            .toList();
    assertThat(vote(VoteEvaluator.first(KEPT), large, appends))
        .isEqualTo(new Vote.Declined(16, OpFailure.TOO_LONG));
  }

  /** Tries every sequence of watching, setting, deleting, aging and forgetting. */
  private static void explore(
      VoteEvaluator voteEvaluator, VersionedValue versionedValue, Watch watch, int steps) {
    if (watch != null) {
      Vote vote =
          vote(voteEvaluator, versionedValue, List.of(new Op.IfVersion(KEY, watch.version())));
      boolean passes = vote instanceof Vote.Yes;
      boolean excused =
          !versionedValue.isPresent() && voteEvaluator.generation() > watch.generation() + KEPT;
      assertThat(passes).isEqualTo(!watch.touched() && !excused);
      assertThat(vote instanceof Vote.Declined ? watch.touched() : passes || excused).isTrue();
    }
    if (steps == 0) {
      return;
    }
    if (watch == null) {
      var yes = (Vote.Yes) vote(voteEvaluator, versionedValue, List.of(new Op.Version(KEY)));
      long version = ((OpResult.Count) yes.results().getFirst()).number();
      explore(
          voteEvaluator,
          versionedValue,
          new Watch(version, voteEvaluator.generation(), false),
          steps - 1);
    }
    for (Op op : List.of(new Op.Set(KEY, KEY), new Op.Delete(KEY))) {
      VersionedValue written =
          voteEvaluator.writes(Subtransaction.of(op), _ -> versionedValue).get(KEY);
      if (written != null) {
        Watch touched = watch == null ? null : new Watch(watch.version(), watch.generation(), true);
        explore(voteEvaluator, written, touched, steps - 1);
      }
    }
    explore(voteEvaluator.older(), versionedValue, watch, steps - 1);
    if (voteEvaluator.mayForget(versionedValue)) {
      explore(voteEvaluator, VersionedValue.ABSENT, watch, steps - 1);
    }
  }

  private static Vote vote(
      VoteEvaluator voteEvaluator, VersionedValue versionedValue, List<Op> ops) {
    return voteEvaluator.vote(
        new Subtransaction(Optional.empty(), ops), _ -> versionedValue, _ -> Optional.empty());
  }
}
