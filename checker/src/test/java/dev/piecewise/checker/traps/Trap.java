package dev.piecewise.checker.traps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.View;
import dev.piecewise.checker.Violation;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** What the tests of docs/soundness.md share. Each verdict is asked with and without reductions. */
abstract class Trap {
  @TempDir Path traces;

  static Check check(Piece piece) {
    return Check.named("trap").of(piece).faults(Faults.reordering());
  }

  static Check crashingOnce(Check check, int node, Crash crash) {
    return check
        .faults(check.faults().crashing(crash).onNodes(node))
        .search(Search.exhaustive(Bounds.standard().crashes(1).damagedDisks(1)));
  }

  static List<String> heard(View view, Ref<String> address) {
    Toy toy = view.at(address, Toy.class);
    return toy == null ? List.of() : toy.heard;
  }

  static void assertRefused(Plan plan, String reason) {
    assertThatThrownBy(plan::verify)
        .isInstanceOf(CompositionError.class)
        .hasMessageContaining(reason);
  }

  final Options options() {
    return Options.standard().threads(1).traces(traces);
  }

  final Result assertHolds(Check check) {
    ends(check, false, Verdict.EXHAUSTED);
    return ends(check, true, Verdict.EXHAUSTED);
  }

  final Result assertBreaks(Check check, Violation.Kind kind) {
    breaks(check, false, kind);
    return breaks(check, true, kind);
  }

  final void assertNeverReaches(Check check) {
    for (boolean reductions : List.of(false, true)) {
      assertThat(ends(check, reductions, Verdict.INCONCLUSIVE).summary()).contains("never reaches");
    }
  }

  private Result breaks(Check check, boolean reductions, Violation.Kind kind) {
    Result result = ends(check, reductions, Verdict.VIOLATED);
    assertThat(result.violation().orElseThrow().kind()).as(result.report()).isEqualTo(kind);
    result
        .trace()
        .map(check::replay)
        .ifPresent(
            replay ->
                assertThat(replay.outcome())
                    .as(replay.report())
                    .isEqualTo(Replay.Outcome.RECURRED));
    return result;
  }

  private Result ends(Check check, boolean reductions, Verdict verdict) {
    Result result = check.run(options().reductions(reductions));
    assertThat(result.verdict())
        .as("with reductions %s: %s", reductions, result.report())
        .isEqualTo(verdict);
    return result;
  }
}
