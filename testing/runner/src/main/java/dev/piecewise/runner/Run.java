package dev.piecewise.runner;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.piecewise.runner.Outcome.Verdict;
import dev.piecewise.runner.Scheduler.Slot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** Works through the queue. No job is ever tried again. */
final class Run {
  private static final long POLL_MILLIS = 100;
  private static final int POLLS_FOR_A_WATCH = 15;

  private final Path root;
  private final RunFolders folders;
  private final Sandbox sandbox;
  private final Report report;
  private final List<RunningJob> running = new CopyOnWriteArrayList<>();
  private final Set<RunningJob> failed = new HashSet<>();
  private int started;
  private int finished;

  Run(Path root, RunFolders folders, Sandbox sandbox, Report report) {
    this.root = root;
    this.folders = folders;
    this.sandbox = sandbox;
    this.report = report;
  }

  void all(Machine machine, List<Job> jobs) throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> running.forEach(RunningJob::kill)));
    var scheduler = new Scheduler(machine, jobs);
    Set<String> splitMethods = splitMethods(jobs);
    for (long poll = 0; !scheduler.isDone(); poll++) {
      long held = running.stream().mapToLong(RunningJob::mebibytes).sum();
      for (Slot slot : scheduler.startSome(Machine.mebibytesWith(held))) {
        started++;
        Path log = folders.log(started, slot.job());
        var places = new RunningJob.Places(root, log, folders.scratch().resolve("" + started));
        running.add(new RunningJob(slot, places, sandbox, splitMethods));
      }
      Thread.sleep(POLL_MILLIS);
      for (RunningJob job : running) {
        if (job.isOver()) {
          finish(job, jobs.size());
          scheduler.ended(job.slot());
        } else {
          note(job, job.news());
          if (poll % POLLS_FOR_A_WATCH == 0) {
            job.watch();
          }
        }
      }
    }
  }

  private void note(RunningJob job, List<Outcome> outcomes) {
    report.add(outcomes, job.places().log());
    if (outcomes.stream()
        .anyMatch(outcome -> Set.of(Verdict.FAILED, Verdict.STARVED).contains(outcome.verdict()))) {
      failed.add(job);
    }
  }

  private void finish(RunningJob job, int total) throws IOException {
    note(job, job.finish());
    running.remove(job);
    report.add(job.costs());
    Slot slot = job.slot();
    report.say(
        "%s %d/%d %s %4.0f s, %s: %s"
            .formatted(
                report.clock(),
                ++finished,
                total,
                failed.contains(job) ? "FAILED" : "done",
                job.seconds(),
                slot.job().needs().batch() ? "batch" : "cores " + slot.allowed(),
                slot.job().name()));
    if (failed.contains(job) && !RunFolders.isEmpty(job.places().temporary())) {
      report.say("      Its temporary files are kept in " + job.places().temporary() + ".");
    } else {
      RunFolders.delete(job.places().scratch());
    }
  }

  private static Set<String> splitMethods(List<Job> jobs) {
    Map<String, Long> jobsByMethod =
        jobs.stream()
            .flatMap(
                job ->
                    job.cases().stream()
                        .map(one -> one instanceof Case.Test test ? test.methodName() : one.name())
                        .distinct())
            .collect(groupingBy(method -> method, counting()));
    jobsByMethod.values().removeIf(count -> count == 1);
    return jobsByMethod.keySet();
  }
}
