package dev.piecewise.store.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.IdFence;
import java.util.List;
import java.util.Locale;

/**
 * What a finished backup says of itself.
 *
 * @param cluster the identity of the cluster that it was taken from
 * @param began all that was acknowledged before this time is in it
 * @param cursor where the feed goes on from it
 * @param needsLogins whether its cluster did. Null if that is not known, as in a backup of an
 *     earlier release
 * @param guards those of its cluster. Each character stands for one byte
 */
public record BackupManifest(
    String cluster,
    String began,
    String ended,
    int shards,
    int retentionSeconds,
    String cursor,
    @JsonInclude(JsonInclude.Include.NON_NULL) Boolean needsLogins,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> guards,
    List<DataFile> files) {
  public BackupManifest {
    guards = guards == null ? List.of() : List.copyOf(guards);
  }

  /**
   * The keys or the ids of some slots.
   *
   * @param expiredBelowMillis see {@link Backup.Page}
   * @param closed likewise
   * @param streams how many of the rows are the keys of streams
   * @param entries how many further rows their entries take
   * @param expiring how many of the rows are keys with an expiry
   */
  public record DataFile(
      Backup.Section section,
      int firstSlot,
      int lastSlot,
      long expiredBelowMillis,
      long rows,
      long bytes,
      String sha256,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<IdFence.Closed> closed,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long streams,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long entries,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long expiring) {
    public DataFile {
      closed = closed == null ? List.of() : List.copyOf(closed);
    }

    static String nameOf(Backup.Section section, int firstSlot) {
      return section.name().toLowerCase(Locale.ROOT) + "-" + firstSlot;
    }
  }

  public long rowsOf(Backup.Section section) {
    return files.stream().filter(it -> it.section() == section).mapToLong(DataFile::rows).sum();
  }
}
