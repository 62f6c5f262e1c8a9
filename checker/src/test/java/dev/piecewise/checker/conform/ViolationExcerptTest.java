package dev.piecewise.checker.conform;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.conform.ConformanceResult.Verdict;
import dev.piecewise.checker.conform.RecordedStep.Kind;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A till skips a number, and its model holds something besides its count. */
class ViolationExcerptTest {
  private static final Ref<String> TILL = Interface.of("till", String.class).at(0);
  private static final Ref<Integer> SHOPPER = Interface.of("shopper", Integer.class).at(1);
  private static final Boundary BOUNDARY =
      new Boundary(TILL.face(), List.of(TILL.face(), SHOPPER.face()));

  static final class Till implements SharedModel<String> {
    private final Object held;
    private final String picture;
    private int total;

    Till(Object held) {
      this.held = held;
      picture = String.valueOf(held instanceof Map<?, ?> map ? new TreeMap<>(map) : null);
    }

    @Override
    public void receive(String word, Context context) {
      boolean intact =
          !(held instanceof Map<?, ?> map) || picture.equals(new TreeMap<>(map).toString());
      context.send(SHOPPER, intact ? ++total : -1);
    }

    @Override
    public void offer(Actions actions) {}

    @Override
    public void crashed(int node, Crash crash) {}
  }

  @TempDir Path folder;

  @Test
  void aLateOneReplaysThoughTheModelHasBeenCopied() throws IOException {
    for (Object held :
        List.of(
            new HashMap<>(Map.of(1, 2, 3, 4)),
            new HashSet<>(Set.of(1, 2)),
            Map.of(1, 2, 3, 4),
            Set.of(1, 2, 3))) {
      assertReplays(held, 150);
    }
  }

  @Test
  void soDoesOneWithAnEnumMap() throws IOException {
    assertReplays(new EnumMap<Crash, Integer>(Crash.class), 5);
    assertReplays(new EnumMap<>(Map.of(Crash.INTACT_DISK, 1)), 5);
  }

  @Test
  void aViolationIsReportedThoughItsModelCannotBeWritten() {
    ConformanceResult finding = findingOf(new TreeSet<>(Comparator.comparing(String::length)), 5);
    assertThat(finding.excerpt()).isEmpty();
    assertThat(finding.detail()).contains("can send only", "There is no excerpt");
  }

  private void assertReplays(Object held, int skipped) throws IOException {
    Path file = findingOf(held, skipped).excerpt().orElseThrow();
    var replayed = ViolationExcerpt.replay(file, List.of(Till.class.getPackageName()));
    assertThat(replayed.violation().orElseThrow().entry().message()).isEqualTo(skipped + 1);
  }

  private ConformanceResult findingOf(Object held, int skipped) {
    RecordingPartition all =
        (_, sink) -> {
          var follower = new SearchingValidator("till", BOUNDARY, new Till(held));
          for (int sale = 1; sale <= skipped; sale++) {
            int told = sale == skipped ? sale + 1 : sale;
            var _ =
                sink.test(follower, new RecordedStep(2L * sale, TILL, Kind.TOOK, TILL, "add", 8));
            var _ =
                sink.test(
                    follower, new RecordedStep(2L * sale + 1, TILL, Kind.SENT, SHOPPER, told, 8));
          }
        };
    ConformanceResult finding =
        new Conformance(folder.resolve("scratch"), folder).check(List.of(all)).getFirst();
    assertThat(finding.verdict()).isEqualTo(Verdict.FAIL);
    return finding;
  }
}
