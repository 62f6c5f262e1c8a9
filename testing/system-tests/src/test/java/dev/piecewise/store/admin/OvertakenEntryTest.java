package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.BackupFolder;
import dev.piecewise.store.backup.BackupKeys;
import dev.piecewise.store.backup.BackupManifest;
import dev.piecewise.store.backup.BackupSpool;
import dev.piecewise.store.backup.BackupWriter;
import dev.piecewise.store.backup.RowChange;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * B2180. Three payments of 10 made the lines 0, 1 and 2 of a stream. The backup has the first, and
 * the third from beyond its cut. No cluster runs.
 */
class OvertakenEntryTest {
  private static final Bytes BALANCE = Bytes.of("{a}balance");
  private static final Bytes LINES = Bytes.of("{a}lines");

  @TempDir Path folder;

  @Test
  void theExportLeavesItsNumberToTheLineThatTheFeedWillBring() throws Exception {
    backUp();

    assertThat(FeedTest.linesOf(FeedTest.spawn("export", "--from=" + folder, "--match=*lines")))
        .map(line -> line.replace('"', '\''))
        .containsExactlyInAnyOrder(
            "{'stream':'{a}lines','id':'7-0','txn':'t0','text':'x','balance':'10'}",
            "{'stream':'{a}lines','id':'7-2','txn':'t2','text':'x','balance':'20',"
                + "'live_balance':'30'}");
  }

  @Test
  void aRestoredStreamHasNoHole() throws IOException {
    var restored = new ArrayList<StreamEntry.Stamp>();

    new BackupKeys(backUp())
        .readOthers(
            0,
            (_, content) -> {
              if (content instanceof Backup.Entry(StreamEntry entry, _)) {
                restored.add(entry.stamp());
              }
            });

    assertThat(restored).containsExactlyInAnyOrder(stampOf(0), stampOf(1));
  }

  private BackupFolder backUp() throws IOException {
    try (var writer = BackupWriter.occupy(folder)) {
      BackupSpool spool = writer.newSpool(List.of(0));
      for (Backup.Section section : Backup.Section.values()) {
        spool.page(section, 0, new Backup.Page(ScanCursors.END, 0, List.of(), 0, List.of()));
      }
      RowChange.of(1, payment(0), false).forEach(spool::change);
      RowChange.of(3, payment(2), true).forEach(spool::change);
      String time = Instant.EPOCH.toString();
      return writer.finish(
          new BackupManifest("books", time, time, 1, 3_600, "c", false, List.of(), spool.merge()));
    }
  }

  private static ChangeBatch.Commit payment(int number) {
    var entry = new Op.AddEntry(LINES, BALANCE, Bytes.of("t" + number), Bytes.of("x"));
    var part = Subtransaction.of(new Op.Add(BALANCE, 10), entry);
    return new ChangeBatch.Commit(part, Optional.empty(), 1, 0, 0, 0, List.of(stampOf(number)));
  }

  private static StreamEntry.Stamp stampOf(int number) {
    return new StreamEntry.Stamp(new EntryId(7, number), Optional.of(10L * (number + 1)));
  }
}
