package dev.piecewise.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.piecewise.audit.faults.Event;
import dev.piecewise.audit.history.Violation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A saved run is judged from its files alone. */
class RunFolderTest {
  private static final long BEGAN_UNIX_SECONDS = 1_000;
  private static final String DATED_ID = "t@1700000000000";
  private static final int RETENTION_SECONDS = 20;
  private static final String WRITE = "[1,0,10,[\"APPEND\",\"x\",\"a,\"],20,2]\n";

  @TempDir Path dir;

  @Test
  void aViolationInAnyRoundFailsTheRun() throws Exception {
    saveRound(0, WRITE + "[2,1,30,[\"GET\",\"x\"],40,\"$a,\"]\n");
    saveRound(1, WRITE + "[2,1,30,[\"GET\",\"x\"],40,null]\n");
    Report report = saved(List.of()).judge(List.of());
    assertThat(report.verdict()).isEqualTo("fail");
    assertThat(report.operations()).isEqualTo(4);
    assertThat(report.violations())
        .singleElement()
        .satisfies(cycle -> assertThat(cycle.evidence()).hasSize(2));
  }

  @Test
  void aClusterThatDidNotHealFailsWhateverItsHistory() throws Exception {
    saveRound(0, WRITE);
    var breach = new Violation(Violation.Kind.UNAVAILABLE, "shard 3 is degraded");
    assertThat(saved(List.of(breach)).judge(List.of()).verdict()).isEqualTo("fail");
  }

  @Test
  void refusalsAndSilenceAreNoPass() throws Exception {
    saveRound(0, "[1,0,10,[\"GET\",\"x\"],20,\"-REFUSED\"]\n[1,0,30,[\"GET\",\"x\"]]\n");
    Report report = saved(List.of()).judge(List.of());
    assertThat(report.verdict()).isEqualTo("inconclusive");
    assertThat(report.operations()).isZero();
  }

  @Test
  void faultsFromElsewhereArePlacedByTheWallClock() throws Exception {
    saveRound(0, WRITE);
    Report report =
        saved(List.of())
            .judge(List.of("900 901 before-the-run", "1002 1003.5 power-loss rack <7>"));
    assertThat(report.faults()).containsExactly(new Event("power-loss", "rack <7>", 2, 3.5, null));
    assertThat(Files.readString(Path.of(report.page()))).contains(">power-loss<", "rack &lt;7>");
  }

  @Test
  void aHistoryThatIsCutShortIsNotJudged() throws Exception {
    Path round = saveRound(0, WRITE);
    byte[] whole = Files.readAllBytes(round);
    Files.write(round, Arrays.copyOf(whole, whole.length - 4));
    RunFolder runFolder = saved(List.of());
    assertThatIllegalArgumentException().isThrownBy(() -> runFolder.judge(List.of()));
  }

  @Test
  void onlyADatedIdMayBeForgottenAndOnlyAfterTheRetentionTime() throws Exception {
    saveRound(0, forgottenAfter(DATED_ID, RETENTION_SECONDS - 1));
    assertThat(saved(List.of()).judge(List.of()).verdict()).isEqualTo("fail");

    saveRound(0, forgottenAfter("t", RETENTION_SECONDS + 1));
    assertThat(saved(List.of()).judge(List.of()).verdict()).isEqualTo("fail");

    saveRound(0, forgottenAfter(DATED_ID, RETENTION_SECONDS + 1));
    assertThat(saved(List.of()).judge(List.of()).violations()).isEmpty();
  }

  @Test
  void aViolationWithinTheRetentionTimeFailsALongerRun() throws Exception {
    saveRound(
        0,
        WRITE
            + "[2,1,30,[\"GET\",\"x\"],40,null]\n"
            + forgottenAfter(DATED_ID, RETENTION_SECONDS + 1));
    assertThat(saved(List.of()).judge(List.of()).violations())
        .extracting(Report.Finding::kind)
        .containsExactly("CYCLE");
  }

  private static String forgottenAfter(String id, int seconds) {
    long nanos = seconds * 1_000_000_000L;
    return """
    [3,0,50,["TXN","%s","SET","y","b,"],60,"+COMMITTED"]
    [3,0,%s,["TXN.STATUS","%s"],%s,"+UNKNOWN"]
    """
        .formatted(id, nanos, id, nanos + 10);
  }

  private Path saveRound(int number, String lines) throws IOException {
    Path file = Files.createDirectories(dir.resolve("history")).resolve(number + ".jsonl.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(lines.getBytes(UTF_8));
    }
    return file;
  }

  private RunFolder saved(List<Violation> breaches) throws IOException {
    var runFolder = new RunFolder(dir);
    runFolder.save(
        new Run(
            1,
            BEGAN_UNIX_SECONDS * 1_000,
            10,
            RETENTION_SECONDS,
            List.of(),
            List.of(),
            Map.of(),
            List.of(),
            null,
            List.of(),
            breaches));
    return runFolder;
  }
}
