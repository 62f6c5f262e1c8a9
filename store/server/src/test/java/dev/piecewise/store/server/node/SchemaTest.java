package dev.piecewise.store.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Folders outlive builds, so what a node stores and sends may grow but must not change. */
class SchemaTest {
  private static final Path PINNED = Path.of("schema.txt");

  @Test
  void theBytesOfEarlierBuildsStillMeanTheSame() throws Exception {
    Path current = Files.write(Path.of("target", "schema.txt"), NodeWiring.codec().schema());

    assertThat(NodeWiring.codec().breaks(Files.readAllLines(PINNED)))
        .as("facts that no longer hold. If no folder or peer relies on them, pin %s", current)
        .isEmpty();
  }

  @Test
  void everyLineOfTheTypeTableNamesATypeInUse() {
    var unused = new TreeSet<>(NodeWiring.typeTable().names());
    NodeWiring.codec().types().forEach(type -> unused.remove(type.getName()));

    assertThat(unused).as("types whose lines should now read 'NUMBER retired'").isEmpty();
  }
}
