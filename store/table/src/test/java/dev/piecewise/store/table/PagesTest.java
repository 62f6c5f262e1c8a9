package dev.piecewise.store.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A client takes a short page for the end of its range, so a split would lose the rest. */
class PagesTest {
  @Test
  void largeRowsBehindSmallOnesAreNotReadOnAGuess() {
    var disk = new DrivenReplica(0, TableSettings.savingEvery(1_000));
    Bytes large = Bytes.wrap(new byte[8 << 20]);
    for (int row = 0; row < 100; row++) {
      disk.put(Bytes.ofLong(row), row < 9 ? Bytes.EMPTY : large);
    }

    new StoredTable().answer(new Table.Scan(1, 0, Bytes.EMPTY, Table.END, 4_096, 512 << 10), disk);

    assertThat(disk.rowsScanned()).isEqualTo(10);
  }

  @Test
  void aScanThatIsBoundedInBytesEndsJustWhereTheModelSays() {
    var random = new Random(1);
    var disk = new DrivenReplica(0, TableSettings.savingEvery(1_000));
    for (int row = 0; row < 500; row++) {
      int bytes = random.nextInt(20) == 0 ? random.nextInt(5_000) : random.nextInt(10);
      disk.put(Bytes.ofLong(row), Bytes.wrap(new byte[bytes]));
    }
    TableContents model = TableContents.of(disk.rows());

    for (int scans = 0; scans < 2_000; scans++) {
      Bytes from = Bytes.ofLong(random.nextInt(500));
      int limit = 1 + random.nextInt(300);
      var scan = new Table.Scan(1, 0, from, Table.END, limit, 1 + random.nextInt(20_000));
      assertThat(new StoredTable().answer(scan, disk)).isEqualTo(model.answer(scan));
    }
  }
}
