package dev.piecewise.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The inputs that are kept for one parser: a small set that reaches much of it, and every one that
 * once broke it. The first is one file, with an input in Base64 on each line.
 */
record Corpus(Parser parser) {
  private static final Path HOME =
      Path.of(System.getProperty("piecewise.root", "."), "testing", "fuzz");
  private static final int MOST_BYTES = 24 << 10;

  List<byte[]> inputs() throws IOException {
    var inputs = new ArrayList<>(filesIn(HOME.resolve("findings").resolve(parser.toString())));
    if (Files.exists(file())) {
      Files.readAllLines(file()).forEach(line -> inputs.add(Base64.getDecoder().decode(line)));
    }
    return inputs;
  }

  /** Replaces the small set with as many of a folder's files as fit, the shortest first. */
  void keep(Path folder) throws IOException {
    var lines = new ArrayList<String>();
    int bytes = 0;
    for (byte[] input : filesIn(folder)) {
      bytes += input.length + 1;
      if (bytes <= MOST_BYTES) {
        lines.add(Base64.getEncoder().encodeToString(input));
      }
    }
    Files.createDirectories(file().getParent());
    Files.write(file(), lines);
  }

  private Path file() {
    return HOME.resolve("corpus").resolve(parser + ".base64");
  }

  private static List<byte[]> filesIn(Path folder) throws IOException {
    var contents = new ArrayList<byte[]>();
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.list(folder)) {
        for (Path file : files.sorted().toList()) {
          contents.add(Files.readAllBytes(file));
        }
      }
    }
    contents.sort(Comparator.comparingInt(input -> input.length));
    return contents;
  }
}
