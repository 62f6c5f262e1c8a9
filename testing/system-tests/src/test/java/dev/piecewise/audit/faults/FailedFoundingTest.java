package dev.piecewise.audit.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.store.admin.Exit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** It is in this package for the sake of {@link DiskShim}. */
class FailedFoundingTest {
  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource(names = {"FULL", "FAILING_SYNC"})
  void aNodeWhoseLogIsNotDurableIsNotFounded(DiskShim.Trouble trouble) throws Exception {
    Optional<DiskShim> shim = DiskShim.buildIn(dir);
    assumeTrue(shim.isPresent(), "needs a C compiler");
    shim.get().begin(trouble, "*/log/*.log", 0);
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    command.addAll(
        List.of(
            "node",
            "--found",
            "--witnesses=127.0.0.1:3",
            "--id=0",
            "--data=" + dir.resolve("node")));
    command.addAll(List.of("--cluster=books", "--shards=1", "--member=127.0.0.1:1,127.0.0.1:2"));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(shim.get().environment());

    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(Exit.BAD_INPUT);
    assertThat(output).contains("Cannot found a node").doesNotContain("Founded");
  }
}
