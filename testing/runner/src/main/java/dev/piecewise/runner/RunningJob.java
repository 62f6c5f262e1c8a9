package dev.piecewise.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.runner.Outcome.Verdict;
import dev.piecewise.runner.Scheduler.Slot;
import dev.piecewise.runner.worker.Event;
import dev.piecewise.runner.worker.Lines;
import dev.piecewise.runner.worker.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A job's process, from its start to its outcomes. */
final class RunningJob {
  /** Each job has a temporary folder, with the runner's own files beside it. */
  record Places(Path root, Path log, Path scratch) {
    Path temporary() {
      return scratch.resolve("t");
    }

    Path events() {
      return scratch.resolve("events");
    }
  }

  private final Slot slot;
  private final Places places;
  private final Process process;
  private final Ledger ledger;
  private final long began = System.nanoTime();
  private final Map<Long, Duration> cpuByPid = new HashMap<>();
  private final StarvationDetector starvation;
  private int eventBytesRead;
  private long mebibytes;
  private long peakMebibytes;
  private boolean stopped;

  /** Call it on a thread that outlives the job, which is killed when that thread ends. */
  RunningJob(Slot slot, Places places, Sandbox sandbox, Set<String> splitMethods)
      throws IOException {
    this.slot = slot;
    this.places = places;
    Files.createDirectories(places.temporary());
    Files.createFile(places.events());
    starvation = new StarvationDetector(slot.allowed());
    boolean isJunit = first() instanceof Case.Test;
    ledger = new Ledger(isJunit ? slot.job().cases() : List.of(), splitMethods);
    process = builder(sandbox).redirectOutput(places.log().toFile()).start();
    if (isJunit && slot.job().needs().isWatchedForStarvation()) {
      Thread.ofPlatform().daemon().start(() -> starvation.watch(process));
    }
  }

  private Case first() {
    return slot.job().cases().getFirst();
  }

  private ProcessBuilder builder(Sandbox sandbox) throws IOException {
    Path folder = places.temporary();
    var environment = new HashMap<>(Map.of("TMPDIR", folder.toString()));
    List<String> command =
        switch (first()) {
          case Case.Test test -> {
            folder = test.module().folder();
            environment.putAll(test.module().environment());
            if (slot.job().needs().hasShortLivedJvms()) {
              environment.putAll(new ShortLivedJvms(places.root()).environment());
            }
            yield worker(test.module());
          }
          case Case.Script script -> script.command();
          case Case.KnownIssue issue -> {
            environment.put("PROJECT", places.root().toString());
            environment.put("WORK", folder.toString());
            environment.put("PYTHONPATH", places.root() + "/testing/known-issues/lib");
            environment.put("JAVA_TOOL_OPTIONS", "\"-Djava.io.tmpdir=" + folder + "\"");
            yield issue.command();
          }
        };
    ProcessBuilder builder =
        sandbox.builder(command, slot.allowed(), slot.yields(), slot.job().needs().network());
    builder.environment().putAll(environment);
    return builder.directory(folder.toFile());
  }

  private List<String> worker(MavenModule module) throws IOException {
    Path ids =
        Files.write(
            places.scratch().resolve("ids"),
            slot.job().cases().stream()
                .map(test -> Lines.join(((Case.Test) test).found().id()))
                .toList());
    Needs needs = slot.job().needs();
    int cores = Math.min(needs.cores(), slot.allowed().size());
    var options =
        new ArrayList<String>(
            List.of(
                "-XX:ActiveProcessorCount=" + (cores < needs.cores() ? cores : needs.processors()),
                "-XX:ParallelGCThreads=" + cores,
                "-XX:CICompilerCount=3",
                "-Djava.io.tmpdir=" + places.temporary()));
    if (needs.hasShortLivedJvms()) {
      options.addAll(new ShortLivedJvms(places.root()).workerOptions());
    }
    return module.java(options, Worker.class, ids, places.events());
  }

  Slot slot() {
    return slot;
  }

  Places places() {
    return places;
  }

