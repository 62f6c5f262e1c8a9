package dev.piecewise.checker.refine;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.refine.ModelStates.Node;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.ObservedEvent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One run of the model that explains as much of a real run as any does, for a person to read. It
 * takes hidden steps as late as it can. It judges nothing: the {@link SubsetAutomaton} has done
 * that.
 */
public final class ModelRun {
  /** Each way to explain the run so far, with the way that it came from one real step earlier. */
  private final List<Map<Candidate, Candidate>> origins = new ArrayList<>();

  private final RefinementMapping mapping;

  public ModelRun(Check check) {
    mapping = new RefinementMapping(check);
    var start =
        new Candidate(new ModelStates(ClosedSystem.ofModel(check), mapping).start(), Renaming.NONE);
    origins.add(Map.of(start, start));
  }

  /** Follows a real step's visible events, which the acceptor must have let pass. */
  public void follow(List<ObservedEvent> visible) {
    List<ObservedEvent> events = mapping.of(visible);
    if (events.isEmpty()) {
      var unchanged = new LinkedHashMap<Candidate, Candidate>();
      origins.getLast().keySet().forEach(each -> unchanged.put(each, each));
      origins.add(unchanged);
      return;
    }
    var step = new RealStep(events);
    List<Map<Candidate, Candidate>> explained =
        Stream.<Map<Candidate, Candidate>>generate(LinkedHashMap::new)
            .limit(events.size() + 1)
            .toList();
    origins.getLast().keySet().forEach(each -> explained.getFirst().put(each, each));
    for (int at = 0; at < events.size(); at++) {
      addHiddenSteps(explained.get(at));
      for (var way : explained.get(at).entrySet()) {
        step.follow(
            way.getKey(),
            at,
            (next, count) -> explained.get(count).putIfAbsent(next, way.getValue()));
      }
    }
    origins.add(explained.getLast());
  }

  private static void addHiddenSteps(Map<Candidate, Candidate> ways) {
    for (var waiting = new ArrayDeque<>(ways.keySet()); !waiting.isEmpty(); ) {
      Candidate candidate = waiting.remove();
      for (Node next : candidate.state().hidden()) {
        var further = new Candidate(next, candidate.renaming());
        if (ways.putIfAbsent(further, ways.get(candidate)) == null) {
          waiting.add(further);
        }
      }
    }
  }

  /** The model's machines at the start, and after each step that was followed. */
  public List<Map<AddressOwner, MachineState>> states() {
    var states = new ArrayDeque<Map<AddressOwner, MachineState>>();
    Candidate way = origins.getLast().keySet().iterator().next();
    for (Map<Candidate, Candidate> origin : origins.reversed()) {
      states.addFirst(way.state().machines());
      way = origin.get(way);
    }
    return List.copyOf(states);
  }
}
