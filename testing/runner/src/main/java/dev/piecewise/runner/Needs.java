package dev.piecewise.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a test needs of the machine. The file needs.txt explains each part.
 *
 * @param cores how many it reserves, or keeps busy if it is a batch test
 * @param processors how many its JVM believes it has
 */
record Needs(int cores, int processors, Set<Trait> traits) {
  static final Needs OF_A_CLUSTER = new Needs(2, 32, Set.of());

  enum Trait {
    BATCH,
    NETWORK,
    QUICK,
    OPTIMIZED,
    UNWATCHED
  }

  boolean batch() {
    return traits.contains(Trait.BATCH);
  }

  boolean network() {
    return traits.contains(Trait.NETWORK);
  }

  boolean quick() {
    return traits.contains(Trait.QUICK);
  }

  boolean isCluster() {
    return processors == OF_A_CLUSTER.processors();
  }

  /** Whether its JVMs are set up to start cheaply, as {@link ShortLivedJvms} says. */
  boolean hasShortLivedJvms() {
    return isCluster() && !traits.contains(Trait.OPTIMIZED);
  }

  /** Whether it might pass for want of CPU time, which a {@link StarvationDetector} prevents. */
  boolean isWatchedForStarvation() {
    return isCluster() && !traits.contains(Trait.UNWATCHED);
  }

  private Needs with(String word) {
    String[] parts = word.split("=", 2);
    return switch (parts[0]) {
      case "cores" -> new Needs(Integer.parseInt(parts[1]), processors, traits);
      case "processors" -> new Needs(cores, Integer.parseInt(parts[1]), traits);
      case "batch" -> new Needs(4, 4, traits).with(Trait.BATCH);
      case "network" -> with(Trait.NETWORK);
      case "quick" -> with(Trait.QUICK);
      case "optimized" -> with(Trait.OPTIMIZED);
      case "unwatched" -> with(Trait.UNWATCHED);
      default -> throw new IllegalArgumentException("needs.txt has the unknown word " + word);
    };
  }

  private Needs with(Trait trait) {
    var more = EnumSet.of(trait);
    more.addAll(traits);
    return new Needs(cores, processors, Set.copyOf(more));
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