  long mebibytes() {
    return mebibytes;
  }

  double seconds() {
    return (System.nanoTime() - began) / 1e9;
  }

  boolean isOver() {
    return stopped || !process.isAlive();
  }

  void kill() {
    Sandbox.kill(process);
  }

  /** Notes what its processes use, and stops it if it seems to hang. */
  void watch() {
    long kibibytes = 0;
    List<ProcessHandle> descendants = process.descendants().toList();
    for (ProcessHandle child : descendants) {
      child.info().totalCpuDuration().ifPresent(cpu -> cpuByPid.put(child.pid(), cpu));
      try {
        kibibytes += Machine.kibibytes(Path.of("/proc/" + child.pid() + "/status"), "RssAnon");
      } catch (IOException _) {
        // It has just ended.
      }
    }
    mebibytes = kibibytes >> 10;
    peakMebibytes = Math.max(peakMebibytes, mebibytes);
    if (seconds() > limitSeconds()) {
      stopped = true;
      kill();
    }
  }

  private double limitSeconds() {
    Job job = slot.job();
    if (first() instanceof Case.KnownIssue issue) {
      return 2 * issue.usualSeconds() + 90;
    }
    return 600 + 4 * (job.needs().batch() ? job.cost().cpuSeconds() : job.seconds());
  }

  /** The outcomes since the last call. */
  List<Outcome> news() throws IOException {
    var outcomes = new ArrayList<Outcome>();
    if (Files.size(places.events()) > eventBytesRead) {
      String all = Files.readString(places.events());
      int end = all.lastIndexOf('\n') + 1;
      for (String line : all.substring(eventBytesRead, end).lines().toList()) {
        outcomes.addAll(ledger.record(Event.parse(line), peakMebibytes));
      }
      if (!outcomes.isEmpty()) {
        peakMebibytes = mebibytes;
      }
      eventBytesRead = end;
    }
    return outcomes;
  }

  /** The last outcomes, once it is over. */
  List<Outcome> finish() throws IOException {
    int code = stopped ? -1 : process.exitValue();
    List<String> lines = new String(Files.readAllBytes(places.log()), UTF_8).lines().toList();
    String lastLine = lines.isEmpty() ? "" : lines.getLast();
    String ending =
        (stopped
                ? "It was stopped after %.0f s.".formatted(seconds())
                : "The exit code was " + code + ".")
            + "\n"
            + String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()));
    String name = slot.job().name();
    return switch (first()) {
      case Case.Test _ -> {
        var outcomes = new ArrayList<>(news());
        List<Outcome> missing = ledger.missing(ending);
        outcomes.addAll(missing);
        if (code != 0 && missing.isEmpty()) {
          outcomes.add(new Outcome(name, Verdict.FAILED, ending));
        }
        starvation.finding().ifPresent(it -> outcomes.add(new Outcome(name, Verdict.STARVED, it)));
        yield outcomes;
      }
      case Case.Script _ ->
          List.of(
              switch (code) {
                case 0 -> new Outcome(name, Verdict.PASSED, "");
                // Automake's convention, for a script that lacks a program.
                case 77 -> new Outcome(name, Verdict.SKIPPED, lastLine);
                default -> new Outcome(name, Verdict.FAILED, ending);
              });
      case Case.KnownIssue _ ->
          // Python also exits with 1 when a script is itself broken, so the last line must agree.
          List.of(
              code == 1 && lastLine.startsWith("BUG")
                  ? new Outcome(name, Verdict.FAILS_AS_EXPECTED, lastLine)
                  : new Outcome(
                      name,
                      code == 0 ? Verdict.PASSED_UNEXPECTEDLY : Verdict.COULD_NOT_TELL,
                      ending));
    };
  }

  Map<Case, Cost> costs() {
    if (first() instanceof Case.Test) {
      return ledger.costs();
    }
    double cpuSeconds = cpuByPid.values().stream().mapToLong(Duration::toMillis).sum() / 1e3;
    return Map.of(first(), new Cost(seconds(), cpuSeconds, peakMebibytes));
  }
}
