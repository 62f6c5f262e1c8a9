package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.BackupManifest.DataFile;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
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
      backup.read(
          file(part),
          (key, content) -> {
            if (content instanceof Backup.Value(Bytes value, var expiry) && expiry.isEmpty()) {
              taker.accept(key, value);
            }
          });
    }
  }

  @Override
  public void readOthers(int part, BiConsumer<Bytes, Backup.Content> taker) throws IOException {
    if (file(part).streams() > 0 || file(part).expiring() > 0) {
      backup.read(
          file(part),
          (key, content) -> {
            if (!(content instanceof Backup.Value value) || value.expiry().isPresent()) {
              taker.accept(key, content);
            }
          });
    }
  }

  @Override
  public void readIds(int part, BiConsumer<Bytes, RecordedOutcome> taker) throws IOException {
    if (file(part).section() == Backup.Section.IDS) {
      backup.read(file(part), (id, it) -> taker.accept(id, ((Backup.Outcome) it).outcome()));
    }
  }

  @Override
  public OptionalLong deadlinesBelowMillis() {
    BackupManifest manifest = backup.manifest();
    Instant latest = Instant.parse(manifest.ended()).plusSeconds(manifest.retentionSeconds() + 1L);
    return manifest.rowsOf(Backup.Section.IDS) == 0
        ? OptionalLong.empty()
        : OptionalLong.of(latest.toEpochMilli());
  }

  @Override
  public List<IdFence.Closed> closed() {
    return backup.manifest().files().stream()
        .flatMap(it -> it.closed().stream())
        .distinct()
        .toList();
  }

  @Override
  public long expiredBelowMillis(SlotRange slots) {
    return backup.manifest().files().stream()
        .filter(file -> file.firstSlot() <= slots.last() && file.lastSlot() >= slots.first())
        .mapToLong(DataFile::expiredBelowMillis)
        .max()
        .orElseThrow();
  }

  @Override
  public List<String> guards() {
    return backup.manifest().guards();
  }

  private DataFile file(int part) {
    return backup.manifest().files().get(part);
  }
}
