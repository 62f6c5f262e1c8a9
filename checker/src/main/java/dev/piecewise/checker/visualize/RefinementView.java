package dev.piecewise.checker.visualize;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.refine.ModelRun;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.visualize.TraceFrames.Frame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a run shows to the model that it is to refine, and how the model follows. */
final class RefinementView {
  private final ModelRun run;
  private final List<ObservedEvent> unmatched = new ArrayList<>();
  private final List<Integer> matchedAt = new ArrayList<>(List.of(0));

  RefinementView(Check check) {
    run = new ModelRun(check);
  }

  /** Returns those of a step's events that the model can see, in words. */
  List<String> show(ClosedSystem closedSystem, StepInput stepInput, List<Emission> emitted) {
    ObservedEvent cause =
        switch (stepInput) {
          case StepInput.Deliver(InFlightMessage it) ->
              closedSystem.sightingOf(closedSystem.route(it.to()), it);
          case StepInput.Duplicate(InFlightMessage it) ->
              closedSystem.sightingOf(closedSystem.route(it.to()), it);
          case StepInput.CrashNode crash -> ObservedEvent.of(crash);
          default -> null;
        };
    List<ObservedEvent> visible =
        Stream.concat(Stream.of(cause), emitted.stream().map(closedSystem::sightingOf))
            .filter(each -> each != null && each.isSeenBy(ObservedEvent.REFINEMENT))
            .toList();
    unmatched.addAll(visible);
    return visible.stream().map(each -> ObservedEvent.describe(List.of(each))).toList();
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
    List<Map<AddressOwner, MachineState>> states = run.states();
    for (int index = 0; index < states.size(); index++) {
      var machines = new TreeMap<String, Map<String, String>>();
      states
          .get(index)
          .forEach(
              (home, machineState) ->
                  machines.put(home.address().toString(), MachineView.of(machineState)));
      int frame = matchedAt.get(index);
      frames.set(frame, frames.get(frame).modelling(machines));
    }
  }
}
