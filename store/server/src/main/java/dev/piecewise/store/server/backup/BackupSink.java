package dev.piecewise.store.server.backup;

import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.Subtransaction;

/** Keeps what a {@link BackupProtocol} reads, until a {@link PageMerger} puts it together. */
public interface BackupSink {
  /** The pages of the slots from {@code firstSlot} on come in order, and without gaps. */
  void page(Backup.Section section, int firstSlot, Backup.Page page);

  /** The commits of one batch come in order. */
  void commit(long sequence, Subtransaction part);
}
