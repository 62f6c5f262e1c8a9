package dev.piecewise.store.server.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.store.contracts.backup.Backup;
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
 */
public record BackupManifest(
    String cluster,
    String began,
    String ended,
    int shards,
    int retentionSeconds,
    String cursor,
    @JsonInclude(JsonInclude.Include.NON_NULL) Boolean needsLogins,
    List<DataFile> files) {
  /**
   * The keys or the ids of some slots.
   *
   * @param expiredBelowMillis see {@link Backup.Page}
   */
  public record DataFile(
      Backup.Section section,
      int firstSlot,
      int lastSlot,
      long expiredBelowMillis,
      long rows,
      long bytes,
      String sha256) {
    static String nameOf(Backup.Section section, int firstSlot) {
      return section.name().toLowerCase(Locale.ROOT) + "-" + firstSlot;
    }
  }

  public long rowsOf(Backup.Section section) {
    return files.stream().filter(it -> it.section() == section).mapToLong(DataFile::rows).sum();
  }
}
