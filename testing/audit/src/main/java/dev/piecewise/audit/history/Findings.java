package dev.piecewise.audit.history;

import dev.piecewise.audit.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The first few violations of each kind. One bug tends to cause thousands. */
final class Findings {
  private static final int KEPT_OF_EACH_KIND = 5;

  private final Map<Kind, List<Violation>> found = new EnumMap<>(Kind.class);

  void add(Kind kind, String sentence, List<Exchange> evidence) {
    List<Violation> alike = found.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (alike.size() < KEPT_OF_EACH_KIND) {
      alike.add(new Violation(kind, sentence, List.copyOf(evidence)));
    }
  }

  void add(Kind kind, String sentence, Transaction... involved) {
    add(kind, sentence, Arrays.stream(involved).flatMap(t -> t.evidence().stream()).toList());
  }

  List<Violation> all() {
    return found.values().stream().flatMap(List::stream).toList();
  }
}
