package dev.piecewise.store.replication.checks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.Verdict;
import dev.piecewise.machine.Crash;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator risks by vouching for suspects. */
class OperatorTest {
  @TempDir Path traces;

  @Test
  void vouchingForAnEmptyDiskCanLoseCommands() {
    var result = Vouching.withOperator(Crash.EMPTY_DISK).run(options());

    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATED);
    assertThat(result.report()).contains("lacks a commit");
  }

  private Options options() {
    return Options.standard().threads(1).traces(traces);
  }
}
