package dev.piecewise.store.recovery;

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

/**
 * Keeps the reports of {@code recover} in a node's folder, as one file for each page. Both requests
 * are answered with a {@link Page}.
 *
 * <pre>
 * PIECEWISE REPORTS PUT name base64
 * PIECEWISE REPORTS AFTER name
 * </pre>
 */
public record RecoveryReports(Path dataFolder) {
  private static final String NAME = "[0-9a-f]{16}-[0-9a-f]{8}";

  /** Its name is null if there is no further page. */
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
        DurableFiles.replace(
            folder.resolve(words.get(1)), Base64.getDecoder().decode(words.get(2)));
        return new Page(words.get(1), "");
      }
      RecoveryAdmin.require(
          words.size() == 2 && words.getFirst().equals("AFTER"), "REPORTS takes PUT or AFTER");
      Optional<String> next = firstAfter(words.getLast(), folder);
      if (next.isEmpty()) {
        return new Page(null, "");
      }
      byte[] contents = Files.readAllBytes(folder.resolve(next.get()));
      return new Page(next.get(), Base64.getEncoder().encodeToString(contents));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static Optional<String> firstAfter(String previous, Path folder) throws IOException {
    try (Stream<Path> files = Files.isDirectory(folder) ? Files.list(folder) : Stream.empty()) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(NAME) && name.compareTo(previous) > 0)
          .min(Comparator.naturalOrder());
    }
  }
}
