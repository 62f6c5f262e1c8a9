package dev.piecewise.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a test needs of the machine. The file needs.txt explains each part.
 *
 * @param cores how many it reserves, or keeps busy if it is a batch test
 * @param processors how many its JVM believes it has
 */
record Needs(int cores, int processors, boolean batch, boolean network, boolean quick) {
  static final Needs OF_A_CLUSTER = new Needs(3, 32, false, false, false);

  private Needs with(String word) {
    String[] parts = word.split("=", 2);
    return switch (parts[0]) {
      case "cores" -> new Needs(Integer.parseInt(parts[1]), processors, batch, network, quick);
      case "processors" -> new Needs(cores, Integer.parseInt(parts[1]), batch, network, quick);
      case "batch" -> new Needs(4, 4, true, network, quick);
      case "network" -> new Needs(cores, processors, batch, true, quick);
      case "quick" -> new Needs(cores, processors, batch, network, true);
      default -> throw new IllegalArgumentException("needs.txt has the unknown word " + word);
    };
  }

  /** A line of needs.txt. */
  record Rule(Pattern names, List<String> words) {
    static Rule parse(String line) {
      List<String> words = List.of(line.strip().split("\\s+"));
      String names =
          Arrays.stream(words.getFirst().split("\\*", -1))
              .map(Pattern::quote)
              .collect(Collectors.joining(".*"));
      return new Rule(Pattern.compile(names + "([./\\[].*)?"), words.subList(1, words.size()));
    }

    static List<Rule> read(Path file) throws IOException {
      return Files.readAllLines(file).stream()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(Rule::parse)
          .toList();
    }
  }

  static Needs of(String name, List<Rule> rules) {
    Needs needs = OF_A_CLUSTER;
    for (Rule rule : rules) {
      if (rule.names().matcher(name).matches()) {
        for (String word : rule.words()) {
          needs = needs.with(word);
        }
      }
    }
    return needs;
  }
}
