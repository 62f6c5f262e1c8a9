package dev.piecewise.store.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.tukaani.xz.XZInputStream;

/**
 * What the clients of a local cluster were told by a released build. See {@code
 * testing/old-folders}.
 *
 * @param confirmed how the folder's state was confirmed when it was made
 * @param placement each shard's nodes, once the change that was under way has finished
 * @param values the acknowledged plain writes; null for a deletion
 * @param feeds the ids that the feed gave after each cursor; null in a release without a feed
 * @param users whether each may still log in, with "NAME-password"; null in a release without users
 */
record OldFolder(
    String confirmed,
    Map<Integer, List<Integer>> placement,
    int accounts,
    long opening,
    List<Transfer> transfers,
    Map<String, String> values,
    Map<String, List<String>> feeds,
    Map<String, Boolean> users) {
  private static final String MARKER = "place-";
  private static final int MARKER_DIGITS = 16;

  /**
   * A transaction that was sent once.
   *
   * @param until null if it had none
   * @param reply empty if none came
   */
  record Transfer(String id, Long until, int payer, int payee, long amount, String reply) {
    boolean hadOutcome() {
      return reply.equals("COMMITTED") || reply.startsWith("DECLINED");
    }

    List<String> command() {
      var words = new ArrayList<>(List.of("TXN", id));
      if (until != null) {
        words.addAll(List.of("UNTIL", until.toString()));
      }
      words.addAll(List.of("ADDMIN", "account:" + payer, Long.toString(-amount), "0"));
      words.addAll(List.of("ADD", "account:" + payee, Long.toString(amount)));
      words.addAll(List.of("SET", "journal:" + id, Long.toString(amount)));
      return words;
    }
  }

  /** Leaves the cluster in {@code dir/cluster}, as the release's own nodes had left it. */
  static OldFolder unpack(Path archive, Path dir) throws IOException {
    try (var entries =
        new ZipInputStream(
            new BufferedInputStream(new XZInputStream(Files.newInputStream(archive))))) {
      for (ZipEntry entry; (entry = entries.getNextEntry()) != null; ) {
        Path file = dir.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(entries, file);
        if (file.getFileName().toString().startsWith(MARKER)) {
          rebindMarker(file);
        }
      }
    }
    return new ObjectMapper().readValue(dir.resolve("told.json").toFile(), OldFolder.class);
  }

  /**
   * A folder's marker is named after its own inode and time of birth, which no archive can keep. It
   * gets the name that the release would have given this file, with the folder's number unchanged.
   * Otherwise the test would be of restoring copies, and not of an upgrade in place.
   */
  private static void rebindMarker(Path marker) throws IOException {
    String number = marker.getFileName().toString().substring(0, MARKER.length() + MARKER_DIGITS);
    Instant born =
        Files.readAttributes(marker, BasicFileAttributes.class).creationTime().toInstant();
    Object inode = Files.getAttribute(marker, "unix:ino");
    Files.move(
        marker,
        marker.resolveSibling(
            "%s-%s-%s.%s".formatted(number, inode, born.getEpochSecond(), born.getNano())));
  }
}
