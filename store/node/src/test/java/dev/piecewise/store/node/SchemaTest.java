package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.Network;
import dev.piecewise.store.identity.version.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the types with those of the last release. Each run writes this build's schemas to {@code
 * target}, from where a release pins them.
 */
class SchemaTest {
  @Test
  void whatTheLastReleaseStoredIsStillReadable() throws IOException {
    Codec stored = Codec.of(List.of(), NodeWiring.storedTypes(), NodeWiring.typeTable());
    var current = new ArrayList<>(List.of("cluster version " + Release.THIS.newest()));
    current.addAll(stored.schema());
    Files.write(Path.of("target", "stored-schema.txt"), current);
    List<String> released = Files.readAllLines(Path.of("stored-schema.txt"));

    assertThat(stored.breaks(released.subList(1, released.size())))
        .as(
            "changes that make old folders unreadable; see SchemaRules. For a component that was"
                + " only renamed, change its name in stored-schema.txt")
        .isEmpty();
    assertGrowsOnlyWithTheVersion(released, current);
  }

  /** While no released node can be a peer, messages may change freely. */
  @Test
  void aPeerOfTheLastReleaseIsUnderstoodOrRefused() throws IOException {
    var current = new ArrayList<>(List.of(peerVersion(Release.THIS.newest())));
    current.addAll(NodeWiring.codec().schema());
    Files.write(Path.of("target", "peer-schema.txt"), current);
    List<String> released = Files.readAllLines(Path.of("peer-schema.txt"));
    boolean servesBesideIt =
        IntStream.rangeClosed(Release.THIS.oldest(), Release.THIS.newest())
            .anyMatch(shared -> released.getFirst().equals(peerVersion(shared)));
    if (servesBesideIt) {
      assertThat(NodeWiring.codec().breaks(released.subList(1, released.size())))
          .as("what a rolling upgrade needs, and these changes take away")
          .isEmpty();
      assertGrowsOnlyWithTheVersion(released, current);
    } else {
      assertThat(Integer.parseInt(released.getFirst().replaceFirst(".* ", "")))
          .as("the last release's version: messages are free only if its nodes are refused")
          .isLessThan(Release.THIS.oldest());
    }
  }

  private static String peerVersion(int cluster) {
    return "peer protocol " + Network.PROTOCOL_VERSION + ", cluster version " + cluster;
  }

  /** The first line of a schema names its version. */
  private static void assertGrowsOnlyWithTheVersion(List<String> released, List<String> current) {
    if (released.getFirst().equals(current.getFirst())) {
      assertThat(current.stream().filter(fact -> !released.contains(fact)))
          .as("facts that must wait for a new version of the cluster, in Release.THIS")
          .isEmpty();
    }
  }

  @Test
  void everyLineOfTheTypeTableNamesATypeInUse() {
    var unused = new TreeSet<>(NodeWiring.typeTable().names());
    NodeWiring.codec().types().forEach(type -> unused.remove(type.getName()));

    assertThat(unused).as("types whose lines should now read 'NUMBER retired'").isEmpty();
  }
}
