package dev.piecewise.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.trial.Report;
import dev.piecewise.cli.Verb;
import dev.piecewise.cli.bugs.Bugs;
import dev.piecewise.store.admin.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The audit convicts a cluster with a bug against each of the four promises, on what its clients
 * saw. Whether a fault draws a bug out is a matter of chance, so each gets several.
 *
 * <p>It is off since it takes 5 minutes. Turn it on with {@code piecewise test --long} after a
 * change to the audit, to see that it can still fail. In journal/audit-runs.md it caught all five
 * bugs.
 */
@Tag("long")
class PlantedBugsTest {
  @TempDir Path dir;

  static Stream<Arguments> bugs() {
    return Stream.of(
        arguments("old-disk-counts-at-once", "erased-folder", List.of("CYCLE", "FORKED_LIST")),
        arguments("log-is-never-synced", "failing-sync-all", List.of("UNSYNCED_WRITE")),
        arguments("new-leader-drops-its-part", "kill", List.of("CYCLE", "WRONG_MONEY")),
        arguments("deposed-leader-answers-reads", "pause", List.of("CYCLE")),
        arguments("silence-counts-as-no", "pause", List.of("UNSTEADY_ID", "WRONG_MONEY")));
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void aPlantedBugIsCaught(String bug, String fault, List<String> signs) throws Exception {
    Path out = dir.resolve("run");
    Path printed = dir.resolve("printed.json");
    var words = List.of("audit", "--seed=1", "--time=0s", "--count=8", "--json", "--out=" + out);
    var audit =
        Bugs.verb(
            Bugs.plant(Bugs.named(bug), Files.createDirectory(dir.resolve("overlay"))),
            Stream.concat(words.stream(), Stream.of("--faults=" + fault)).toList());
    audit.redirectOutput(printed.toFile()).redirectError(dir.resolve("progress.txt").toFile());

    assertThat(audit.start().waitFor()).isEqualTo(Exit.FAILED);
    Report report = Json.read(Files.readString(printed), Report.class);
    assertThat(report.violations()).map(Report.Finding::kind).containsAnyElementsOf(signs);

    Verb again = Verb.run("audit", "--recheck", out, "--json");
    assertThat(again.exitCode()).isEqualTo(Exit.FAILED);
    assertThat(Json.read(again.out(), Report.class).violations()).isEqualTo(report.violations());
  }
}
