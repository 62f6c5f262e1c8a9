package dev.piecewise.checker.refine;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.value.Values;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Pairs the generated names of a real run with those of a model's run, one to one.
 *
 * @param toModel the model's name for each real name that has been visible
 */
record Renaming(Map<String, String> toModel) {
  static final Renaming NONE = new Renaming(Map.of());

  static List<String> namesIn(Event event) {
    var names = new LinkedHashSet<String>();
    Values.forEachRef(
        event,
        ref -> {
          if (ref.isGenerated()) {
            names.add(ref.name());
          }
        });
    return List.copyOf(names);
  }

  /** A name that first appears in an input was made by a neighbour, so the model uses it too. */
  Renaming adopting(List<String> names) {
    Renaming renaming = this;
    for (String name : names) {
      renaming = renaming.toModel.containsKey(name) ? renaming : renaming.with(name, name);
    }
    return renaming;
  }

  Event translate(Event real) {
    return (Event)
        Values.replaceRefs(
            real,
            ref -> ref.isGenerated() ? ref.face().at(ref.node(), toModel.get(ref.name())) : ref);
  }

  /** Every extension under which a real output, with these names in it, is the model's. */
  List<Renaming> matching(Event real, List<String> realNames, Event model) {
    if (realNames.isEmpty()) {
      return real.equals(model) ? List.of(this) : List.of();
    }
    String unpaired =
        realNames.stream().filter(name -> !toModel.containsKey(name)).findFirst().orElse(null);
    if (unpaired == null) {
      return translate(real).equals(model) ? List.of(this) : List.of();
    }
    return namesIn(model).stream()
        .filter(name -> !toModel.containsValue(name))
        .flatMap(name -> with(unpaired, name).matching(real, realNames, model).stream())
        .toList();
  }

  private Renaming with(String real, String model) {
    var more = new HashMap<>(toModel);
    more.put(real, model);
    return new Renaming(Map.copyOf(more));
  }
}
