package dev.piecewise.cli.bugs.schedule;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.EnabledStep;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Crash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes the steps that a schedule asks for. Nothing is left to chance: work inside a node goes
 * first, messages arrive in the order of their sending, and no timer fires unless it is told to.
 */
final class Conductor {
  /** Right code needs a few seconds for anything that a schedule awaits. */
  private static final Duration FOR_EVER = Duration.ofMinutes(1);

  private static final int MOST_STEPS_TO_SETTLE = 5_000;
  private static final int MOST_MACHINES = 64;

  private final World world;
  private final Consumer<StepInput> onStep;
  private final List<Pattern> holds = new ArrayList<>();
  private final List<Pattern> cuts = new ArrayList<>();
  private final List<StepInput> delayed = new ArrayList<>();
  private final IdentityHashMap<HandlerEffects.Timer, Long> deadlines = new IdentityHashMap<>();

  /** What has been taken since the last {@link #expect}. */
  private final List<EnabledStep> recent = new ArrayList<>();

  private long nowMillis;

  Conductor(World world, Consumer<StepInput> onStep) {
    this.world = world;
    this.onStep = onStep;
  }

  void hold(Pattern pattern) {
    holds.add(pattern);
  }

  void release(Pattern pattern) {
    if (!holds.removeIf(hold -> hold.text().equals(pattern.text()))) {
      throw new Schedule.Astray("that is not held");
    }
  }

  /** Ends a hold, but what it has caught stays in flight until it is asked for. */
  void delay(Pattern pattern) {
    release(pattern);
    matching(pattern).forEach(step -> delayed.add(step.stepInput));
  }

  void cut(Pattern pattern) {
    cuts.add(pattern);
  }

  void heal() {
    cuts.clear();
  }

  /** Takes all that matches now, though it be held or delayed. */
  void take(Predicate<EnabledStep> wanted) {
    List<EnabledStep> steps = matching(wanted);
    if (steps.isEmpty()) {
      throw new Schedule.Astray("no such step is possible");
    }
    for (EnabledStep step : steps) {
      delayed.remove(step.stepInput);
      if (world.allows(step.stepInput)) {
        take(step);
      }
    }
  }

  /** Delivers messages, and delays a copy of each. */
  void duplicate(Pattern pattern) {
    List<EnabledStep> messages = matching(pattern);
    delay(pattern);
    messages.forEach(message -> apply(new StepInput.Duplicate(message.envelope())));
  }

  /** Whatever was not synced is lost. */
  void crash(int node, Crash crash) {
    apply(new StepInput.CrashNode(node, crash));
  }

  /** A crash that keeps just the first of each machine's unsynced writes. */
  void tear(int node) {
    apply(new StepInput.CrashNode(node, Crash.INTACT_DISK), Collections.nCopies(MOST_MACHINES, 1));
  }

  void settle() {
    for (int steps = 0; steps < MOST_STEPS_TO_SETTLE; steps++) {
      EnabledStep next =
          free().stream()
              .filter(step -> step.stepInput.calm() != StepInput.Calm.NEVER && !isTimer(step))
              .min(Comparator.comparing(step -> step.stepInput.calm()))
              .orElse(null);
      if (next == null) {
        return;
      } else if (next.isRemoteMessage() && cuts.stream().anyMatch(cut -> cut.test(next))) {
        apply(new StepInput.Lose(next.envelope()));
      } else {
        take(next);
      }
    }
    throw stall("the messages come to an end", "They go on though no timer fires.");
  }

  /** Lets timers fire in the order of their deadlines. */
  void pass(Duration time) {
    long end = nowMillis + time.toMillis();
    do {
      settle();
    } while (tick(end));
    nowMillis = end;
  }

  void expect(Pattern pattern) {
    if (recent.stream().noneMatch(pattern)) {
      throw new Schedule.Astray("that has not happened");
    }
    recent.clear();
  }

  /** Stops all faults, and lets time pass until a step happens. */
  void eventually(Pattern pattern) {
    holds.clear();
    cuts.clear();
    delayed.clear();
    long end = nowMillis + FOR_EVER.toMillis();
    for (settle(); recent.stream().noneMatch(pattern); settle()) {
      recent.clear();
      if (!tick(end)) {
        throw stall(pattern.text(), "It does not happen in " + FOR_EVER + " without faults.");
      }
    }
    recent.clear();
  }

  private static Counterexample stall(String promise, String detail) {
    return new Counterexample(
        new Violation(Violation.Kind.PROGRESS, promise, "", detail), List.of());
  }

  private boolean tick(long end) {
    EnabledStep first =
        free().stream()
            .filter(step -> isTimer(step) && deadlineOf(step) <= end)
            .min(Comparator.comparingLong(this::deadlineOf))
            .orElse(null);
    if (first != null) {
      nowMillis = Math.max(nowMillis, deadlineOf(first));
      take(first);
    }
    return first != null;
  }

  private long deadlineOf(EnabledStep timer) {
    return deadlines.get(world.timerOf(timer));
  }

  private static boolean isTimer(EnabledStep step) {
    return step.stepInput instanceof StepInput.Remind remind
        && remind.urgency() == StepInput.Urgency.TIMER;
  }

  private List<EnabledStep> free() {
    var late = new ArrayList<>(delayed);
    return matching(
        step -> !late.remove(step.stepInput) && holds.stream().noneMatch(hold -> hold.test(step)));
  }

  private List<EnabledStep> matching(Predicate<EnabledStep> wanted) {
    var ready = new ArrayList<EnabledStep>();
    world.ready(ready);
    return ready.stream().filter(wanted).toList();
  }

  private void take(EnabledStep step) {
    recent.add(step);
    apply(step.stepInput);
  }

  private void apply(StepInput stepInput) {
    apply(stepInput, List.of());
  }

  private void apply(StepInput stepInput, List<Integer> choices) {
    onStep.accept(stepInput);
    world.take(stepInput, Choices.following(choices), Step.WHOLE);
    if (world.lastReaction() != null) {
      for (HandlerEffects.Timer timer : world.lastReaction().timers) {
        deadlines.put(timer, nowMillis + timer.earliest().toMillis());
      }
    }
  }
}
