package dev.piecewise.checker.conform;

import dev.piecewise.checker.agent.StaticObjects;
import dev.piecewise.checker.conform.ModelStepContext.Letter;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.machine.SharedModel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Follows a recording with every state of a model that explains it so far. Each step is tried on a
 * copy, so this needs no guide, and is slow. Nothing is remembered of the states that are past.
 */
public final class SearchingValidator implements TraceValidator {
  private static final int MOST_CANDIDATES = 20_000;

  private record Candidate(SharedModel<Object> model, ExpectedSends debts) {}

  /** Where a step led, and what it sent. */
  private record Outcome(Candidate candidate, List<Letter> sent) {}

  private final String name;
  private final Boundary boundary;
  private final CrashRule crashRule;

  /** Takes no steps, and says what is erased, as in a check. */
  private final SharedModel<?> freshModel;

  private List<Candidate> candidates;
  private long explained;

  /** Null until the first step. It is of this JVM, so an excerpt leaves it out. */
  private transient StaticObjects statics;

  @SuppressWarnings("unchecked") // The boundary, not the model's type, says what it is sent.
  public SearchingValidator(String name, Boundary boundary, SharedModel<?> model) {
    this.name = name;
    this.boundary = boundary;
    crashRule = new CrashRule(boundary);
    freshModel = model;
    candidates = List.of(new Candidate((SharedModel<Object>) model, new ExpectedSends()));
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
  public void follow(RecordedStep recordedStep) {
    if (!boundary.shows(recordedStep)) {
      return;
    }
    CrashRule.Effect effect = crashRule.next(recordedStep);
    if (recordedStep.kind() == RecordedStep.Kind.STARTED) {
      return;
    }
    Optional<RecordedStep> abstracted =
        recordedStep.message() == null
            ? Optional.of(recordedStep)
            : freshModel
                .abstractionOf(recordedStep.message())
                .map(it -> recordedStep.isSend() ? recordedStep.withMessage(it) : recordedStep);
    if (abstracted.isEmpty()) {
      return;
    }
    var next = new LinkedHashSet<ObjectSnapshot>();
    var allowed = new TreeSet<String>();
    if (statics == null) {
      statics = new StaticObjects();
      statics.lookAgain();
    }
    // A step may initialize a class, whose constants were then taken for ordinary objects.
    do {
      next.clear();
      allowed.clear();
      ConformanceViolation.onBrokenPromise(
          recordedStep, () -> explore(abstracted.get(), effect, next, allowed));
    } while (statics.lookAgain());
    if (next.isEmpty()) {
      throw new ConformanceViolation(
          recordedStep,
          "Here the model can send only: " + GuidedValidator.some(List.copyOf(allowed)) + ".");
    }
    candidates = next.stream().map(state -> (Candidate) state.thaw()).toList();
    explained += recordedStep.message() == null ? 0 : 1;
  }

  /** Takes hidden steps in every order, and from each state tries to do what the entry shows. */
  private void explore(
      RecordedStep recordedStep,
      CrashRule.Effect effect,
      Set<ObjectSnapshot> next,
      Set<String> allowed) {
    var seen = new LinkedHashSet<>(candidates.stream().map(this::pictureOf).toList());
    for (var waiting = new ArrayDeque<>(seen); !waiting.isEmpty(); ) {
      ObjectSnapshot state = waiting.remove();
      var candidate = (Candidate) state.thaw();
      Letter due = candidate.debts().dueAt(recordedStep);
      if (effect != CrashRule.Effect.NO_CRASH) {
        effect.apply(recordedStep, candidate.model(), candidate.debts());
        next.add(pictureOf(candidate));
      } else if (due != null) {
        allowed.add(due.toString());
        pay(candidate, recordedStep, next);
      } else if (recordedStep.kind() == RecordedStep.Kind.STOPPED) {
        next.add(state);
      } else if (!recordedStep.isSend()) {
        for (Outcome taken :
            outcomes(state, recordedStep, (it, by) -> it.receive(recordedStep.message(), by))) {
          taken.candidate().debts().add(recordedStep, taken.sent());
          next.add(pictureOf(taken.candidate()));
        }
      }
      for (Outcome outcome : spontaneous(state, recordedStep)) {
        if (outcome.sent().isEmpty()) {
          ObjectSnapshot further = pictureOf(outcome.candidate());
          if (seen.add(further)) {
            waiting.add(further);
          }
        } else if (recordedStep.isSend() && due == null) {
          allowed.add(outcome.sent().getFirst().toString());
          outcome.candidate().debts().add(recordedStep, outcome.sent());
          pay(outcome.candidate(), recordedStep, next);
        }
      }
      if (seen.size() > MOST_CANDIDATES) {
        throw new ValidationInconclusive(
            "more than " + MOST_CANDIDATES + " states of its model explain the run");
      }
    }
  }

  private ObjectSnapshot pictureOf(Candidate candidate) {
    try {
      return ObjectSnapshot.of(candidate, statics);
    } catch (CannotCopy refusal) {
      throw new ValidationInconclusive("its model cannot be copied. " + refusal.getMessage());
    }
  }

  private void pay(Candidate candidate, RecordedStep recordedStep, Set<ObjectSnapshot> next) {
    if (candidate.debts().pay(recordedStep)) {
      next.add(pictureOf(candidate));
    }
  }

  private List<Outcome> spontaneous(ObjectSnapshot state, RecordedStep recordedStep) {
    var all = new ArrayList<Outcome>();
    int steps = EnabledActions.whole(((Candidate) state.thaw()).model()).steps.size();
    for (int step = 0; step < steps; step++) {
      int place = step;
      all.addAll(
          outcomes(
              state,
              recordedStep,
              (it, by) -> EnabledActions.whole(it).steps.get(place).accept(by)));
    }
    return all;
  }

  /** Runs a step on a fresh copy for each way in which it can choose. */
  private List<Outcome> outcomes(
      ObjectSnapshot state,
      RecordedStep recordedStep,
      BiConsumer<SharedModel<Object>, ModelStepContext> step) {
    var all = new ArrayList<Outcome>();
    var untried = new ArrayDeque<List<Integer>>(List.of(List.of()));
    while (!untried.isEmpty()) {
      List<Integer> given = untried.remove();
      var made = new ArrayList<Integer>();
      var context =
          new ModelStepContext(
              recordedStep.kind() == RecordedStep.Kind.TOOK
                  ? recordedStep.to()
                  : recordedStep.machine(),
              options -> choose(options.size(), given, made, untried));
      var copy = (Candidate) state.thaw();
      context.run(it -> step.accept(copy.model(), it));
      all.add(new Outcome(copy, context.sentAsSeenBy(freshModel)));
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
