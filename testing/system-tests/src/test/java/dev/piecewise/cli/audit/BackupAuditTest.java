package dev.piecewise.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.trial.Report;
import dev.piecewise.cli.Verb;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class BackupAuditTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void backupsTakenUnderLoadAndFaultsRestoreToWhatClientsWereTold() throws Exception {
    String faults = "--faults=kill,kill-all,pause,killed-split,killed-move";
    Verb audit =
        Verb.run("audit", "--backups", faults, "--seed=1", "--time=15s", "--out=" + dir, "--json");
    System.out.println(audit.err());

    assertThat(audit.out()).as(audit.err()).contains("violations");
    assertThat(Json.read(audit.out(), Report.class).violations()).isEmpty();
    // The last is taken after the faults.
    assertThat(audit.err()).containsPattern("Restored ([2-9]|\\d\\d+) backups: 0 were wrong");
  }
}
