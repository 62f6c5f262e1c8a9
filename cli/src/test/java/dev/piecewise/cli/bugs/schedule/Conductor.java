package dev.piecewise.cli.bugs.schedule;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Reaction;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.Ready;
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
  private final Consumer<Input> onStep;
  private final List<Pattern> holds = new ArrayList<>();
  private final List<Pattern> cuts = new ArrayList<>();
  private final List<Input> delayed = new ArrayList<>();
  private final IdentityHashMap<Reaction.Timer, Long> deadlines = new IdentityHashMap<>();

  /** What has been taken since the last {@link #expect}. */
  private final List<Ready> recent = new ArrayList<>();

  private long nowMillis;

  Conductor(World world, Consumer<Input> onStep) {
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
    matching(pattern).forEach(step -> delayed.add(step.input));
  }

  void cut(Pattern pattern) {
    cuts.add(pattern);
  }

  void heal() {
    cuts.clear();
  }

  /** Takes all that matches now, though it be held or delayed. */
  void take(Predicate<Ready> wanted) {
    List<Ready> steps = matching(wanted);
    if (steps.isEmpty()) {
      throw new Schedule.Astray("no such step is possible");
    }
    for (Ready step : steps) {
      delayed.remove(step.input);
      if (world.allows(step.input)) {
        take(step);
      }
    }
  }

  /** Delivers messages, and delays a copy of each. */
  void duplicate(Pattern pattern) {
    List<Ready> messages = matching(pattern);
    delay(pattern);
    messages.forEach(message -> apply(new Input.Duplicate(message.envelope())));
  }

  /** Whatever was not synced is lost. */
  void crash(int node, Crash crash) {
    apply(new Input.CrashNode(node, crash));
  }

  /** A crash that keeps just the first of each machine's unsynced writes. */
  void tear(int node) {
    apply(new Input.CrashNode(node, Crash.INTACT_DISK), Collections.nCopies(MOST_MACHINES, 1));
  }

  void settle() {
    for (int steps = 0; steps < MOST_STEPS_TO_SETTLE; steps++) {
      Ready next =
          free().stream()
              .filter(step -> step.input.calm() != Input.Calm.NEVER && !isTimer(step))
              .min(Comparator.comparing(step -> step.input.calm()))
              .orElse(null);
      if (next == null) {
        return;
      } else if (next.isRemoteMessage() && cuts.stream().anyMatch(cut -> cut.test(next))) {
        apply(new Input.Lose(next.envelope()));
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
    Ready first =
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

  private long deadlineOf(Ready timer) {
    return deadlines.get(world.timerOf(timer));
  }

  private static boolean isTimer(Ready step) {
    return step.input instanceof Input.Remind remind && remind.urgency() == Input.Urgency.TIMER;
  }

  private List<Ready> free() {
    var late = new ArrayList<>(delayed);
    return matching(
        step -> !late.remove(step.input) && holds.stream().noneMatch(hold -> hold.test(step)));
  }

  private List<Ready> matching(Predicate<Ready> wanted) {
    var ready = new ArrayList<Ready>();
    world.ready(ready);
    return ready.stream().filter(wanted).toList();
  }

  private void take(Ready step) {
    recent.add(step);
    apply(step.input);
  }

  private void apply(Input input) {
    apply(input, List.of());
  }

  private void apply(Input input, List<Integer> choices) {
    onStep.accept(input);
    world.take(input, Choices.following(choices), Step.WHOLE);
    if (world.lastReaction() != null) {
      for (Reaction.Timer timer : world.lastReaction().timers) {
        deadlines.put(timer, nowMillis + timer.earliest().toMillis());
      }
    }
  }
}
