package dev.piecewise.cli.audit;

import dev.piecewise.cli.Verb;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditUsageTest {
  @TempDir Path dir;

  @Test
  void aWrongRequestGetsOneSentenceBeforeAnythingStarts() throws IOException {
    Verb.run("audit", "--faults", "kill,meteor").isRefused("meteor is no kind of fault");
    Verb.run("audit", "--time", "50m").isRefused("40m at most");
    Verb.run("audit", "--faults", "none", "--count", 3).isRefused("needs some kind of fault");
    Verb.run("audit", "--dir", dir, "--connect", "a:1").isRefused("mutually exclusive");
    Verb.run("audit", "--recheck", dir).isRefused("holds no finished audit");
    Verb.run("audit", "--dir", dir, "--out", dir.resolve("out")).isRefused("no cluster");
    Files.createFile(dir.resolve("precious"));
    Verb.run("audit", "--out", dir).isRefused("is not empty");
  }
}
