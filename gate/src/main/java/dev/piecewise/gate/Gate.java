package dev.piecewise.gate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.agent.ExecutedMethods;
import dev.piecewise.checker.agent.MethodSet;
import dev.piecewise.checker.aim.Baselines;
import dev.piecewise.checker.aim.ClassFiles;
import dev.piecewise.checker.aim.Edit;
import dev.piecewise.checker.aim.Probe;
import dev.piecewise.checker.aim.Probes;
import dev.piecewise.checker.aim.Project;
import dev.piecewise.checker.cache.ClassPath;
import dev.piecewise.checker.cache.FullRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a timed run of all checks adds: it finds the edit, knows the checks that cannot reach it,
 * and says whether the others have earned a pass. docs/soundness.md has the rule.
 */
final class Gate {
  private static final int MOST_SHOWN = 12;

  /** With a larger share of partial samples, the time was too short for a verdict on all checks. */
  private static final double MOST_PARTIAL = 1 / 3.0;

  private final Consumer<String> say;
  private final List<Path> classPath = ClassPath.ofThisProcess().entries();
  private final Project project = Project.ofSuites();
  private final Path verdicts;
  private final Probes probes;
  private final Optional<FullRun> fullRun;

  /**
   * Must be made before the suites build their checks, which loads the classes.
   *
   * @param recalls whether to look at the versions that have passed before
   * @param spares whether to leave out the checks that the full run shows not to reach the edit
   */
  Gate(Path verdicts, boolean recalls, boolean spares, Consumer<String> say) throws IOException {
    this.verdicts = verdicts;
    this.say = say;
    ClassFiles now = ClassFiles.of(classPath, project.packages());
    probes = probeEdit(now, recalls);
    fullRun = spares ? readFullRun(now) : Optional.empty();
    fullRun.ifPresent(it -> ExecutedMethods.record(it.changes().byClass()::containsKey));
  }

  private Optional<FullRun> readFullRun(ClassFiles now) {
    try {
      return FullRun.read(verdicts, project, now);
    } catch (IOException | IllegalArgumentException failure) {
      say.accept("The last full run is ignored, since it cannot be read: " + failure);
      return Optional.empty();
    }
  }

  Optional<FullRun> fullRun() {
    return fullRun;
  }

  boolean isAimed() {
    return !probes.all().isEmpty();
  }

  /**
   * Why some results are no pass, even if each has held.
   *
   * @param executed what their searches executed
   */
  Optional<String> shortfallOf(List<Result> results, List<MethodSet> executed) {
    List<String> partial = partialAmong(results);
    if (partial.size() > MOST_PARTIAL * results.size()) {
      return Optional.of("Over a third of the checks are only partial samples.");
    }
    List<String> atTheEdit = probes.reachedBy();
    if (!atTheEdit.isEmpty() && partial.containsAll(atTheEdit)) {
      return Optional.of("Only partial samples have reached the edit.");
    }
    List<Check> checks = results.stream().map(Result::check).toList();
    List<String> missed =
        fullRun.stream()
            .flatMap(it -> it.editedMethodsOf(checks).stream())
            .filter(method -> executed.stream().noneMatch(it -> it.contains(method)))
            .map(method -> method.replaceFirst("\\(.*", "").replaceFirst(".*/", ""))
            .toList();
    return missed.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The full run executed these edited methods, and this one has not: "
                + some(missed)
                + ".");
  }

  static List<String> partialAmong(List<Result> results) {
    return results.stream().filter(Result::isPartial).map(it -> it.check().name()).toList();
  }

  Probes probes() {
    return probes;
  }

  private Probes probeEdit(ClassFiles now, boolean recalls) {
    try {
      return Probes.install(findEdit(now, recalls));
    } catch (IOException | IllegalArgumentException failure) {
      say.accept("All checks get even shares, since the edit cannot be followed: " + failure);
      return Probes.install(Edit.NONE);
    }
  }

  /** The launcher and {@code plant} put edited classes in a folder before the last build's. */
  private Edit findEdit(ClassFiles now, boolean recalls) throws IOException {
    ClassFiles built = ClassFiles.of(classPath.subList(1, classPath.size()), project.packages());
    boolean overlaid =
        now.byName().entrySet().stream()
            .filter(it -> it.getValue().place().equals(classPath.getFirst()))
            .anyMatch(it -> built.byName().containsKey(it.getKey()));
    return Stream.of(
            overlaid ? Edit.between(built, now) : Edit.NONE,
            recalls ? baselinesIn(verdicts).editLeadingTo(now) : Edit.NONE)
        .map(edit -> edit.without(Check.class.getPackageName()))
        .filter(edit -> !edit.isEmpty())
        .min(Comparator.comparingInt(edit -> edit.classes().size()))
        .orElse(Edit.NONE);
  }

  static Baselines baselinesIn(Path verdicts) {
    return new Baselines(verdicts.resolve("passed-versions"));
  }

  /**
   * @param checked the classes on which the checks that ran depend
   */
  void report(Set<String> checked, ObjectNode into) {
    List<Probe> unreached =
        probes.unreached().stream().filter(it -> checked.contains(it.outerClass())).toList();
    List<String> lines = places(unreached.stream().filter(it -> !it.isBranch()));
    List<String> branches = places(unreached.stream().filter(it -> !lines.contains(it.place())));
    List<String> outside =
        probes.all().stream()
            .filter(it -> !checked.contains(it.outerClass()))
            .map(Probe::file)
            .distinct()
            .toList();
    say.accept("\nThe edit:");
    tell("changed lines", places(probes.all().stream()), into);
    tell("reached by", probes.reachedBy(), into);
    tell("lines never reached", lines, into);
    tell("lines with a branch never taken", branches, into);
    tell("in no check that ran", outside, into);
  }

  private static List<String> places(Stream<Probe> probes) {
    return probes.map(Probe::place).distinct().toList();
  }

  private void tell(String what, List<String> names, ObjectNode into) {
    names.forEach(into.putArray(what.replace(' ', '_'))::add);
    if (!names.isEmpty()) {
      say.accept("  " + what + ": " + some(names));
    }
  }

  /** What was done, in the place of a line for each check. */
  static String tally(List<Result> results) {
    List<Result> exhausted =
        results.stream().filter(it -> it.verdict() == Verdict.EXHAUSTED).toList();
    List<Result> sampled = results.stream().filter(it -> it.verdict() == Verdict.SAMPLED).toList();
    return String.format(
        Locale.ROOT,
        "Exhausted within their bounds: %d checks, %,d states. Sampled: %d checks, %,d runs, %,d"
            + " steps.%n--verbose lists them, with what was never reached and what the plan"
            + " assumes.",
        exhausted.size(),
        exhausted.stream().mapToLong(Result::states).sum(),
        sampled.size(),
        sampled.stream().mapToLong(Result::schedules).sum(),
        sampled.stream().mapToLong(Result::steps).sum());
  }

  static String some(List<String> names) {
    return names.stream().limit(MOST_SHOWN).collect(Collectors.joining(", "))
        + (names.size() > MOST_SHOWN ? " and " + (names.size() - MOST_SHOWN) + " more" : "");
  }
}
