package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.server.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B206: an empty mount point must not pass for an unused witness. */
class WitnessShareTest {
  @TempDir Path dir;
  private Path point;
  private WitnessShare share;

  @BeforeEach
  void makeAMachineWithAnEmptyMountPoint() throws IOException {
    point = Files.createDirectory(dir.resolve("file share")).toRealPath();
    share = shareOf(point.resolve("ledgers/books"));
    mountAs("autofs");
  }

  @Test
  void aFounderThatHasLostItsDiskFoundsNothingWithoutTheShare() throws Exception {
    var config =
        new ClusterConfig("books", 1, List.of(Ports.member(0, Ports.freeFor(1), false)), null);
    try (var nodes = new SeparateNodes(dir, config)) {
      Files.createFile(point.resolve(WitnessShare.MARKER));
      nodes.foundWith(share.witness(), 0).succeeds();
      nodes.restartAll();
      assertThat(nodes.call(0, "SET", "k", "saved")).isEqualTo(new Reply.Status("OK"));
      nodes.killAll();
      DurableFiles.erase(nodes.data(0));
      nodes.replaceMachines();

      Files.move(point, dir.resolve("away"));
      Files.createDirectory(point);
      nodes.foundWith(share.witness(), 0).isRefused("Mount the share");
      assertThat(point).isEmptyDirectory();

      Files.delete(point);
      Files.move(dir.resolve("away"), point);
      nodes.foundWith(share.witness(), 0).isRefused("witness");
      DurableFiles.erase(point.resolve("ledgers"));
      nodes.foundWith(share.witness(), 0).succeeds();
    }
  }

  @Test
  void aShareInFstabMustBeMounted() throws IOException {
    write("etc/fstab", "# The witness.\n\n" + entry("nfs").replace(" nfs", "/\tnfs"));
    assertRefused(share, "is declared as a mount point");
    assertRefused(shareOf(point), "is declared as a mount point");
    Path link = Files.createSymbolicLink(dir.resolve("link"), point);
    assertRefused(shareOf(link.resolve("books")), "is declared as a mount point");
    assertAccepted(shareOf(dir.resolve("file share 2/books")));
    mountAs("nfs4");
    assertAccepted(share);
  }

  @Test
  void aShareInASystemdUnitMustBeMounted() throws IOException {
    write("etc/systemd/system/share.mount", "[Mount]\nWhat=filer:/x\nWhere=" + point + "\n");
    assertRefused(share, "is declared as a mount point");
    mountAs("nfs4");
    assertAccepted(share);
  }

  /** B315. */
  @Test
  void aLinkToAVolumeThatIsNotMountedIsFollowed() throws IOException {
    write("etc/fstab", entry("ext4"));
    for (Path target : List.of(point, point.resolve("missing"))) {
      Path link = Files.createSymbolicLink(dir.resolve("to " + target.getFileName()), target);
      assertRefused(shareOf(link.resolve("books")), "is declared as a mount point");
      // Only a wait notices this.
      Thread.currentThread().interrupt();
      assertThatThrownBy(() -> Provisioning.awaitVolume(link, dir))
          .isInstanceOf(InterruptedException.class);
    }
  }

  @Test
  void aShareThatIsDeclaredThroughALinkMustBeMounted() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("link"), point);
    write("etc/fstab", "filer:/x " + link + " nfs rw 0 0\n");
    assertRefused(shareOf(link.resolve("books")), "is declared as a mount point");
    mountAs("nfs4");
    assertAccepted(shareOf(link.resolve("books")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.1", "127.0.0.1"})
  void aSoleFounderNeedsTheMarkerWhateverTheFoldersLookLike(String host) throws IOException {
    Object[] found = {
      "node",
      "--cluster=books",
      "--shards=1",
      "--member=%s:7400,%s:7900".formatted(host, host),
      "--id=0",
      "--data",
      dir.resolve("data"),
      "--found",
      "--witness",
      share.witness()
    };
    Files.delete(point);
    Verb.run(found).isRefused("Mount the share");
    Files.createDirectories(share.witness());
    Verb.run(found).isRefused("has no file named piecewise-share");

    Files.createFile(share.witness().resolveSibling(WitnessShare.MARKER));
    Verb.run(found).succeeds();
  }

  @Test
  void aBareOrMissingMountPointIsRefused() throws IOException {
    Path bare = Files.createDirectories(dir.resolve("mnt/witness"));
    for (Path witness : List.of(bare, dir.resolve("mnt/missing/books"))) {
      assertThatThrownBy(shareOf(witness)::requireMarked).hasMessageContaining("Mount the share");
    }
  }

  @Test
  void aMarkerThatWouldStayWithoutTheShareDoesNotCount() throws IOException {
    mountAs("nfs4");
    Files.createFile(dir.resolve(WitnessShare.MARKER));
    Path link = Files.createSymbolicLink(dir.resolve("link"), point.resolve("books"));
    for (Path witness : List.of(point, link)) {
      assertThatThrownBy(shareOf(witness)::requireMarked)
          .hasMessageContaining(point + " has no file named");
    }

    Files.createFile(point.resolve(WitnessShare.MARKER));
    assertThatNoException().isThrownBy(shareOf(point)::requireMarked);
    assertThatNoException().isThrownBy(shareOf(link)::requireMarked);
  }

  @Test
  void aNewFolderOnTheDataFoldersOwnDiskIsAccepted() throws IOException {
    assertAccepted(share);
    write("etc/fstab", "#" + entry("ext4"));
    assertAccepted(share);
    write("etc/fstab", entry("ext4"));
    assertThatNoException().isThrownBy(() -> share.requireMounted(point.resolve("data")));
  }

  private WitnessShare shareOf(Path witness) {
    return new WitnessShare(witness, dir);
  }

  private void mountAs(String type) throws IOException {
    write("proc/self/mounts", "/dev/sda1 / ext4 rw 0 0\n" + entry(type));
  }

  private String entry(String type) {
    return "filer:/x %s %s rw 0 0\n".formatted(point.toString().replace(" ", "\\040"), type);
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(dir.resolve(file).getParent());
    Files.writeString(dir.resolve(file), text);
  }

  private void assertAccepted(WitnessShare witness) {
    assertThatNoException().isThrownBy(() -> witness.requireMounted(dir.resolve("data")));
  }

  private void assertRefused(WitnessShare witness, String reason) {
    assertThatThrownBy(() -> witness.requireMounted(dir.resolve("data")))
        .isInstanceOf(Exit.class)
        .hasMessageContaining(reason);
  }
}
