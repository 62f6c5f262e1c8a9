package dev.piecewise.runtime.disk;

import static dev.piecewise.runtime.disk.Segment.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A log that crashed just after it had confirmed a write of which there is no other copy. */
class SoleCopyTest {
  private static final Bytes KEY = Bytes.of("key");

  @TempDir Path folder;
  private Path newest;
  private byte[] image;

  @BeforeEach
  void confirmAndCrash() throws IOException {
    for (String value : new String[] {"earlier", "confirmed"}) {
      try (DiskStore log = StoreKind.SHARED_LOG.open(folder, Throwable::printStackTrace)) {
        Disk disk = log.disk("sole", _ -> {});
        disk.put(KEY, value);
        disk.markSoleCopy();
        log.awaitSync();
      }
    }
    newest = folder.resolve("%016x.log".formatted(1));
    // The third page vouches for the block, and would not have been written yet.
    image = Arrays.copyOf(Files.readAllBytes(newest), 2 * PAGE_BYTES);
    Files.write(newest, image);
  }

  @Test
  void aTornBlockAfterItIsHarmless() throws IOException {
    byte[] longer = Arrays.copyOf(image, image.length + 700);
    Arrays.fill(longer, image.length, longer.length, (byte) 1);
    Files.write(newest, longer);

    assertThat(reopened()).isEqualTo("confirmed");
    assertThat(reopened()).isEqualTo("confirmed");
  }

  @Test
  void soIsATornRecordOfTheEnd() throws IOException {
    var torn = new byte[20];
    Arrays.fill(torn, (byte) 1);
    Files.write(folder.resolve(SyncedEnd.NAME), torn);

    assertThat(reopened()).isEqualTo("confirmed");
  }

  @Test
  void aFlippedBitInItIsDamageToItsOwner(@TempDir Path salvaged) throws IOException {
    image[PAGE_BYTES + Segment.BLOCK_HEADER_BYTES + 8] ^= 1;
    Files.write(newest, image);

    assertThatThrownBy(this::reopened).isInstanceOf(DamagedDisk.class);
    assertThat(LogSalvage.copy(folder, salvaged, StoreKind.LOG)).containsExactly("sole");
  }

  @Test
  void soIsAFileThatEndsBeforeIt() throws IOException {
    Files.write(newest, Arrays.copyOf(image, PAGE_BYTES));

    assertThatThrownBy(this::reopened).isInstanceOf(DamagedDisk.class);
  }

  @Test
  void soIsTheLossOfItsFile() throws IOException {
    Files.delete(newest);

    assertThatThrownBy(this::reopened).isInstanceOf(DamagedDisk.class);
  }

  private Object reopened() throws IOException {
    try (DiskStore log = StoreKind.SHARED_LOG.open(folder, Throwable::printStackTrace)) {
      return log.disk("sole", _ -> {}).get(KEY);
    }
  }
}
