package dev.piecewise.checker.step;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.View;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** What a search has reached and what it was kept from. Thread-safe. */
public final class Coverage {
  private final Check check;
  private final Goals allGoals;
  private final Set<String> marks = ConcurrentHashMap.newKeySet();
  private final Set<Object> cutBy = ConcurrentHashMap.newKeySet();
  private final AtomicInteger mostModelStates = new AtomicInteger();
  private volatile List<Condition> unreached;

  /** The goals and marks that some thread has reached, even in a search that is disregarded. */
  private final Set<String> everReached = ConcurrentHashMap.newKeySet();

  /** Those whose finders have yet to say how they got there. */
  private final Map<String, Thread> finders = new ConcurrentHashMap<>();

  private final Map<String, List<Step>> runsToGoals = new ConcurrentHashMap<>();
  private boolean keepsRuns;

  public Coverage(Check check) {
    this.check = check;
    allGoals = new Goals(check);
    unreached = check.goals();
  }

  public void visit(View state) {
    for (Condition goal : unreached) {
      if (UserCallback.holds(goal, state)) {
        reached(goal);
      }
    }
  }

  private synchronized void reached(Condition goal) {
    unreached = unreached.stream().filter(other -> !other.equals(goal)).toList();
    found(goal);
  }

  public void marked(List<String> names) {
    for (String name : names) {
      if (!marks.contains(name)) {
        marks.add(name);
        if (check.marks().contains(name)) {
          found(name);
        }
      }
    }
  }

  /** Must be called before the search begins. */
  public void keepRunsToGoals() {
    keepsRuns = true;
  }

  /** Notes that this thread has reached one of the check's {@link Goals}. */
  public void found(Object goal) {
    String name = allGoals.nameOf(goal);
    if (everReached.add(name) && keepsRuns) {
      finders.put(name, Thread.currentThread());
    }
  }

  /** Whether this thread was the first to reach some goal, and should call {@link #noteRun}. */
  public boolean wantsRun() {
    return !finders.isEmpty() && finders.containsValue(Thread.currentThread());
  }

  public void noteRun(List<Step> steps) {
    for (String goal : List.copyOf(finders.keySet())) {
      if (finders.remove(goal, Thread.currentThread())) {
        runsToGoals.put(goal, steps);
      }
    }
  }

  public Map<String, List<Step>> runsToGoals() {
    return Map.copyOf(runsToGoals);
  }

  public boolean hasRunTo(String goal) {
    return runsToGoals.containsKey(goal);
  }

  public boolean hasEverReached(String goal) {
    return everReached.contains(goal);
  }

  /** Notes that a bound kept a step from being taken. */
  public void cutBy(Object bound) {
    if (!cutBy.contains(bound)) {
      cutBy.add(bound);
    }
  }

  public List<String> cutBy() {
    return cutBy.stream().map(Object::toString).sorted().toList();
  }

  /** Notes how many states of the model explained some run. */
  public void explainedBy(int modelStates) {
    mostModelStates.accumulateAndGet(modelStates, Math::max);
  }

  public int mostModelStates() {
    return mostModelStates.get();
  }

  /**
   * Runs a search that goes beyond the check's bounds, so that what it reaches does not count.
   *
   * @return what would be {@link #missing} if it did
   */
  public List<String> disregarding(Runnable search) {
    List<Condition> goals = unreached;
    Set<String> marked = Set.copyOf(marks);
    search.run();
    List<String> missed = missing();
    unreached = goals;
    marks.retainAll(marked);
    return missed;
  }

  public void forgetCuts() {
    cutBy.clear();
  }

  /** The goals and marks that the check demands and the search has not reached. */
  public List<String> missing() {
    return Stream.concat(
            unreached.stream().map(Condition::name),
            check.marks().stream().filter(mark -> !marks.contains(mark)))
        .toList();
  }
}
