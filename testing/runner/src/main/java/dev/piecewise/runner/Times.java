package dev.piecewise.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A table of what tests cost. It orders and packs the queue, and never decides what runs. */
record Times(Map<String, Cost> byName) {
  /** A method or class that takes less gets one line, to keep the table short. */
  private static final double BRIEF_SECONDS = 8;

  static Times read(Path file) throws IOException {
    var byName = new HashMap<String, Cost>();
    for (String line : Files.readAllLines(file)) {
      if (!line.startsWith("#") && !line.isBlank()) {
        String[] fields = line.strip().split(" +", 4);
        byName.put(
            fields[3],
            new Cost(
                Double.parseDouble(fields[0]),
                Double.parseDouble(fields[1]),
                Long.parseLong(fields[2])));
      }
    }
    return new Times(byName);
  }

  void write(Path file) throws IOException {
    var lines = new ArrayList<String>();
    lines.add("# Seconds, CPU seconds and MiB of a test, or of each test of a method or class.");
    lines.add("# \"piecewise test --keep-times\" renews testing/runner/times.txt from a run.");
    new TreeMap<>(byName)
        .forEach(
            (name, cost) ->
                lines.add(
                    String.format(
                        Locale.ROOT,
                        "%7.2f %7.2f %5d %s",
                        cost.seconds(),
                        cost.cpuSeconds(),
                        cost.mebibytes(),
                        name)));
    Files.write(file, lines);
  }

  Optional<Cost> of(Case test) {
    return test.keys().stream().filter(byName::containsKey).map(byName::get).findFirst();
  }

  /** The table of just these tests, with the newer figures where there are any. */
  Times renewed(Times newer, Collection<Case> tests) {
    var costs = new HashMap<Case, Cost>();
    var groups = new HashMap<String, List<Cost>>();
    for (Case test : tests) {
      newer.of(test).or(() -> of(test)).ifPresent(cost -> costs.put(test, cost));
    }
    costs.forEach(
        (test, cost) ->
            test.keys()
                .forEach(key -> groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(cost)));
    var renewed = new HashMap<String, Cost>();
    for (Case test : costs.keySet()) {
      String key =
          test.keys().reversed().stream()
              .filter(wider -> sum(groups.get(wider)).seconds() < BRIEF_SECONDS)
              .findFirst()
              .orElse(test.name());
      renewed.put(key, sum(groups.get(key)).sharedBy(groups.get(key).size()));
    }
    return new Times(renewed);
  }

  private static Cost sum(List<Cost> costs) {
    return costs.stream().reduce(Cost.NOTHING, Cost::then);
  }
}
