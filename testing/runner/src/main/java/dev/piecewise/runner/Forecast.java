package dev.piecewise.runner;

import dev.piecewise.runner.Scheduler.Slot;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;

/** Runs the scheduler in simulated time, with each job taking what the table says. */
final class Forecast {
  private static final double STEP_SECONDS = 0.5;
  private static final double JVM_START_SECONDS = 1.5;

  private Forecast() {}

  static double seconds(Machine machine, List<Job> jobs) {
    return seconds(machine, jobs, _ -> {});
  }

  /** Shows the observer what runs during each step. */
  static double seconds(Machine machine, List<Job> jobs, Consumer<List<Slot>> observer) {
    var scheduler = new Scheduler(machine, jobs);
    var left = new IdentityHashMap<Slot, Double>();
    double now = 0;
    while (!scheduler.isDone()) {
      for (Slot slot : scheduler.startSome(machine.mebibytes())) {
        left.put(slot, slot.job().seconds() + JVM_START_SECONDS);
      }
      if (left.isEmpty()) {
        throw new IllegalStateException("jobs wait while nothing runs");
      }
      List<Slot> running = List.copyOf(left.keySet());
      observer.accept(running);
      double spare = machine.cores().size() - coresInUse(running, false);
      double batchSpeed = Math.min(1, spare / coresInUse(running, true));
      now += STEP_SECONDS;
      for (Slot slot : running) {
        Needs needs = slot.job().needs();
        double speed = needs.batch() ? batchSpeed : (double) slot.allowed().size() / needs.cores();
        if (left.merge(slot, -STEP_SECONDS * speed, Double::sum) <= 0) {
          left.remove(slot);
          scheduler.ended(slot);
        }
      }
    }
    return now;
  }

  private static double coresInUse(List<Slot> running, boolean byBatchJobs) {
    return running.stream()
        .filter(slot -> slot.job().needs().batch() == byBatchJobs)
        .mapToDouble(
            slot ->
                Math.clamp(
                    slot.job().cost().cpuSeconds() / Math.max(slot.job().seconds(), STEP_SECONDS),
                    0.1,
                    slot.allowed().size()))
        .sum();
  }
}
