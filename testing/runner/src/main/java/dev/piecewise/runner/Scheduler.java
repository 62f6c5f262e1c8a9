package dev.piecewise.runner;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Decides which job starts when, and on which cores. It has no clock and starts nothing itself.
 *
 * <p>Jobs start longest first. Most reserve cores that no other job reserves. A batch job reserves
 * just one, which keeps it from starving, and uses the idle time of all the others.
 */
final class Scheduler {
  /** While other jobs wait, there is a batch job for so many cores. */
  private static final int CORES_FOR_A_BATCH_JOB_BESIDE_OTHERS = 6;

  /** Less than its four threads, since not every batch job keeps them busy. */
  private static final double CORES_FOR_A_BATCH_JOB = 2.6;

  /**
   * A job's place on the machine.
   *
   * @param allowed the cores that it may run on
   * @param yields whether it runs at the lowest priority
   */
  record Slot(Job job, List<Integer> reserved, List<Integer> allowed, boolean yields) {}

  private final Machine machine;
  private final Deque<Job> batch = new ArrayDeque<>();
  private final Deque<Job> others = new ArrayDeque<>();
  private final List<Slot> running = new ArrayList<>();
  private final TreeSet<Integer> free;

  Scheduler(Machine machine, List<Job> jobs) {
    this.machine = machine;
    this.free = new TreeSet<>(machine.cores());
    jobs.stream()
        .sorted(Comparator.comparingDouble(Job::seconds).reversed())
        .forEach(job -> (job.needs().batch() ? batch : others).add(job));
  }

  boolean isDone() {
    return batch.isEmpty() && others.isEmpty() && running.isEmpty();
  }

  /** A job that is to start now, if any. */
  Optional<Slot> next() {
    if (!batch.isEmpty() && runningCount(true) < batchJobsAllowed()) {
      // It waits for room, lest the others take each core that comes free.
      return start(batch);
    }
    boolean portsAreFree = machine.isolates() || runningCount(false) == 0;
    return !others.isEmpty() && portsAreFree ? start(others) : Optional.empty();
  }

  void ended(Slot slot) {
    running.removeIf(it -> it.reserved().equals(slot.reserved()));
    free.addAll(slot.reserved());
  }

  private int batchJobsAllowed() {
    int cores = machine.cores().size();
    if (!others.isEmpty() && machine.isolates()) {
      return (cores + 2) / CORES_FOR_A_BATCH_JOB_BESIDE_OTHERS;
    }
    int taken = others.isEmpty() ? reservedByOthers() : Needs.OF_A_CLUSTER.cores() + 1;
    return (int)
        Math.max(
            others.isEmpty() ? 1 : 0, Math.round((cores - taken * 0.7) / CORES_FOR_A_BATCH_JOB));
  }

  private int reservedByOthers() {
    return machine.cores().size() - free.size() - runningCount(true);
  }

  private int runningCount(boolean ofBatch) {
    return (int) running.stream().filter(slot -> slot.job().needs().batch() == ofBatch).count();
  }

  private Optional<Slot> start(Deque<Job> queue) {
    Job job = queue.element();
    boolean isBatch = job.needs().batch();
    int cores = isBatch ? 1 : Math.min(job.needs().cores(), machine.cores().size());
    long taken = running.stream().mapToLong(slot -> slot.job().cost().mebibytes()).sum();
    boolean fits = cores <= free.size() && taken + job.cost().mebibytes() <= machine.mebibytes();
    if (!fits && !running.isEmpty()) {
      return Optional.empty();
    }
    queue.remove();
    List<Integer> reserved = free.stream().limit(cores).toList();
    reserved.forEach(free::remove);
    boolean yields = isBatch && (!others.isEmpty() || runningCount(false) > 0);
    running.add(new Slot(job, reserved, isBatch ? machine.cores() : reserved, yields));
    return Optional.of(running.getLast());
  }
}
