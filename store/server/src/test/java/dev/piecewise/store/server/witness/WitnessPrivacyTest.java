package dev.piecewise.store.server.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessPrivacyTest {
  @TempDir Path dir;

  @Test
  void neitherAFolderThatExistedNorItsRecordsAreOpenToOthers() throws IOException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    var witness = new WitnessFolder(dir, "a".repeat(16));
    witness.reserve(0);
    witness.write(0, 1, Bytes.of("hashes"));
    assertThat(modeOf(dir.resolve(witness.latestName().toString()))).isEqualTo("rw-------");
    assertThat(modeOf(dir)).isEqualTo("rwx------");
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
