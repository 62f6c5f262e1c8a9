package dev.piecewise.checker.film;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.film.Film.Frame;
import dev.piecewise.checker.refine.ModelRun;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a run shows to the model that it is to refine, and how the model follows. */
final class ModelSide {
  private final ModelRun run;
  private final List<Sighting> unmatched = new ArrayList<>();
  private final List<Integer> matchedAt = new ArrayList<>(List.of(0));

  ModelSide(Check check) {
    run = new ModelRun(check);
  }

  /** Returns those of a step's events that the model can see, in words. */
  List<String> show(Wiring wiring, Input input, List<Emission> emitted) {
    Sighting cause =
        switch (input) {
          case Input.Deliver(Envelope it) -> wiring.sightingOf(wiring.route(it.to()), it);
          case Input.Duplicate(Envelope it) -> wiring.sightingOf(wiring.route(it.to()), it);
          case Input.CrashNode crash -> Sighting.of(crash);
          default -> null;
        };
    List<Sighting> visible =
        Stream.concat(Stream.of(cause), emitted.stream().map(wiring::sightingOf))
            .filter(each -> each != null && each.isSeenBy(Sighting.REFINEMENT))
            .toList();
    unmatched.addAll(visible);
    return visible.stream().map(each -> Sighting.describe(List.of(each))).toList();
  }

  /** For a step that the checker has accepted, with any that a crash cut short before it. */
  void match(int frame) {
    if (!unmatched.isEmpty()) {
      run.follow(List.copyOf(unmatched));
      unmatched.clear();
      matchedAt.add(frame);
    }
  }

  /** Only the end of the run tells which of the model's choices was the right one. */
  void addTo(List<Frame> frames) {
    List<Map<Route, Local>> states = run.states();
    for (int index = 0; index < states.size(); index++) {
      var machines = new TreeMap<String, Map<String, String>>();
      states
          .get(index)
          .forEach((home, local) -> machines.put(home.address().toString(), Portrait.of(local)));
      int frame = matchedAt.get(index);
      frames.set(frame, frames.get(frame).modelling(machines));
    }
  }
}
