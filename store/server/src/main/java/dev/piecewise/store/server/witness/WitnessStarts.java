package dev.piecewise.store.server.witness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.DiskMark;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The latest mark of each start, as its node has recorded it in a witness. Each is an empty file
 * whose name holds the mark, so it cannot be torn, and one listing reads them all.
 */
record WitnessStarts(WitnessFolder folder, long generation) {
  private static final Pattern NAME =
      Pattern.compile("([0-9a-f]{16})-([0-9a-f]{8})" + "-([0-9a-f]{16})".repeat(5) + "\\.start");

  void add(DiskMark mark) throws IOException {
    try (var file = FileChannel.open(fileOf(mark), CREATE, WRITE)) {
      file.force(true);
    }
    DurableFiles.force(folder.path());
    for (DiskMark earlier : list()) {
      if (earlier.node() == mark.node() && mark.continues(earlier) && !mark.equals(earlier)) {
        delete(earlier);
      }
    }
  }

  void delete(DiskMark mark) throws IOException {
    Files.deleteIfExists(fileOf(mark));
  }

  void deleteEarlier() throws IOException {
    for (Matcher name : names().filter(it -> generationIn(it) < generation).toList()) {
      Files.deleteIfExists(folder.path().resolve(name.group()));
    }
  }

  /** In order of node and serial. */
  List<DiskMark> list() throws IOException {
    return names()
        .filter(name -> generationIn(name) == generation)
        .map(WitnessStarts::markIn)
        .toList();
  }

  private Stream<Matcher> names() throws IOException {
    return WitnessFolder.filesIn(folder.path()).stream()
        .sorted()
        .map(NAME::matcher)
        .filter(name -> name.matches() && name.group(1).equals(folder.founding()));
  }

  private static long generationIn(Matcher name) {
    return HexFormat.fromHexDigitsToLong(name.group(6));
  }

  private static DiskMark markIn(Matcher name) {
    return new DiskMark(
        HexFormat.fromHexDigits(name.group(2)),
        HexFormat.fromHexDigitsToLong(name.group(3)),
        HexFormat.fromHexDigitsToLong(name.group(4)),
        HexFormat.fromHexDigitsToLong(name.group(5)),
        HexFormat.fromHexDigitsToLong(name.group(7)));
  }

  private Path fileOf(DiskMark mark) {
    return folder
        .path()
        .resolve(
            "%s-%08x-%016x-%016x-%016x-%016x-%016x.start"
                .formatted(
                    folder.founding(),
                    mark.node(),
                    mark.serial(),
                    mark.start(),
                    mark.count(),
                    generation,
                    mark.disk()));
  }
}
