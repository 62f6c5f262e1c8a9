package isr;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import isr.Contract.Mode;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kafka had both of these ways to truncate a follower's log, and each could lose a record. */
class PublishedBugsTest {
  @ParameterizedTest
  @EnumSource(names = {"HIGH_WATERMARK", "KIP_101"})
  void anEarlierTruncationIsCaught(Mode mode) {
    Result result =
        IsrChecks.refinement(IsrChecks.brokers(mode), 100_000)
            .run(Options.standard().traces(Path.of("target", "traces")));
    assertEquals(Verdict.VIOLATED, result.verdict(), result.report());
  }
}
