package dev.piecewise.checker.refine;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.refine.ModelStates.Option;
import dev.piecewise.checker.refine.ModelStates.Transition;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.value.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a model's own steps have been seen to show, so that a {@link WitnessSearch} need not try
 * them all. A wrong guess costs only time. It is for one thread, so that no search depends on how
 * far the others are.
 */
public final class MatchCache {
  private static final int MOST_REMEMBERED = 20_000;

  /** What is known of the steps with one name. */
  private static final class Habit {
    /** What all steps of its kind have shown first: classes of messages, or {@code Void}. */
    final Set<Class<?>> ofKind;

    /** The last message that it sent first, or null. */
    Event.Sent last;

    Habit(Set<Class<?>> ofKind) {
      this.ofKind = ofKind;
    }

    boolean mayShow(Class<?> first) {
      return ofKind.isEmpty() || ofKind.contains(first);
    }
  }

  private record Guess(Option option, int likeness) {}

  private final Map<String, Set<Class<?>>> byKind = new HashMap<>();
  private final Map<StepInput, Habit> habits = new HashMap<>();

  /** The step that last sent each message first. */
  private final Map<Event, Habit> causes = new HashMap<>();

  /** Those of some steps that may begin with an output, the likeliest first. */
  List<Option> likelyCauses(List<Option> options, Event output) {
    Habit cause = causes.get(output);
    var guesses = new ArrayList<Guess>();
    for (Option option : options) {
      Habit habit = habitOf(option);
      if (habit.mayShow(classOf(output))) {
        guesses.add(
            new Guess(option, habit == cause ? Integer.MAX_VALUE : likeness(habit.last, output)));
      }
    }
    guesses.sort((one, other) -> Integer.compare(other.likeness, one.likeness));
    var likely = new ArrayList<Option>(guesses.size());
    guesses.forEach(guess -> likely.add(guess.option));
    return likely;
  }

  /** Rises whenever a kind of step is seen to show something new. */
  int knownEffects() {
    return byKind.values().stream().mapToInt(Set::size).sum();
  }

  boolean mayBeHidden(Option option) {
    return habitOf(option).mayShow(Void.class);
  }

  /** What a step does, which is also remembered. */
  List<Transition> tryOut(Option option) {
    if (causes.size() + habits.size() > MOST_REMEMBERED) {
      causes.clear();
      habits.clear();
    }
    Habit habit = habitOf(option);
    List<Transition> transitions = option.transitions();
    for (Transition transition : transitions) {
      Event first = transition.shown().isEmpty() ? null : transition.shown().getFirst().event();
      habit.ofKind.add(first == null ? Void.class : classOf(first));
      if (first instanceof Event.Sent sent) {
        habit.last = sent;
        causes.put(sent, habit);
      }
    }
    return transitions;
  }

  private Habit habitOf(Option option) {
    return habits.computeIfAbsent(
        option.stepInput,
        step -> new Habit(byKind.computeIfAbsent(step.kind(), _ -> new HashSet<>())));
  }

  /**
   * A step that has yet to send anything ranks just below one that sent the same class to the same
   * address.
   */
  private static int likeness(Event.Sent last, Event output) {
    if (last == null || !(output instanceof Event.Sent wanted)) {
      return 1;
    }
    return classOf(last) == classOf(wanted) && last.to().equals(wanted.to())
        ? 2 + Values.countEqualParts(last.message(), wanted.message())
        : 0;
  }

  private static Class<?> classOf(Event event) {
    return event instanceof Event.Sent sent ? sent.message().getClass() : event.getClass();
  }
}
