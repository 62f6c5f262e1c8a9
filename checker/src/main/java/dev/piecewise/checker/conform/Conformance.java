package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.ConformanceResult.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/**
 * Checks a recording, with a thread for each of its subjects. Each is read once, and a second time
 * only to cut the excerpts of its violations.
 *
 * @param scratch gets a temporary folder for each subject's shelves
 * @param excerpts where those are written
 */
public record Conformance(Path scratch, Path excerpts) {
  /** The name of a finding that is about a gap, not a follower. */
  public static final String GAP = "the recording";

  private static final String NO_EXCERPT =
      "There is no excerpt, since the model or its guide holds something that a file cannot, such"
          + " as a lambda. Make a comparator a class of its own.";

  /** Enough to show how a violation came about. */
  private static final int EXCERPT_ENTRIES = 200;

  /** Each thread keeps a few times this much of its shelves in memory. */
  private static final long TURN_BYTES = 2 << 20;

  /** One follower's part in a pass. */
  private static final class Progress {
    long entries;
    ConformanceViolation violation;
    ValidationInconclusive validationInconclusive;

    boolean hasEnded() {
      return violation != null || validationInconclusive != null;
    }

    void follow(TraceValidator traceValidator, RecordedStep recordedStep) {
      if (!hasEnded()) {
        entries++;
        judge(() -> traceValidator.follow(recordedStep));
      }
    }

    void finish(TraceValidator traceValidator) {
      if (!hasEnded()) {
        judge(traceValidator::finish);
      }
    }

    private void judge(Runnable step) {
      try {
        step.run();
      } catch (ConformanceViolation conformanceViolation) {
        violation = conformanceViolation;
      } catch (ValidationInconclusive cause) {
        validationInconclusive = cause;
      }
    }
  }

  /** A finding for each follower, and one for each different gap. */
  public List<ConformanceResult> check(List<RecordingPartition> subjects) {
    List<CompletableFuture<List<ConformanceResult>>> running =
        subjects.stream()
            .map(it -> CompletableFuture.supplyAsync(() -> check(it), Thread.ofPlatform()::start))
            .toList();
    return running.stream().flatMap(it -> it.join().stream()).distinct().toList();
  }

  /** A violation stands even if there is a gap, since it came before the gap. */
  public static Verdict verdictOf(List<ConformanceResult> findings) {
    List<Verdict> all = findings.stream().map(ConformanceResult::verdict).toList();
    return all.contains(Verdict.FAIL)
        ? Verdict.FAIL
        : all.isEmpty() || all.contains(Verdict.INCONCLUSIVE) ? Verdict.INCONCLUSIVE : Verdict.PASS;
  }

  private List<ConformanceResult> check(RecordingPartition recordingPartition) {
    var followers = new LinkedHashMap<TraceValidator, Progress>();
    Optional<ValidationInconclusive> gap =
        pass(
            recordingPartition,
            (traceValidator, recordedStep) -> {
              followers
                  .computeIfAbsent(traceValidator, _ -> new Progress())
                  .follow(traceValidator, recordedStep);
              return true;
            },
            () -> followers.forEach((traceValidator, progress) -> progress.finish(traceValidator)));
    var violatedAt = new HashMap<String, Long>();
    followers.forEach(
        (traceValidator, progress) -> {
          if (progress.violation != null) {
            violatedAt.put(traceValidator.name(), progress.entries - traceValidator.waiting());
          }
        });
    Map<String, Path> files =
        violatedAt.isEmpty() ? Map.of() : cutExcerpts(recordingPartition, violatedAt);

    var findings = new ArrayList<ConformanceResult>();
    followers.forEach((it, progress) -> findings.add(finding(it, progress, files.get(it.name()))));
    gap.map(
            it ->
                new ConformanceResult(
                    GAP, Verdict.INCONCLUSIVE, 0, it.getMessage(), Optional.empty()))
        .ifPresent(findings::add);
    return findings;
  }

  private static ConformanceResult finding(
      TraceValidator traceValidator, Progress progress, Path excerpt) {
    Verdict verdict = Verdict.PASS;
    String detail = "";
    if (progress.violation != null) {
      verdict = Verdict.FAIL;
      detail = progress.violation.entry() + "\n" + progress.violation.getMessage();
      detail += excerpt == null ? "\n" + NO_EXCERPT : "";
    } else if (progress.validationInconclusive != null) {
      verdict = Verdict.INCONCLUSIVE;
      detail = progress.validationInconclusive.getMessage();
    }
    return new ConformanceResult(
        traceValidator.name(),
        verdict,
        traceValidator.explained(),
        detail,
        Optional.ofNullable(excerpt));
  }

  /** Reads up to the violations again, now that it is known where their excerpts have to begin. */
  private Map<String, Path> cutExcerpts(
      RecordingPartition recordingPartition, Map<String, Long> violatedAt) {
    var progress = new HashMap<String, Progress>();
    violatedAt.keySet().forEach(name -> progress.put(name, new Progress()));
    var cut = new HashMap<String, Optional<ViolationExcerpt>>();
    var followers = new HashSet<TraceValidator>();
    pass(
        recordingPartition,
        (traceValidator, recordedStep) -> {
          Progress its = progress.get(traceValidator.name());
          if (its == null || its.hasEnded()) {
            return true;
          }
          if (its.entries >= violatedAt.get(traceValidator.name()) - EXCERPT_ENTRIES) {
            cut.computeIfAbsent(traceValidator.name(), _ -> ViolationExcerpt.from(traceValidator))
                .ifPresent(excerpt -> excerpt.add(recordedStep));
          }
          followers.add(traceValidator);
          its.follow(traceValidator, recordedStep);
          return !progress.values().stream().allMatch(Progress::hasEnded);
        },
        () -> followers.forEach(it -> progress.get(it.name()).finish(it)));
    var files = new HashMap<String, Path>();
    try {
      for (String name : cut.keySet()) {
        if (cut.get(name).isPresent()) {
          files.put(name, excerpts.resolve(name.replaceAll("\\W+", "-") + ".excerpt"));
          cut.get(name).get().write(progress.get(name).violation.entry(), files.get(name));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return files;
  }

  /** Returns the gap that ended it, if one did. The shelves are still there {@code atTheEnd}. */
  private Optional<ValidationInconclusive> pass(
      RecordingPartition recordingPartition,
      BiPredicate<TraceValidator, RecordedStep> sink,
      Runnable atTheEnd) {
    try {
      Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "shelves");
      try (var spillStore = new SpillStore(folder, TURN_BYTES)) {
        Optional<ValidationInconclusive> gap = Optional.empty();
        try {
          recordingPartition.feed(
              spillStore,
              (traceValidator, recordedStep) -> {
                spillStore.tidy(recordedStep.bytes());
                return sink.test(traceValidator, recordedStep);
              });
        } catch (ValidationInconclusive validationInconclusive) {
          gap = Optional.of(validationInconclusive);
        }
        atTheEnd.run();
        return gap;
      } finally {
        erase(folder);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void erase(Path folder) throws IOException {
    try (var files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    }
  }
}
