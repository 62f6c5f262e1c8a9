package dev.piecewise.runner;

import dev.piecewise.runner.Outcome.Verdict;
import dev.piecewise.runner.worker.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Holds a worker's events against its job: each test must run once, and no other may. */
final class Ledger {
  private final Map<String, Case.Test> expected = new LinkedHashMap<>();
  private final Set<String> ended = new HashSet<>();
  private final Map<Case, Cost> costs = new HashMap<>();
  private final Set<String> splitMethods;

  /**
   * @param splitMethods those whose cases are in several jobs. Each job takes its own by number, so
   *     their order must be the same in every JVM.
   */
  Ledger(List<Case> cases, Set<String> splitMethods) {
    this.splitMethods = splitMethods;
    for (Case one : cases) {
      var test = (Case.Test) one;
      expected.put(test.found().id(), test);
    }
  }

  List<Outcome> record(Event event, long mebibytes) {
    if (!ended.add(event.id())) {
      return List.of(new Outcome(event.id(), Verdict.FAILED, "It ran twice."));
    }
    Optional<Case.Test> owner = ownerOf(event.id());
    if (owner.isEmpty()) {
      return recordAbove(event);
    }
    Case.Test test = owner.get();
    costs.merge(test, new Cost(event.seconds(), event.cpuSeconds(), mebibytes), Cost::then);
    boolean isItself = test.found().id().equals(event.id());
    if (isItself
        && splitMethods.contains(test.methodName())
        && !test.found().label().isEmpty()
        && !test.found().label().equals(event.label())) {
      String detail =
          "Its place was taken by %s. Give the cases the same order and names each time.";
      return List.of(new Outcome(test.name(), Verdict.FAILED, detail.formatted(event.label())));
    }
    String name = isItself ? test.name() : test.name() + "[" + event.label() + "]";
    return event.isTest() || event.status() != Event.Status.PASSED
        ? List.of(outcome(name, event))
        : List.of();
  }

  /** The end of a class, or of a method whose cases were listed. */
  private List<Outcome> recordAbove(Event event) {
    if (event.isTest()) {
      return List.of(new Outcome(event.id(), Verdict.FAILED, "It ran, but had not been listed."));
    }
    if (event.status() == Event.Status.PASSED) {
      return List.of();
    }
    var outcomes = new ArrayList<Outcome>();
    for (Case.Test test : expected.values()) {
      if (test.found().id().startsWith(event.id() + "/") && ended.add(test.found().id())) {
        outcomes.add(outcome(test.name(), event));
      }
    }
    return outcomes.isEmpty() ? List.of(outcome(event.label(), event)) : outcomes;
  }

  private static Outcome outcome(String name, Event event) {
    return new Outcome(name, Verdict.valueOf(event.status().name()), event.detail());
  }

  private Optional<Case.Test> ownerOf(String id) {
    for (int end = id.length(); end > 0; end = id.lastIndexOf("/[", end - 1)) {
      Case.Test test = expected.get(id.substring(0, end));
      if (test != null) {
        return Optional.of(test);
      }
    }
    return Optional.empty();
  }

  /** A failure for each test that has not ended. */
  List<Outcome> missing(String why) {
    return expected.values().stream()
        .filter(test -> !ended.contains(test.found().id()))
        .map(test -> new Outcome(test.name(), Verdict.FAILED, "It did not run to its end. " + why))
        .toList();
  }

  Map<Case, Cost> costs() {
    return costs;
  }
}
