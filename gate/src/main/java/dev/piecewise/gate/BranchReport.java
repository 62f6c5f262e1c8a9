package dev.piecewise.gate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.aim.Edit;
import dev.piecewise.checker.aim.Probe;
import dev.piecewise.checker.aim.Probes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The report of {@code check --branches}. */
final class BranchReport {
  private BranchReport() {}

  static void write(Probes probes, ArrayNode into, Consumer<String> say) {
    Map<String, List<Probe>> missed = branchesByPackage(probes.unreached());
    say.accept("\nBranches that these checks took:");
    branchesByPackage(probes.all())
        .forEach(
            (name, all) -> {
              List<Probe> never = missed.getOrDefault(name, List.of());
              int taken = all.size() - never.size();
              List<String> places = never.stream().map(Probe::place).distinct().toList();
              ObjectNode entry = into.addObject().put("package", name);
              entry.put("taken", taken).put("of", all.size());
              places.forEach(entry.putArray("never")::add);
              say.accept("  %s: %d of %d".formatted(name, taken, all.size()));
              if (!places.isEmpty()) {
                say.accept("    never: " + String.join(", ", places));
              }
            });
  }

  private static Map<String, List<Probe>> branchesByPackage(List<Probe> probes) {
    return probes.stream()
        .filter(Probe::isBranch)
        .collect(
            Collectors.groupingBy(
                it -> Edit.packageOf(it.type()), TreeMap::new, Collectors.toList()));
  }
}
