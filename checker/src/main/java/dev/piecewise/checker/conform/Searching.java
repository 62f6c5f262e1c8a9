package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.Handling.Letter;
import dev.piecewise.checker.value.Frozen;
import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.UnexpectedInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Follows a recording with every state of a model that explains it so far. Each step is tried on a
 * copy, so this needs no guide, and is slow. Nothing is remembered of the states that are past.
 */
public final class Searching implements Follower {
  private static final int MOST_CANDIDATES = 20_000;

  private record Candidate(SharedModel<Object> model, Debts debts) {}

  /** Where a step led, and what it sent. */
  private record Outcome(Candidate candidate, List<Letter> sent) {}

  private final String name;
  private final Boundary boundary;
  private List<Candidate> candidates;
  private long explained;

  @SuppressWarnings("unchecked") // The boundary, not the model's type, says what it is sent.
  public Searching(String name, Boundary boundary, SharedModel<?> model) {
    this.name = name;
    this.boundary = boundary;
    candidates = List.of(new Candidate((SharedModel<Object>) model, new Debts()));
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public long explained() {
    return explained;
  }

  @Override
  public void follow(Entry entry) {
    if (!boundary.shows(entry) || entry.kind() == Entry.Kind.STARTED) {
      return;
    }
    var next = new LinkedHashSet<Frozen>();
    var allowed = new TreeSet<String>();
    try {
      explore(entry, next, allowed);
    } catch (UnexpectedInput rejection) {
      throw new Unexplained(entry, "The sender broke a promise: " + rejection.getMessage() + ".");
    } catch (BrokenPromise broken) {
      throw new Unexplained(entry, "The model broke a promise: " + broken.getMessage() + ".");
    }
    if (next.isEmpty()) {
      throw new Unexplained(
          entry, "Here the model can send only: " + Guided.some(List.copyOf(allowed)) + ".");
    }
    candidates = next.stream().map(state -> (Candidate) state.thaw()).toList();
    explained += entry.message() == null ? 0 : 1;
  }

  /** Takes hidden steps in every order, and from each state tries to do what the entry shows. */
  private void explore(Entry entry, Set<Frozen> next, Set<String> allowed) {
    var seen = new LinkedHashSet<>(candidates.stream().map(Frozen::of).toList());
    for (var waiting = new ArrayDeque<>(seen); !waiting.isEmpty(); ) {
      Frozen state = waiting.remove();
      var candidate = (Candidate) state.thaw();
      Letter due = candidate.debts().dueAt(entry);
      if (entry.isEnd()) {
        candidate.debts().forgive(entry);
        candidate.model().crashed(entry.node(), Crash.INTACT_DISK);
        next.add(Frozen.of(candidate));
      } else if (due != null) {
        allowed.add(due.toString());
        pay(candidate, entry, next);
      } else if (!entry.isSend()) {
        for (Outcome taken : outcomes(state, entry, (it, by) -> it.receive(entry.message(), by))) {
          taken.candidate().debts().add(entry, taken.sent());
          next.add(Frozen.of(taken.candidate()));
        }
      }
      for (Outcome outcome : spontaneous(state, entry)) {
        if (outcome.sent().isEmpty()) {
          Frozen further = Frozen.of(outcome.candidate());
          if (seen.add(further)) {
            waiting.add(further);
          }
        } else if (entry.isSend() && due == null) {
          allowed.add(outcome.sent().getFirst().toString());
          outcome.candidate().debts().add(entry, outcome.sent());
          pay(outcome.candidate(), entry, next);
        }
      }
      if (seen.size() > MOST_CANDIDATES) {
        throw new Lost("more than " + MOST_CANDIDATES + " states of its model explain the run");
      }
    }
  }

  private static void pay(Candidate candidate, Entry entry, Set<Frozen> next) {
    if (candidate.debts().pay(entry)) {
      next.add(Frozen.of(candidate));
    }
  }

  private static List<Outcome> spontaneous(Frozen state, Entry entry) {
    var all = new ArrayList<Outcome>();
    int steps = Menu.whole(((Candidate) state.thaw()).model()).steps.size();
    for (int step = 0; step < steps; step++) {
      int place = step;
      all.addAll(outcomes(state, entry, (it, by) -> Menu.whole(it).steps.get(place).accept(by)));
    }
    return all;
  }

  /** Runs a step on a fresh copy for each way in which it can choose. */
  private static List<Outcome> outcomes(
      Frozen state, Entry entry, BiConsumer<SharedModel<Object>, Handling> step) {
    var all = new ArrayList<Outcome>();
    var untried = new ArrayDeque<List<Integer>>(List.of(List.of()));
    while (!untried.isEmpty()) {
      List<Integer> given = untried.remove();
      var made = new ArrayList<Integer>();
      var context =
          new Handling(
              entry.kind() == Entry.Kind.TOOK ? entry.to() : entry.machine(),
              options -> choose(options.size(), given, made, untried));
      var copy = (Candidate) state.thaw();
      step.accept(copy.model(), context);
      all.add(new Outcome(copy, context.sent));
    }
    return all;
  }

  private static int choose(
      int options, List<Integer> given, List<Integer> made, ArrayDeque<List<Integer>> untried) {
    boolean fresh = made.size() >= given.size();
    for (int other = 1; fresh && other < options; other++) {
      var branch = new ArrayList<>(made);
      branch.add(other);
      untried.add(branch);
    }
    made.add(fresh ? 0 : given.get(made.size()));
    return made.getLast();
  }
}
