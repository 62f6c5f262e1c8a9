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

  /** A job that is no longer is worth waiting for. */
  private static final double SOON_SECONDS = 90;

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

  /**
   * Starts all the jobs that are to start now.
   *
   * @param mebibytes what all jobs together may have now, which changes with other programs
   */
  List<Slot> startSome(long mebibytes) {
    var started = new ArrayList<Slot>();
    for (Optional<Slot> slot = next(mebibytes); slot.isPresent(); slot = next(mebibytes)) {
      started.add(slot.get());
    }
    return started;
  }

  private Optional<Slot> next(long mebibytes) {
    boolean batchIsDue = !batch.isEmpty() && runningCount(true) < batchJobsAllowed();
    // A batch job that is due waits for room, lest the others take each core that comes free.
    Optional<Job> job = batchIsDue ? Optional.of(batch.element()) : nextOther();
    return job.filter(it -> running.isEmpty() || fits(it, mebibytes)).map(this::start);
  }

  /** The longest. If it must wait for a long job's cores, the longest that fits passes it. */
  private Optional<Job> nextOther() {
    if (others.isEmpty() || (!machine.isolates() && runningCount(false) > 0)) {
      return Optional.empty();
    }
    int soonFree =
        running.stream()
            .filter(slot -> !slot.job().needs().batch() && slot.job().seconds() <= SOON_SECONDS)
            .mapToInt(slot -> slot.reserved().size())
            .sum();
    return coresFor(others.element()) <= free.size() + soonFree
        ? Optional.of(others.element())
        : others.stream().filter(job -> coresFor(job) <= free.size()).findFirst();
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

  private int coresFor(Job job) {
    return job.needs().batch() ? 1 : Math.min(job.needs().cores(), machine.cores().size());
  }

  private boolean fits(Job job, long mebibytes) {
    long promised = running.stream().mapToLong(slot -> slot.job().cost().mebibytes()).sum();
    return coresFor(job) <= free.size() && promised + job.cost().mebibytes() <= mebibytes;
  }

  private Slot start(Job job) {
    boolean isBatch = job.needs().batch();
    (isBatch ? batch : others).remove(job);
    List<Integer> reserved = free.stream().limit(coresFor(job)).toList();
    reserved.forEach(free::remove);
    boolean yields = isBatch && (!others.isEmpty() || runningCount(false) > 0);
    running.add(new Slot(job, reserved, isBatch ? machine.cores() : reserved, yields));
    return running.getLast();
  }
}
