package dev.piecewise.cli.dist;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Fits the documents to the archive, which lacks the sources, the examples and the journal. */
final class ArchivePages {
  /** A relative link: its text, and its target without the anchor. */
  private static final Pattern LINK =
      Pattern.compile("\\[([^\\[\\]]*)]\\(([^)#:\\s]+)(?:#[^)]*)?\\)");

  private ArchivePages() {}

  /** Where a page links to what is not beneath the root, it then names that file instead. */
  static void dropDeadLinks(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        String text =
            LINK.matcher(Files.readString(page))
                .replaceAll(link -> Matcher.quoteReplacement(fitted(link, page, root)));
        // It may be a symbolic link into the source tree.
        Files.delete(page);
        Files.writeString(page, text);
      }
    }
  }

  private static String fitted(MatchResult link, Path page, Path root) {
    Path target = page.resolveSibling(link.group(2)).normalize();
    return Files.exists(target)
        ? link.group()
        : "%s (`%s` in the source tree)"
            .formatted(link.group(1), root.normalize().relativize(target));
  }
}
