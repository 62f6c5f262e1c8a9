package dev.piecewise.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.faults.Fault;
import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.trial.Report;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every promise of docs/promises.md, judged only by what clients saw under every kind of fault. A
 * run that fails leaves its history, its report and the nodes' folders behind.
 */
class PromisesTest {
  /**
   * Elsewhere the faults that take nftables or a C compiler are left out if those are missing.
   *
   * <p>With {@code CI=true} the test cannot pass without those faults. It is off so that the tests
   * run on any machine. Turn it on wherever a pass is relied on. There is no gain to measure. See
   * journal/audit-new-faults.md.
   */
  private static final boolean IN_CI = "true".equals(System.getenv("CI"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void clientsSeeEveryPromiseKeptWhileNodesFail() throws Exception {
    Report report = audit();
    if (IN_CI) {
      assertThat(report.unavailable()).as("the faults that were left out").isEmpty();
    }
    assertThat(report.faults().stream().map(Event::kind))
        .containsAll(
            Arrays.stream(Fault.values())
                .map(Fault::toString)
                .filter(kind -> !report.unavailable().containsKey(kind))
                .toList());
    assertThat(report.changes().stream().map(Event::kind))
        .as("what went on behind the faults")
        .contains("join", "drain", "remove", "move", "split");
    assertThat(Files.readString(Path.of(report.page()))).contains("<svg", "kill-all");
  }

  /** Among four nodes, a disk is lost at the worst moment for only a shard or two. */
  @Test
  void andWhenEveryShardIsOnTheSameThreeNodes() throws Exception {
    String faults =
        "kill,kill-two,kill-all,pause,pause-all,stutter,erased-folder,older-folder"
            + (IN_CI || Firewall.isAvailable()
                ? ",cut-off,cut-incoming,cut-outgoing,cut-one-link"
                : "");
    audit("--nodes=3", "--faults=" + faults);
  }

  private Report audit(String... flags) throws Exception {
    var words = Stream.of("audit", "--seed=1", "--time=45s", "--out=" + dir, "--json");
    Verb audit = Verb.run(Stream.concat(words, Stream.of(flags)).toArray());
    assertThat(audit.out()).as(audit.err()).isNotEmpty();
    Report report = Json.read(audit.out(), Report.class);
    report.lines().forEach(System.out::println);

    assertThat(report.violations()).as("violations, with the history in %s", dir).isEmpty();
    assertThat(audit.exitCode()).as("%s", report.gaps()).isEqualTo(Exit.HELD);
    assertThat(report.history().replies().get("TXN in doubt")).isGreaterThanOrEqualTo(10);
    assertThat(report.history().replies().get("EXEC in doubt")).isGreaterThanOrEqualTo(10);
    return report;
  }
}
