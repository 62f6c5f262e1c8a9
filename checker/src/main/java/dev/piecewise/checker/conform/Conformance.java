package dev.piecewise.checker.conform;

import dev.piecewise.checker.conform.Finding.Verdict;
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

  /** Enough to show how a violation came about. */
  private static final int EXCERPT_ENTRIES = 200;

  /** Each thread keeps a few times this much of its shelves in memory. */
  private static final long TURN_BYTES = 2 << 20;

  /** One follower's part in a pass. */
  private static final class Progress {
    long entries;
    Unexplained violation;
    Lost lost;

    boolean hasEnded() {
      return violation != null || lost != null;
    }

    void follow(Follower follower, Entry entry) {
      if (!hasEnded()) {
        entries++;
        judge(() -> follower.follow(entry));
      }
    }

    void finish(Follower follower) {
      if (!hasEnded()) {
        judge(follower::finish);
      }
    }

    private void judge(Runnable step) {
      try {
        step.run();
      } catch (Unexplained unexplained) {
        violation = unexplained;
      } catch (Lost cause) {
        lost = cause;
      }
    }
  }

  /** A finding for each follower, and one for each different gap. */
  public List<Finding> check(List<Subject> subjects) {
    List<CompletableFuture<List<Finding>>> running =
        subjects.stream()
            .map(it -> CompletableFuture.supplyAsync(() -> check(it), Thread.ofPlatform()::start))
            .toList();
    return running.stream().flatMap(it -> it.join().stream()).distinct().toList();
  }

  /** A violation stands even if there is a gap, since it came before the gap. */
  public static Verdict verdictOf(List<Finding> findings) {
    List<Verdict> all = findings.stream().map(Finding::verdict).toList();
    return all.contains(Verdict.FAIL)
        ? Verdict.FAIL
        : all.isEmpty() || all.contains(Verdict.INCONCLUSIVE) ? Verdict.INCONCLUSIVE : Verdict.PASS;
  }

  private List<Finding> check(Subject subject) {
    var followers = new LinkedHashMap<Follower, Progress>();
    Optional<Lost> gap =
        pass(
            subject,
            (follower, entry) -> {
              followers.computeIfAbsent(follower, _ -> new Progress()).follow(follower, entry);
              return true;
            },
            () -> followers.forEach((follower, progress) -> progress.finish(follower)));
    var violatedAt = new HashMap<String, Long>();
    followers.forEach(
        (follower, progress) -> {
          if (progress.violation != null) {
            violatedAt.put(follower.name(), progress.entries - follower.waiting());
          }
        });
    Map<String, Path> files = violatedAt.isEmpty() ? Map.of() : cutExcerpts(subject, violatedAt);

    var findings = new ArrayList<Finding>();
    followers.forEach((it, progress) -> findings.add(finding(it, progress, files.get(it.name()))));
    gap.map(it -> new Finding(GAP, Verdict.INCONCLUSIVE, 0, it.getMessage(), Optional.empty()))
        .ifPresent(findings::add);
    return findings;
  }

  private static Finding finding(Follower follower, Progress progress, Path excerpt) {
    Verdict verdict = Verdict.PASS;
    String detail = "";
    if (progress.violation != null) {
      verdict = Verdict.FAIL;
      detail = progress.violation.entry() + "\n" + progress.violation.getMessage();
    } else if (progress.lost != null) {
      verdict = Verdict.INCONCLUSIVE;
      detail = progress.lost.getMessage();
    }
    return new Finding(
        follower.name(), verdict, follower.explained(), detail, Optional.ofNullable(excerpt));
  }

  /** Reads up to the violations again, now that it is known where their excerpts have to begin. */
  private Map<String, Path> cutExcerpts(Subject subject, Map<String, Long> violatedAt) {
    var progress = new HashMap<String, Progress>();
    violatedAt.keySet().forEach(name -> progress.put(name, new Progress()));
    var cut = new HashMap<String, Excerpt>();
    var followers = new HashSet<Follower>();
    pass(
        subject,
        (follower, entry) -> {
          Progress its = progress.get(follower.name());
          if (its == null || its.hasEnded()) {
            return true;
          }
          if (its.entries >= violatedAt.get(follower.name()) - EXCERPT_ENTRIES) {
            cut.computeIfAbsent(follower.name(), _ -> new Excerpt(follower)).add(entry);
          }
          followers.add(follower);
          its.follow(follower, entry);
          return !progress.values().stream().allMatch(Progress::hasEnded);
        },
        () -> followers.forEach(it -> progress.get(it.name()).finish(it)));
    var files = new HashMap<String, Path>();
    try {
      for (String name : cut.keySet()) {
        files.put(name, excerpts.resolve(name.replaceAll("\\W+", "-") + ".excerpt"));
        cut.get(name).write(progress.get(name).violation.entry(), files.get(name));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return files;
  }

  /** Returns the gap that ended it, if one did. The shelves are still there {@code atTheEnd}. */
  private Optional<Lost> pass(
      Subject subject, BiPredicate<Follower, Entry> sink, Runnable atTheEnd) {
    try {
      Path folder = Files.createTempDirectory(Files.createDirectories(scratch), "shelves");
      try (var attic = new Attic(folder, TURN_BYTES)) {
        Optional<Lost> gap = Optional.empty();
        try {
          subject.feed(
              attic,
              (follower, entry) -> {
                attic.tidy(entry.bytes());
                return sink.test(follower, entry);
              });
        } catch (Lost lost) {
          gap = Optional.of(lost);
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
