package dev.piecewise.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.cache.ClassPath;
import dev.piecewise.checker.cache.CodeFingerprints;
import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.cli.bugs.Bugs;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's own models and code, each changed by a patch from {@code bugs/}. */
class StoreDriftTest {
  @TempDir Path folder;

  private record Ended(int code, String output) {}

  private Overlay plant(String bug) throws IOException {
    return Bugs.plant(Bugs.named(bug), folder.resolve(bug));
  }

  private Ended run(Overlay planted, String... arguments) throws Exception {
    Process process =
        Bugs.verb(planted, List.of(arguments))
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Ended(process.waitFor(), output);
  }

  private JsonNode failure(Overlay planted, String check) throws Exception {
    Ended ended = run(planted, "check", check, "--threads", "4", "--json");
    assertThat(ended.code).as(ended.output).isEqualTo(Exit.FAILED);
    return new ObjectMapper().readTree(ended.output).at("/checks/0");
  }

  @Test
  void aTooLooseModelIsBlamedInThePlaceOfItsClient() throws Exception {
    String name = "participant.refines-shard.stale-leader";
    var unchanged = new Overlay(Files.createDirectory(folder.resolve("nothing")));
    assertThat(run(unchanged, "check", name, "--threads", "4").code).isZero();

    JsonNode check = failure(plant("too-loose-table-model"), name);
    assertThat(check.get("blames").asText()).isEqualTo("table model");
    assertThat(check.at("/neighbours/finding").asText()).isEqualTo("too loose");
    assertThat(check.at("/neighbours/text").asText())
        .contains("The real table could not follow this step", "chooses to node");
  }

  @Test
  void aTooStrictModelIsShownWhatRealCodeDoes() throws Exception {
    var unchanged = new Overlay(Files.createDirectory(folder.resolve("nothing")));
    assertThat(run(unchanged, "check", "table.refines.leaders", "--threads", "4").code).isZero();

    Overlay planted = plant("too-strict-table-model");
    JsonNode check = failure(planted, "table.refines.leaders");
    assertThat(check.get("blames").asText()).isEqualTo("table model");
    assertThat(check.at("/own_model/finding").asText()).isEqualTo("too strict");
    assertThat(check.at("/own_model/text").asText())
        .contains("visible trace", "table model cannot produce", "It allows there");

    assertThat(check.at("/neighbours/text").asText()).startsWith("confirmed on real code");
    Ended replayed = run(planted, "replay", check.at("/neighbours/trace").asText());
    assertThat(replayed.code).isEqualTo(Exit.FAILED);
    assertThat(replayed.output).contains("The violation recurs.").doesNotContain("log/0@0 chooses");
  }

  @Test
  void aChangeToCodeStalesItsOwnChecksAndAChangeToAModelThoseThatRelyOnIt() throws Exception {
    assertThat(staledBy("forgotten-means-failed"))
        .contains("CoordinatorChecks")
        .doesNotContain(
            "ReplicationChecks", "TableChecks", "ParticipantChecks", "ConnectionChecks");
    assertThat(staledBy("too-loose-table-model"))
        .contains("TableChecks", "ParticipantChecks")
        .doesNotContain("ReplicationChecks", "CoordinatorChecks", "ConnectionChecks");
  }

  private List<String> staledBy(String bug) throws Exception {
    var path = new ArrayList<>(ClassPath.ofThisProcess().entries());
    path.addFirst(plant(bug).folder());
    var urls = new ArrayList<URL>();
    for (Path entry : path) {
      urls.add(entry.toUri().toURL());
    }
    try (var loader = new URLClassLoader(urls.toArray(URL[]::new), null)) {
      var before = CodeFingerprints.ofThisProcess();
      var after = new CodeFingerprints(loader, new ClassPath(path));
      return Suite.all().stream()
          .map(Suite::getClass)
          .filter(
              suite ->
                  !(before.of(suite) instanceof CodeFingerprints.Hash hash
                      && hash.equals(after.of(suite))))
          .map(Class::getSimpleName)
          .toList();
    }
  }
}
