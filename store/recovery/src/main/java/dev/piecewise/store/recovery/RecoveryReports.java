package dev.piecewise.store.recovery;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Keeps the reports of {@code recover} in a node's folder, as one file for each page. Its name is
 * the page's and a checksum, which release 0.2.0 left out. Both requests are answered with a {@link
 * Page}.
 *
 * <pre>
 * PIECEWISE REPORTS PUT name base64
 * PIECEWISE REPORTS AFTER name
 * </pre>
 */
public record RecoveryReports(Path dataFolder) {
  private static final String NAME = "[0-9a-f]{16}-[0-9a-f]{8}";
  private static final int NAME_LENGTH = 16 + 1 + 8;

  /** Its name is null if there is no further page, and its contents are if they are damaged. */
  public record Page(String name, String base64) {}

  /**
   * Blocks on the disk.
   *
   * @throws IllegalArgumentException if the words are neither request
   */
  public Page answer(List<String> words) {
    Path folder = dataFolder.resolve("recoveries");
    try {
      if (words.size() == 3 && words.getFirst().equals("PUT") && words.get(1).matches(NAME)) {
        DurableFiles.create(folder);
        byte[] contents = Base64.getDecoder().decode(words.get(2));
        DurableFiles.replace(folder.resolve(fileNameOf(words.get(1), contents)), contents);
        return new Page(words.get(1), "");
      }
      RecoveryAdmin.require(
          words.size() == 2 && words.getFirst().equals("AFTER"), "REPORTS takes PUT or AFTER");
      Optional<String> next = firstAfter(words.getLast(), folder);
      if (next.isEmpty()) {
        return new Page(null, "");
      }
      byte[] contents = Files.readAllBytes(folder.resolve(next.get()));
      String name = next.get().substring(0, NAME_LENGTH);
      boolean isWhole = next.get().equals(name) || next.get().equals(fileNameOf(name, contents));
      return new Page(name, isWhole ? Base64.getEncoder().encodeToString(contents) : null);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String fileNameOf(String name, byte[] contents) {
    var checksum = new CRC32C();
    checksum.update(name.getBytes(US_ASCII));
    checksum.update(contents);
    return "%s-%08x".formatted(name, checksum.getValue());
  }

  private static Optional<String> firstAfter(String previous, Path folder) throws IOException {
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(NAME + "(-[0-9a-f]{8})?"))
          .filter(name -> name.substring(0, NAME_LENGTH).compareTo(previous) > 0)
          .min(Comparator.naturalOrder());
    }
  }
}
