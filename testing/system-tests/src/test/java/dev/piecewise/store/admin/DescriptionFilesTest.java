package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A description as people type it is read as it is meant, or refused with the cause. */
class DescriptionFilesTest {
  private static final String CLEAN =
      """
      {"name": "books", "shards": 2, "tuning": {"retention_seconds": 86400},
       "nodes": [{"client": "a:7400", "peer": "a:7900"}]}
      """;

  @TempDir Path dir;

  @Test
  void aSeparatorOfThousandsIsNoFraction() {
    assertThatThrownBy(() -> read(CLEAN.replace("86400", "86.400")))
        .hasMessageContaining("\"retention_seconds\" as a whole number");
  }

  @Test
  void aSecondBlockDoesNotReplaceTheFirst() {
    assertThatThrownBy(() -> read(CLEAN.replace("]}", "], \"tuning\": {}}")))
        .hasMessageContaining("Duplicate field 'tuning'");
  }

  @Test
  void spacesAroundAnAddressAreNoPartOfIt() throws IOException {
    assertThat(read(CLEAN.replace("a:7900", " a:7900 "))).isEqualTo(read(CLEAN));
  }

  @Test
  void anotherEncodingIsNamedAsTheCause() throws IOException {
    Path file = Files.writeString(dir.resolve("books.json"), CLEAN, UTF_16);
    assertThatThrownBy(() -> Folders.readConfig(file)).hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"No-Shards", "no_shards", "noshards", "no-shard"})
  void aMisspeltRoleIsNoZone(String word) throws IOException {
    Path file = Files.writeString(dir.resolve("hosts"), "a\nb " + word);
    assertThatThrownBy(() -> HostList.read(file)).hasMessageContainingAll("line 2", "[no-shards]");
  }

  private ClusterConfig read(String text) throws IOException {
    return Folders.readConfig(Files.writeString(dir.resolve("books.json"), text));
  }
}
