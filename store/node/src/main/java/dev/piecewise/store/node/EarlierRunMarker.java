package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.store.placement.MarkHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the file that release 0.2.0 kept in a data folder until it stopped in order. */
final class EarlierRunMarker {
  /** A boot's id, and the folder's device and inode. It is empty if the system did not say. */
  private static final String PLACE = "([-0-9a-f]{36} -?\\d+ -?\\d+)?";

  private EarlierRunMarker() {}

  /**
   * The file names a place or says "missed a start", and has no checksum. So one that is damaged or
   * cannot be read counts as the worse of the two.
   */
  static MarkHistory.End endIn(Path folder) {
    Path file = folder.resolve("running");
    try {
      return Files.readString(file, ISO_8859_1).matches(PLACE)
          ? MarkHistory.End.CRASHED
          : MarkHistory.End.MISSED_A_START;
    } catch (IOException _) {
      return Files.notExists(file) ? MarkHistory.End.STOPPED : MarkHistory.End.MISSED_A_START;
    }
  }
}
