package dev.piecewise.gate;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.coverage.PieceCoverage;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** What the checks reached in each real piece, and which of its messages have no step rule. */
record CoverageReport(List<PieceCoverage> pieces) {
  void tellAll(Consumer<String> say) {
    if (!pieces.isEmpty()) {
      say.accept("\nWhat these checks reached:");
    }
    pieces.forEach(piece -> say.accept(piece.report().indent(2).stripTrailing()));
  }

  void tellUnruled(Consumer<String> say) {
    List<PieceCoverage> lacking = pieces.stream().filter(it -> !it.unruled().isEmpty()).toList();
    if (!lacking.isEmpty()) {
      say.accept("\nMessages that are sent, and that no step rule names:");
    }
    lacking.forEach(it -> say.accept("  " + it.piece() + ": " + Gate.some(it.unruled())));
  }

  void describe(ArrayNode into) {
    for (PieceCoverage piece : pieces) {
      ObjectNode entry = into.addObject().put("piece", piece.piece());
      for (PieceCoverage.Count count : piece.counts()) {
        ObjectNode counted =
            entry
                .putObject(count.verb().name().toLowerCase(Locale.ROOT))
                .put("reached", count.reached())
                .put("of", count.all());
        count.never().forEach(counted.putArray("never")::add);
      }
      piece.unruled().forEach(entry.putArray("without_step_rule")::add);
    }
  }
}
