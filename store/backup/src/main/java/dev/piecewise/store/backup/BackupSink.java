package dev.piecewise.store.backup;

import dev.piecewise.store.contracts.backup.Backup;

/** Keeps what a {@link BackupProtocol} reads, until a {@link PageMerger} puts it together. */
public interface BackupSink {
  /** The pages of the slots from {@code firstSlot} on come in order, and without gaps. */
  void page(Backup.Section section, int firstSlot, Backup.Page page);

  /** The entries of the streams in those pages, in the same order. */
  void entries(int firstSlot, Backup.Entries entries);

  /** The changes of one batch come in order. */
  void change(RowChange change);
}
