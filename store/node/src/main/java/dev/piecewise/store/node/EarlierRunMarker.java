package dev.piecewise.store.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.store.placement.MarkHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the file that release 0.2.0 kept in a data folder until it stopped in order. */
final class EarlierRunMarker {
  private EarlierRunMarker() {}

  static MarkHistory.End endIn(Path folder) {
    Path file = folder.resolve("running");
    try {
      return Files.readString(file, ISO_8859_1).equals("missed a start")
          ? MarkHistory.End.MISSED_A_START
          : MarkHistory.End.CRASHED;
    } catch (IOException _) {
      return Files.notExists(file) ? MarkHistory.End.STOPPED : MarkHistory.End.CRASHED;
    }
  }
}
