package dev.piecewise.store.contracts.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Failure;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Result;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The model and the participant share the judge, so no refinement check can find fault with it. */
class JudgeTest {
  private static final Bytes KEY = Bytes.of("key");
  private static final int KEPT = 1;

  private record Watch(long version, long generation, boolean touched) {}

  @Test
  void inEveryHistoryAWatchFailsJustIfTouchedAndIsRefusedOnlyIfOldAndAbsent() {
    explore(Judge.first(KEPT), Cell.ABSENT, null, 9);
  }

  @Test
  void aPartThatReadsOrWritesTooMuchIsDeclined() {
    Cell large = Cell.ABSENT.holding(Bytes.wrap(new byte[Meaning.MAX_VALUE_BYTES]));
    List<Op> reads = Collections.nCopies(10, new Op.Get(KEY));
    assertThat(vote(Judge.first(KEPT), large, reads))
        .isEqualTo(new Vote.Declined(8, Failure.TOO_LONG));
    List<Op> appends =
        IntStream.range(0, 17)
            .<Op>mapToObj(n -> new Op.Append(Bytes.ofLong(n), Bytes.EMPTY))
            .toList();
    assertThat(vote(Judge.first(KEPT), large, appends))
        .isEqualTo(new Vote.Declined(16, Failure.TOO_LONG));
  }

  /** Tries every sequence of watching, setting, deleting, aging and forgetting. */
  private static void explore(Judge judge, Cell cell, Watch watch, int steps) {
    if (watch != null) {
      Vote vote = vote(judge, cell, List.of(new Op.IfVersion(KEY, watch.version())));
      boolean passes = vote instanceof Vote.Yes;
      boolean excused = !cell.isPresent() && judge.generation() > watch.generation() + KEPT;
      assertThat(passes).isEqualTo(!watch.touched() && !excused);
      assertThat(vote instanceof Vote.Declined ? watch.touched() : passes || excused).isTrue();
    }
    if (steps == 0) {
      return;
    }
    if (watch == null) {
      var yes = (Vote.Yes) vote(judge, cell, List.of(new Op.Version(KEY)));
      long version = ((Result.Count) yes.results().getFirst()).number();
      explore(judge, cell, new Watch(version, judge.generation(), false), steps - 1);
    }
    for (Op op : List.of(new Op.Set(KEY, KEY), new Op.Delete(KEY))) {
      Cell written = judge.writes(Part.of(op), _ -> cell).get(KEY);
      if (written != null) {
        Watch touched = watch == null ? null : new Watch(watch.version(), watch.generation(), true);
        explore(judge, written, touched, steps - 1);
      }
    }
    explore(judge.older(), cell, watch, steps - 1);
    if (judge.mayForget(cell)) {
      explore(judge, Cell.ABSENT, watch, steps - 1);
    }
  }

  private static Vote vote(Judge judge, Cell cell, List<Op> ops) {
    return judge.vote(new Part(Optional.empty(), ops), _ -> cell, _ -> Optional.empty());
  }
}
