package dev.piecewise.simulator;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.disk.MemoryDisk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Disks in memory, which can lose the writes that were not synced, and be copied. */
public final class MemoryStorage implements Storage {
  /** No key is as large. */
  private static final Bytes END = Bytes.wrap(new byte[] {-1, -1, -1, -1, -1, -1, -1, -1, -1});

  /** What takes one write back. Its changes are to be made last first. */
  private record Undo(MemoryDisk rows, List<Disk.Change> changes) {}

  /** The writes to one file that are not yet durable, oldest first. */
  private static final class Journal {
    final Deque<Undo> unsynced = new ArrayDeque<>();
    long written;

    Runnable sync() {
      long upTo = written;
      return () -> {
        while (unsynced.size() > written - upTo) {
          unsynced.removeFirst();
        }
      };
    }

    /** Returns how many writes are lost. */
    int tear(SplittableRandom random) {
      int lost = random.nextInt(unsynced.size() + 1);
      for (int count = 0; count < lost; count++) {
        Undo undo = unsynced.removeLast();
        undo.rows.write(undo.changes.reversed());
      }
      unsynced.clear();
      return lost;
    }
  }

  private final class JournaledDisk implements Disk {
    final MemoryDisk rows = new MemoryDisk(_ -> {});
    final Journal journal;

    JournaledDisk(boolean isLog) {
      journal = isLog ? log : new Journal();
    }

    @Override
    public Object get(Bytes key) {
      Object value = rows.get(key);
      return value != null || journal == log ? value : foundingRows.get(key);
    }

    @Override
    public List<Row> scan(Bytes from, Bytes to, int limit) {
      return rows.scan(from, to, limit);
    }

    @Override
    public void write(List<? extends Change> changes) {
      var undo = new ArrayList<Change>(changes.size());
      for (Change change : changes) {
        switch (change) {
          case Put(Bytes key, _) -> undo.add(restoring(key));
          case Delete(Bytes key) -> undo.add(restoring(key));
          case DeleteRange(Bytes from, Bytes to) -> undo.addAll(putsOf(from, to));
        }
        rows.write(List.of(change));
      }
      journal.unsynced.add(new Undo(rows, undo));
      journal.written++;
    }

    private Change restoring(Bytes key) {
      Object value = rows.get(key);
      return value == null ? new Delete(key) : new Put(key, value);
    }

    private List<Put> putsOf(Bytes from, Bytes to) {
      return rows.scan(from, to, Integer.MAX_VALUE).stream()
          .map(row -> new Put(row.key(), row.value()))
          .toList();
    }

    @Override
    public void sync(Object reminder) {
      throw new UnsupportedOperationException("the simulation times the syncs");
    }
  }

  private final Journal log = new Journal();
  private final Map<String, JournaledDisk> disks = new TreeMap<>();
  private final Map<Bytes, Object> foundingRows;

  /**
   * @param foundingRows what any table answers for a key that it lacks. All nodes may share them,
   *     and a row may be added before it is first read, so billions of accounts cost nothing. They
   *     are in no scan, and must never be deleted
   */
  public MemoryStorage(Map<Bytes, Object> foundingRows) {
    this.foundingRows = foundingRows;
  }

  @Override
  public Disk disk(String owner, boolean isLog) {
    return disks.computeIfAbsent(owner, _ -> new JournaledDisk(isLog));
  }

  @Override
  public Runnable syncLog() {
    return log.sync();
  }

  @Override
  public Runnable syncTable(String owner) {
    return disks.get(owner).journal.sync();
  }

  /** Keeps some prefix of each file's writes since its last sync. Returns how many are lost. */
  int tear(SplittableRandom random) {
    int lost = log.tear(random);
    for (JournaledDisk disk : disks.values()) {
      lost += disk.journal.tear(random);
    }
    return lost;
  }

  MemoryStorage emptied() {
    return new MemoryStorage(foundingRows);
  }

  /** With all that has been written so far. */
  MemoryStorage copy() {
    MemoryStorage copy = emptied();
    disks.forEach(
        (owner, disk) -> {
          JournaledDisk same = copy.new JournaledDisk(disk.journal == log);
          same.rows.write(disk.putsOf(Bytes.EMPTY, END));
          copy.disks.put(owner, same);
        });
    return copy;
  }
}
