package dev.piecewise.checker.refine;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.refine.ModelStates.Node;
import dev.piecewise.checker.refine.ModelStates.Transition;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Explanation;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * A model as a deterministic automaton that is built as it is used. Each of its states is the set
 * of model states that explain a run, and a step that leaves the set empty is a counterexample.
 * Thread-safe.
 */
public final class Acceptor {
  private static final int MOST_CANDIDATES = 100_000;
  private static final int MOST_ALTERNATIVES_SHOWN = 8;
  private static final int BYTES_PER_MODEL_STATE = 1500;
  private static final int BYTES_PER_CANDIDATE = 40;
  private static final int BYTES_PER_STEP = 400;

  /** One way to explain a run. */
  private record Candidate(Node state, Renaming renaming) {}

  private final Wiring real;
  private final Wiring model;
  private final Allowance allowance;
  private final Coverage coverage;
  private final ModelStates states;
  private final Map<Set<Candidate>, Candidates> known = new ConcurrentHashMap<>();
  private final LongAdder bytes = new LongAdder();
  private volatile Candidates start;

  public Acceptor(Wiring real, Allowance allowance, Coverage coverage) {
    this.allowance = allowance;
    this.coverage = coverage;
    this.real = real;
    model = Wiring.ofModel(real.check);
    states = new ModelStates(model);
  }

  public Explanation start() {
    if (start == null) {
      start = intern(closed(new HashSet<>(Set.of(new Candidate(states.start(), Renaming.NONE)))));
    }
    return start;
  }

  /** Roughly how much memory has been built up. */
  public long estimatedBytes() {
    return bytes.sum() + (long) BYTES_PER_MODEL_STATE * states.count();
  }

  private final class Candidates implements Explanation {
    private final Set<Candidate> all;
    private final Map<List<Sighting>, Candidates> next = new ConcurrentHashMap<>(2);

    Candidates(Set<Candidate> all) {
      this.all = all;
    }

    @Override
    public Explanation after(List<Sighting> step) {
      var visible = new ArrayList<Sighting>(step.size());
      for (Sighting sighting : step) {
        if (sighting.isSeenBy(Sighting.REFINEMENT)) {
          visible.add(sighting);
        }
      }
      Candidates result = visible.isEmpty() ? this : next.get(visible);
      if (result == null) {
        result = intern(follow(all, visible));
        next.put(visible, result);
        bytes.add(BYTES_PER_STEP);
      }
      return result;
    }
  }

  private Candidates intern(Set<Candidate> candidates) {
    Candidates same = known.get(candidates);
    if (same != null) {
      return same;
    }
    coverage.explainedBy(candidates.size());
    bytes.add((long) BYTES_PER_CANDIDATE * candidates.size());
    return known.computeIfAbsent(Set.copyOf(candidates), Candidates::new);
  }

  /** Matches one real step with any number of whole model steps. */
  private Set<Candidate> follow(Set<Candidate> before, List<Sighting> step) {
    List<List<String>> names = step.stream().map(each -> Renaming.namesIn(each.event())).toList();
    Input.CrashNode crash =
        step.getLast().event() instanceof Event.Crashed crashed
            ? new Input.CrashNode(crashed.node(), crashed.crash())
            : null;
    // The candidates that have explained the first so many events.
    var explained = new ArrayList<Set<Candidate>>(List.of(before));
    step.forEach(_ -> explained.add(new HashSet<>()));
    int furthest = 0;
    for (int at = 0; at < step.size(); at++) {
      Event event = step.get(at).event();
      boolean input = step.get(at).inbound() && !(event instanceof Event.Crashed);
      for (Candidate candidate : at == 0 ? before : closed(explained.get(at))) {
        furthest = at;
        Renaming renaming = input ? candidate.renaming.adopting(names.get(at)) : candidate.renaming;
        Event given = !input ? null : names.get(at).isEmpty() ? event : renaming.translate(event);
        for (Transition transition : candidate.state.on(given, crash)) {
          for (Renaming matched : match(renaming, transition.shown(), step, names, at)) {
            explained
                .get(at + transition.shown().size())
                .add(new Candidate(transition.target(), matched));
          }
        }
      }
    }
    if (explained.getLast().isEmpty()) {
      throw unexplained(step, furthest, explained.get(furthest));
    }
    return closed(explained.getLast());
  }

  private static List<Renaming> match(
      Renaming renaming,
      List<Sighting> shown,
      List<Sighting> step,
      List<List<String>> names,
      int from) {
    if (shown.isEmpty() || from + shown.size() > step.size()) {
      return List.of();
    }
    List<Renaming> ways = List.of(renaming);
    for (int at = from; at < from + shown.size() && !ways.isEmpty(); at++) {
      Sighting modelled = shown.get(at - from);
      var longer = new ArrayList<Renaming>(1);
      if (modelled.inbound() == step.get(at).inbound()) {
        for (Renaming way : ways) {
          longer.addAll(way.matching(step.get(at).event(), names.get(at), modelled.event()));
        }
      }
      ways = longer;
    }
    return ways;
  }

  /** Adds all that hidden steps lead to. */
  private Set<Candidate> closed(Set<Candidate> candidates) {
    var waiting = new ArrayDeque<>(candidates);
    while (!waiting.isEmpty()) {
      allowance.requireTimeNowAndThen(candidates.size() - waiting.size());
      Candidate candidate = waiting.remove();
      for (Node next : candidate.state.hidden()) {
        var further = new Candidate(next, candidate.renaming);
        if (candidates.add(further)) {
          waiting.add(further);
        }
      }
      if (candidates.size() > MOST_CANDIDATES) {
        throw new GaveUp(
            "more than "
                + MOST_CANDIDATES
                + " states of the model "
                + model.subjectName()
                + " explain one run");
      }
    }
    return candidates;
  }

  private Found unexplained(List<Sighting> step, int at, Set<Candidate> candidates) {
    Sighting sighting = step.get(at);
    Event input =
        sighting.event() instanceof Event.Delivered && Renaming.namesIn(sighting.event()).isEmpty()
            ? sighting.event()
            : null;
    List<String> allowed =
        candidates.stream()
            .flatMap(candidate -> candidate.state.on(input, null).stream())
            .filter(transition -> !transition.shown().isEmpty())
            .map(transition -> "\n  " + Sighting.describe(transition.shown()))
            .distinct()
            .sorted()
            .toList();
    String detail =
        "The model has no whole step for: "
            + Sighting.describe(step.subList(at, step.size()))
            + (allowed.isEmpty() ? "\nIt can do nothing visible there." : "\nIt allows there:")
            + String.join("", allowed.subList(0, Math.min(allowed.size(), MOST_ALTERNATIVES_SHOWN)))
            + (allowed.size() > MOST_ALTERNATIVES_SHOWN
                ? "\n  and " + (allowed.size() - MOST_ALTERNATIVES_SHOWN) + " more"
                : "");
    String deed =
        switch (sighting.event()) {
          case Event.Sent sent -> "sends " + sent.message().getClass().getSimpleName();
          case Event.Delivered delivered ->
              "answers " + delivered.message().getClass().getSimpleName();
          case Event.Created created -> "creates " + created.machine().face();
          case Event.Crashed _ -> "crashes";
        };
    return new Found(
        Violation.Kind.REFINEMENT,
        real.subjectName() + " " + deed + " where " + model.subjectName() + " cannot",
        real.subjectName(),
        detail);
  }
}
