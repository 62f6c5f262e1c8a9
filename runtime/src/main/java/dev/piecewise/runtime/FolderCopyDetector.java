package dev.piecewise.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a data folder from a copy of it. The folder has an empty marker, whose name holds a random
 * number and the marker's own inode and time of birth. A copy keeps the name but not those two, and
 * so gets a new number. Each start replaces the marker, so that a backup which is copied over the
 * folder shows too. A snapshot of a whole file system does not.
 */
final class FolderCopyDetector {
  private static final String PREFIX = "place-";
  private static final String DRAFT = "place.draft";
  private static final int DIGITS = 16;

  private FolderCopyDetector() {}

  /** The number of a folder that this process has locked. */
  static long of(Path folder) throws IOException {
    List<Path> markers = markersIn(folder);
    boolean isOriginal = !markers.isEmpty() && originalsAmong(markers) == markers.size();
    long number = isOriginal ? numberOf(markers.getFirst()) : new SecureRandom().nextLong();
    if (!isOriginal) {
      // A crash must not leave these beside the new one.
      delete(markers, folder);
    }
    Path draft = folder.resolve(DRAFT);
    Files.deleteIfExists(draft);
    Files.createFile(draft);
    Files.move(draft, folder.resolve(nameFor(number, draft)), ATOMIC_MOVE);
    DurableFiles.force(folder);
    if (isOriginal) {
      delete(markers, folder);
    }
    return number;
  }

  /**
   * A backup that is copied over a folder leaves the newer files in it, and so restores nothing.
   */
  static void requireUnmixed(Path folder) throws IOException {
    List<Path> markers = markersIn(folder);
    if (markers.size() > 1 && originalsAmong(markers) < markers.size()) {
      throw new StartRefused(
          "A backup has been copied over the files in "
              + folder
              + ", so it holds a mixture of both. Move it away, and copy the backup to an empty"
              + " folder.");
    }
  }

  private static List<Path> markersIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> name(file).matches(PREFIX + "[0-9a-f]{16}-.*")).toList();
    }
  }

  private static int originalsAmong(List<Path> markers) throws IOException {
    int originals = 0;
    for (Path marker : markers) {
      originals += name(marker).equals(nameFor(numberOf(marker), marker)) ? 1 : 0;
    }
    return originals;
  }

  private static void delete(List<Path> markers, Path folder) throws IOException {
    for (Path marker : markers) {
      Files.delete(marker);
    }
    DurableFiles.force(folder);
  }

  private static long numberOf(Path marker) {
    return HexFormat.fromHexDigitsToLong(name(marker), PREFIX.length(), PREFIX.length() + DIGITS);
  }

  /** The device is left out, since its number may change when the machine boots. */
  private static String nameFor(long number, Path file) throws IOException {
    Instant born = Files.readAttributes(file, BasicFileAttributes.class).creationTime().toInstant();
    return "%s%016x-%s-%s.%s"
        .formatted(
            PREFIX,
            number,
            Files.getAttribute(file, "unix:ino"),
            born.getEpochSecond(),
            born.getNano());
  }

  private static String name(Path file) {
    return file.getFileName().toString();
  }
}
