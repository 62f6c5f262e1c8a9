package dev.piecewise.store.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B2027: what is damaged while a backup runs must not get a valid SHA-256. */
class DamagedSpoolTest {
  private static final Bytes KEY = Bytes.of("account");
  private static final Bytes BALANCE = Bytes.of("1000000");

  @TempDir Path folder;

  @Test
  void aFlippedBitInAnyFileOfTheSpoolFailsTheMerge() throws IOException {
    try (var writer = BackupWriter.occupy(folder)) {
      BackupSpool sound = fill(writer);
      List<Path> files = spooledFiles();
      assertThat(files.stream().map(it -> it.getFileName().toString().replaceAll("\\d", "")))
          .containsExactlyInAnyOrder("keys-", "ids-", ".rows");
      assertThat(sound.merge().getFirst().rows()).isEqualTo(1);
      for (Path file : files) {
        BackupSpool spool = fill(writer);
        byte[] bytes = Files.readAllBytes(file);
        int balanceAt = new String(bytes, ISO_8859_1).indexOf(BALANCE.utf8());
        bytes[balanceAt < 0 ? bytes.length - 1 : balanceAt] ^= 8;
        Files.write(file, bytes);

        assertThatThrownBy(spool::merge)
            .isInstanceOf(UncheckedIOException.class)
            .hasMessageContaining(file + " has changed");
      }
    }
  }

  /** Nothing else tells how many pages of entries there were. */
  @Test
  void noBitOfAnyPageFlipsUnseenAndNoPageIsLost() throws IOException {
    Codec codec = Codec.of(List.of(), List.of());
    var pages = new SpooledPages<>(folder, "pages", Bytes.class, codec, codec.newEncoder());
    pages.append(0, BALANCE);
    Path file = folder.resolve("pages-0");
    int firstPage = (int) Files.size(file);
    pages.append(0, KEY);
    byte[] whole = Files.readAllBytes(file);
    var damages = new ArrayList<>(List.of(Arrays.copyOf(whole, firstPage)));
    for (int bit = 0; bit < firstPage * Byte.SIZE; bit++) {
      damages.add(whole.clone());
      damages.getLast()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    for (byte[] damaged : damages) {
      Files.write(file, damaged);
      assertThatThrownBy(pages::next).hasMessageContaining("has changed");
    }
    Files.write(file, whole);
    assertThat(pages).toIterable().containsExactly(BALANCE, KEY);
  }

  /** The changes are too large to stay in a buffer. */
  private static BackupSpool fill(BackupWriter writer) throws IOException {
    BackupSpool spool = writer.newSpool(List.of(0));
    long cursor = ScanCursors.of(KEY);
    long end = ScanCursors.startOf(Slots.COUNT);
    var row = new Backup.Row(cursor, KEY, 1, Optional.of(new Backup.Value(BALANCE)));
    spool.page(Backup.Section.KEYS, 0, new Backup.Page(end, 1, List.of(row), 0, List.of()));
    spool.page(Backup.Section.IDS, 0, new Backup.Page(end, 1, List.of(), 0, List.of()));
    for (long sequence = 2; sequence <= 3; sequence++) {
      var set = Subtransaction.of(new Op.Set(KEY, BALANCE.concat(Bytes.wrap(new byte[20_000]))));
      spool.change(new RowChange(cursor, sequence, set, RowChange.Role.WRITE, Optional.empty()));
    }
    return spool;
  }

  private List<Path> spooledFiles() throws IOException {
    try (var files = Files.walk(folder.resolve(BackupWriter.UNFINISHED).resolve("spool"))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
