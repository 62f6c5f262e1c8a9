package dev.piecewise.store.proof;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.module.PrimitivePiece;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** A counterpart that is wrongly put together would "confirm" whatever it was asked about. */
class CounterpartsTest {
  private static final Set<String> MODELS =
      Set.of("log model", "table model", "shard model", "store model");

  private static final Search BRIEF =
      Search.deep(Bounds.standard().crashes(2).duplicates(2), 8, 600);

  @TestFactory
  Stream<DynamicTest> oneCheckOfEachFamilyHoldsWithRealPiecesForItsModels() {
    var families = new HashSet<String>();
    var drift = new Drift(Suite.all());
    return Suite.all().stream()
        .flatMap(suite -> suite.checks().stream())
        .filter(check -> check.occasion() == Check.Occasion.ALWAYS)
        .filter(check -> modelsOf(check).anyMatch(MODELS::contains))
        .filter(check -> families.add(check.name().replaceFirst("(\\.[^.]+)\\..*", "$1")))
        .map(
            check ->
                DynamicTest.dynamicTest(check.name(), () -> holds(drift.withoutModels(check))));
  }

  @Test
  void realTablesHoldWhenTheDirectoryIsMovedToNodesThatItsModelLacks() {
    Check cast = Drift.find("placement.anything.short-of-nodes+real-1", Suite.all()).orElseThrow();
    Result result =
        cast.search(Search.deep(Bounds.standard().crashes(1).mishaps(4), 40, 1500))
            .run(Options.standard().threads(4).traces(Path.of("target", "traces")));
    assertThat(result.verdict().passed()).as(result.report()).isTrue();
  }

  private static void holds(Check real) {
    assertThat(modelsOf(real)).doesNotContainAnyElementsOf(MODELS);
    Result result =
        real.search(BRIEF).run(Options.standard().threads(4).traces(Path.of("target", "traces")));
    assertThat(result.violation()).as(result.check().name() + " " + result.trace()).isEmpty();
  }

  private static Stream<String> modelsOf(Check check) {
    return check.surrounding(check.subject()).composition().parts().stream()
        .filter(PrimitivePiece::model)
        .map(PrimitivePiece::name);
  }
}
