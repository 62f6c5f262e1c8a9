package dev.piecewise.checker.refine;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.StepInput;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a model's own steps have been seen to show, so that a {@link WitnessSearch} need not try
 * them all. A wrong hunch costs only time. Thread-safe.
 */
final class MatchCache {
  private static final int MOST_OUTPUTS = 50_000;

  /** What the steps of one kind have shown first: classes of messages, or {@code Void}. */
  static final class Habit {
    private final Set<Class<?>> shown = ConcurrentHashMap.newKeySet();

    void learn(List<ObservedEvent> sightings) {
      Class<?> first = sightings.isEmpty() ? Void.class : classOf(sightings.getFirst().event());
      if (!shown.contains(first)) {
        shown.add(first);
      }
    }

    boolean mayShow(Event event) {
      return shown.isEmpty() || shown.contains(classOf(event));
    }

    boolean mayBeHidden() {
      return shown.isEmpty() || shown.contains(Void.class);
    }

    private static Class<?> classOf(Event event) {
      return event instanceof Event.Sent sent ? sent.message().getClass() : event.getClass();
    }
  }

  private final Map<String, Habit> habits = new ConcurrentHashMap<>();
  private final Map<Event, StepInput> causes = new ConcurrentHashMap<>();

  Habit habitOf(StepInput step) {
    return habits.computeIfAbsent(step.kind(), _ -> new Habit());
  }

  /** The step that explained this very output last time, or null. */
  StepInput causeOf(Event output) {
    return causes.get(output);
  }

  void explained(Event output, StepInput cause) {
    if (causes.size() > MOST_OUTPUTS) {
      causes.clear();
    }
    causes.put(output, cause);
  }
}
