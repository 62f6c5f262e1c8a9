package dev.piecewise.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.faults.Fault;
import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.audit.history.Exchange;
import dev.piecewise.audit.history.HistoryFile;
import dev.piecewise.audit.history.Stopwatch;
import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.trial.Report;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
    Stopwatch clock = Stopwatch.start();
    audit("--nodes=3", "--faults=" + faults);
    assertNothingExpiredEarly(clock);
  }

  /** The audit cannot demand this of any cluster, but these nodes share their clients' clock. */
  private void assertNothingExpiredEarly(Stopwatch clock) throws IOException {
    long steppedMillis =
        System.currentTimeMillis() - clock.originUnixMillis() - clock.nanos() / 1_000_000;
    // Exchanges are timed by the monotonic clock, and four readings are cut to a millisecond.
    long slackMillis = Math.max(0, steppedMillis) + 4;
    Map<?, ?> run = Json.read(Files.readString(dir.resolve("run.json")), Map.class);
    long beganMillis = ((Number) run.get("began_unix_millis")).longValue();
    var expired = new ArrayList<Exchange>();
    for (Path round : HistoryFile.allIn(dir.resolve("history"))) {
      HistoryFile.read(round).stream().filter(it -> it.says("EXPIRED")).forEach(expired::add);
    }

    assertThat(expired)
        .as("the requests that were answered EXPIRED, none before its deadline")
        .isNotEmpty()
        .noneMatch(
            it -> beganMillis + it.answeredNanos() / 1_000_000 + slackMillis < deadlineOf(it));
  }

  /** The earlier of the id's deadline and that of UNTIL. */
  private static long deadlineOf(Exchange request) {
    List<String> words = request.command();
    String id = words.get(1);
    long ofId =
        request.hasDatedId()
            ? Long.parseLong(id.substring(id.lastIndexOf('@') + 1))
            : Long.MAX_VALUE;
    return words.contains("UNTIL") ? Math.min(ofId, Long.parseLong(words.get(3))) : ofId;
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
