package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The rows that a copy has replaced, which are kept until the table is exact again, for a forced
 * restart to put back. <b>Once whole, they are exactly the table as it was at {@link #position},
 * and no row is replaced before then.</b> So it stays right whatever a release without images does.
 *
 * <p>See journal/bug-388-half-a-copy-has-half-a-transfer.md.
 */
public final class BeforeImage {
  /** Each row is under this, followed by its key. */
  public static final Bytes ROWS = Table.END.concat(Bytes.of("before"));

  public static final Bytes END_KEY = ROWS.concat(Table.END);

  public static final Bytes POSITION_KEY = END_KEY.concat(Bytes.of("position"));

  /** Rows are moved a page at a time. */
  static final int PAGE_BYTES = 512 << 10;

  /** Between pages that are put back: the pace of a copy, which the storage keeps up with. */
  static final Duration PAGE_INTERVAL = Duration.ofMillis(15);

  /** The rows below this key are kept. Null while there is no image. */
  private Bytes end;

  /** The table's own, until a finished copy moves that on. */
  private long position;

  void recover(Disk disk) {
    end = (Bytes) disk.get(END_KEY);
    position = exists() ? (Long) disk.get(POSITION_KEY) : 0;
  }

  long position() {
    return position;
  }

  boolean exists() {
    return end != null;
  }

  boolean isWhole() {
    return Table.END.equals(end);
  }

  /** Adds the next page of the table's rows, and returns its size. */
  long extend(long tablePosition, Disk disk) {
    Page page =
        Page.read(exists() ? end : Bytes.EMPTY, Table.END, Integer.MAX_VALUE, PAGE_BYTES, disk);
    position = tablePosition;
    end = page.isFull() ? page.afterLastRow() : Table.END;
    var changes = new ArrayList<Disk.Change>();
    page.rows.forEach(row -> changes.add(new Disk.Put(ROWS.concat(row.key()), row.value())));
    changes.add(new Disk.Put(END_KEY, end));
    disk.write(changes, new Disk.Put(POSITION_KEY, position));
    return page.bytes();
  }

  /** A command's changes, and the same for the image if the command follows its position too. */
  List<Disk.Change> updatedAfter(List<Disk.Change> command, long next) {
    if (!exists() || next != position + 1) {
      return command;
    }
    position = next;
    var all = new ArrayList<>(command);
    for (Disk.Change change : command) {
      switch (change) {
        case Disk.Put(Bytes key, Object value) -> all.add(new Disk.Put(ROWS.concat(key), value));
        case Disk.Delete(Bytes key) -> all.add(new Disk.Delete(ROWS.concat(key)));
        case Disk.DeleteRange(Bytes from, Bytes to) ->
            all.add(new Disk.DeleteRange(ROWS.concat(from), ROWS.concat(to)));
      }
    }
    all.add(new Disk.Put(POSITION_KEY, position));
    return all;
  }

  /** These changes, and one that deletes the image if there is one. */
  List<Disk.Change> discardedAfter(List<Disk.Change> changes) {
    if (!exists()) {
      return changes;
    }
    end = null;
    var all = new ArrayList<>(changes);
    all.add(new Disk.DeleteRange(ROWS, END_KEY.concat(Table.END)));
    return all;
  }

  /**
   * Puts a page back, and returns where the next begins. The image stays whole, so that a crash
   * only makes this begin again.
   */
  Optional<Bytes> putBack(Bytes from, Disk disk) {
    Page page = Page.read(ROWS.concat(from), END_KEY, Integer.MAX_VALUE, PAGE_BYTES, disk);
    Bytes to = page.isFull() ? keyIn(page.afterLastRow()) : end;
    var changes = new ArrayList<Disk.Change>(List.of(new Disk.DeleteRange(from, to)));
    page.rows.forEach(row -> changes.add(new Disk.Put(keyIn(row.key()), row.value())));
    disk.write(changes);
    return to.equals(end) ? Optional.empty() : Optional.of(to);
  }

  public static Bytes keyIn(Bytes row) {
    return row.slice(ROWS.length(), row.length());
  }
}
