package dev.piecewise.checker.refine;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.packed.Catalog;
import dev.piecewise.checker.packed.Move;
import dev.piecewise.checker.packed.Rules;
import dev.piecewise.checker.packed.State;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The states of a model that runs alone, each with the moves from it, found as they are needed. */
final class ModelStates {
  /** A whole step of the model, with the crash that cuts or replaces it if there is one. */
  record Transition(List<Sighting> shown, Node target) {}

  /** What is done to the model: an input or nothing, and then a crash or nothing. */
  private record Stimulus(Event input, Input.CrashNode crash) {}

  private static final Stimulus NOTHING = new Stimulus(null, null);

  final Hunches hunches = new Hunches();
  private final Catalog catalog;
  private final Rules rules;
  private final Map<Bytes, Node> nodes = new ConcurrentHashMap<>();

  ModelStates(Wiring wiring) {
    catalog = new Catalog(wiring, new Coverage(wiring.check));
    rules = Rules.explaining(wiring.check);
  }

  Node start() {
    return node(catalog.unobservedStart());
  }

  int count() {
    return nodes.size();
  }

  private Node node(State state) {
    return nodes.computeIfAbsent(state.toBytes(), Node::new);
  }

  /** One of the steps that a state offers. It is run only if somebody asks what it does. */
  final class Option {
    final Input input;
    final Hunches.Habit habit;
    private final Node from;
    private final int index;
    private volatile List<Transition> transitions;

    private Option(Node from, int index, Input input) {
      this.from = from;
      this.index = index;
      this.input = input;
      habit = hunches.habitOf(input);
    }

    List<Transition> transitions() {
      if (transitions == null) {
        var found = new ArrayList<Transition>(1);
        var successors = new Successors(catalog, rules);
        successors.takeOwn(
            State.of(from.state), index, next -> found.add(transition(successors.move, next)));
        transitions = found;
      }
      return transitions;
    }
  }

  private Transition transition(Move move, State next) {
    if (move.input() != null && !move.hasCrash()) {
      hunches.habitOf(move.input()).learn(move.sightings());
    }
    return new Transition(move.sightings(), node(next));
  }

  /** One state. There is one object for each, so identity is equality. */
  final class Node {
    private final Bytes state;
    private final Map<Stimulus, List<Transition>> transitions = new ConcurrentHashMap<>(2);
    private volatile List<Node> hidden;
    private volatile List<Option> options;

    private Node(Bytes state) {
      this.state = state;
    }

    /** Its own steps, or null if it could also deliver a hidden message. */
    List<Option> options() {
      if (options == null) {
        List<Input> inputs = new Successors(catalog, rules).onlyOwn(State.of(state));
        if (inputs == null) {
          return null;
        }
        options =
            IntStream.range(0, inputs.size())
                .mapToObj(index -> new Option(this, index, inputs.get(index)))
                .toList();
      }
      return options;
    }

    Map<Route, Local> machines() {
      return catalog.machinesOf(State.of(state));
    }

    /** The states one invisible step on. */
    List<Node> hidden() {
      if (hidden == null) {
        hidden =
            on(NOTHING).stream()
                .filter(each -> each.shown.isEmpty())
                .map(Transition::target)
                .toList();
      }
      return hidden;
    }

    /**
     * The steps that take this input, or the model's own if it is null, with and without a crash.
     */
    List<Transition> on(Event input, Input.CrashNode crash) {
      return on(new Stimulus(input, crash));
    }

    private List<Transition> on(Stimulus stimulus) {
      List<Transition> known = transitions.get(stimulus);
      if (known == null) {
        known = explore(stimulus);
        transitions.put(stimulus, known);
      }
      return known;
    }

    private List<Transition> explore(Stimulus stimulus) {
      var found = new LinkedHashSet<Transition>();
      var successors = new Successors(catalog, rules);
      Successors.Sink sink = next -> found.add(transition(successors.move, next));
      successors.crashOnly(stimulus.crash);
      switch (stimulus.input) {
        case Event.Delivered delivered -> successors.receive(State.of(state), delivered, sink);
        case Event.Created created -> successors.create(State.of(state), created, sink);
        case null, default -> successors.expand(State.of(state), sink);
      }
      return List.copyOf(found);
    }
  }
}
