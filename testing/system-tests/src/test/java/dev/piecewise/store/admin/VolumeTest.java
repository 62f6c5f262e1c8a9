package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a bare mount point, a node or a witness would take its folder for lost. */
class VolumeTest {
  @TempDir Path dir;
  private Path point;

  @BeforeEach
  void makeAMachineWithAnEmptyMountPoint() throws IOException {
    point = Files.createDirectory(dir.resolve("a volume")).toRealPath();
    mountAs("autofs");
  }

  @Test
  void aVolumeInFstabIsWaitedFor() throws IOException {
    write("etc/fstab", "# The data.\n\n" + entry("nfs").replace(" nfs", "/\tnfs"));
    Path link = Files.createSymbolicLink(dir.resolve("link"), point);
    assertThat(List.of(point.resolve("ledgers/books"), point, link.resolve("books")))
        .allMatch(this::isWaitedFor);
    assertThat(isWaitedFor(dir.resolve("a volume 2/books"))).isFalse();
    mountAs("nfs4");
    assertThat(isWaitedFor(point.resolve("books"))).isFalse();
  }

  @Test
  void soIsOneInASystemdUnit() throws IOException {
    write("etc/systemd/system/data.mount", "[Mount]\nWhat=filer:/x\nWhere=" + point + "\n");
    assertThat(isWaitedFor(point.resolve("books"))).isTrue();
    mountAs("nfs4");
    assertThat(isWaitedFor(point.resolve("books"))).isFalse();
  }

  /** B315. */
  @Test
  void aLinkToAVolumeThatIsNotMountedIsFollowed() throws IOException {
    write("etc/fstab", entry("ext4"));
    for (Path target : List.of(point, point.resolve("missing"))) {
      Path link = Files.createSymbolicLink(dir.resolve("to " + target.getFileName()), target);
      assertThat(List.of(link, link.resolve("books"))).allMatch(this::isWaitedFor);
    }
  }

  @Test
  void soIsALinkThroughWhichItIsDeclared() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("link"), point);
    write("etc/fstab", "filer:/x " + link + " nfs rw 0 0\n");
    assertThat(isWaitedFor(link.resolve("books"))).isTrue();
    mountAs("nfs4");
    assertThat(isWaitedFor(link.resolve("books"))).isFalse();
  }

  @Test
  void aFolderOnNoDeclaredVolumeIsNotWaitedFor() throws IOException {
    assertThat(isWaitedFor(point.resolve("books"))).isFalse();
    write("etc/fstab", "#" + entry("ext4"));
    assertThat(isWaitedFor(point.resolve("books"))).isFalse();
  }

  /** Only a wait notices an interrupt. */
  private boolean isWaitedFor(Path data) {
    Thread.currentThread().interrupt();
    try {
      Provisioning.awaitVolume(data, dir);
      return !Thread.interrupted();
    } catch (InterruptedException _) {
      return true;
    }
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
}
