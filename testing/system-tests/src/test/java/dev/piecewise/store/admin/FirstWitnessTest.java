package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.ClusterIdentity;
import dev.piecewise.store.server.node.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A blank witness confirms any disk, so {@code up} gives a cluster at most one. */
class FirstWitnessTest {
  @Test
  void foldersThatGoBackToBeforeTheUpgradeGetNoSecond(@TempDir Path dir) throws IOException {
    var node =
        new ClusterConfig.Member(
            Address.parse("127.0.0.1:7400"), Address.parse("127.0.1.1:7900"), false);
    ClusterConfig config =
        new ClusterConfig("books", 1, List.of(node), null)
            .foundedAs(ClusterIdentity.draw(Tuning.DEFAULT));
    var folder = new ClusterFolder(dir, Optional.empty());
    Files.createFile(Files.createDirectories(folder.data(0)).resolve("owner"));
    folder.provideWitness(config, List.of(0));
    assertThat(folder.witness()).isNotEmptyDirectory();

    Folders.erase(folder.witness());
    Folders.erase(folder.data(0));
    Files.createFile(Files.createDirectories(folder.data(0)).resolve("owner"));
    folder.provideWitness(config, List.of(0));
    assertThat(folder.witness()).doesNotExist();
  }
}
