package dev.piecewise.store.server.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.server.backup.BackupFolder;
import dev.piecewise.store.server.backup.BackupManifest.DataFile;
import java.io.IOException;
import java.util.function.BiConsumer;

/** The keys and ids that a restored cluster is founded with. Each data file is a part. */
public record BackupKeys(BackupFolder backup) implements KeySource {
  @Override
  public String digest() {
    return backup.checksum().substring(0, 2 * Long.BYTES);
  }

  @Override
  public int parts() {
    return backup.manifest().files().size();
  }

  @Override
  public SlotRange slotsOf(int part) {
    return new SlotRange(file(part).firstSlot(), file(part).lastSlot());
  }

  @Override
  public void read(int part, BiConsumer<Bytes, Bytes> taker) throws IOException {
    if (file(part).section() == Backup.Section.KEYS) {
      backup.read(file(part), (key, it) -> taker.accept(key, ((Backup.Value) it).bytes()));
    }
  }

  @Override
  public void readIds(int part, BiConsumer<Bytes, RecordedOutcome> taker) throws IOException {
    if (hasIds(part)) {
      backup.read(file(part), (id, it) -> taker.accept(id, ((Backup.Outcome) it).outcome()));
    }
  }

  @Override
  public boolean hasIds(int part) {
    return file(part).section() == Backup.Section.IDS;
  }

  @Override
  public long expiredBelowMillis(SlotRange slots) {
    return backup.manifest().files().stream()
        .filter(file -> file.firstSlot() <= slots.last() && file.lastSlot() >= slots.first())
        .mapToLong(DataFile::expiredBelowMillis)
        .max()
        .orElseThrow();
  }

  private DataFile file(int part) {
    return backup.manifest().files().get(part);
  }
}
