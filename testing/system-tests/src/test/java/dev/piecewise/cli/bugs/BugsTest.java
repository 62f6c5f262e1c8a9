package dev.piecewise.cli.bugs;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A few bugs of the catalogue, one for each way to fail. A search ends as soon as it finds one. */
class BugsTest {
  private static Verb bugs(String name, String checks) {
    String[] flags = {"--seeds", "1", "--threads", "4", "--no-whole", "--json"};
    return Verb.run("bugs", name, "--checks", checks, "--time", "5m", flags);
  }

  @ParameterizedTest
  @CsvSource({
    "vote-of-an-earlier-term, replication.safety",
    "forgotten-means-failed, coordinator.refines",
    "dead-source-is-never-given-up, table.progress"
  })
  void aBugIsFoundAndItsTraceReplays(String name, String checks) throws IOException {
    JsonNode bug = bugs(name, checks).succeeds().json().at("/bugs/0");

    assertThat(bug.get("found").asInt()).isOne();
    assertThat(bug.get("median_cpu_seconds").asDouble()).isPositive();
    assertThat(bug.at("/runs/0/check").asText()).startsWith(checks);
  }

  @Test
  void aMissIsReportedAsOne() throws IOException {
    Verb elsewhere = bugs("vote-of-an-earlier-term", "examples.two-phase.3");

    assertThat(elsewhere.exitCode()).isEqualTo(Exit.FAILED);
    assertThat(elsewhere.json().at("/bugs/0/found").asInt()).isZero();
    assertThat(elsewhere.json().at("/bugs/0/median_cpu_seconds").isNull()).isTrue();
  }
}
