package dev.piecewise.gate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.cache.ChangesSincePass;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.drift.DriftDiagnosis;
import dev.piecewise.checker.drift.DriftFinding;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Looks into the checks that failed, once their violations have been told. */
final class Diagnoses {
  /** For all of them together, unless the command has a time of its own. */
  private static final Duration USUAL_TIME = Duration.ofMinutes(2);

  private final Map<String, DriftDiagnosis> byCheck = new HashMap<>();
  private final Options options;
  private final CachedVerdicts cachedVerdicts;
  private final String replayCommand;

  Diagnoses(Options options, CachedVerdicts cachedVerdicts, String replayCommand) {
    this.replayCommand = replayCommand;
    this.cachedVerdicts = cachedVerdicts;
    this.options = options;
  }

  /**
   * What one does not need of its share of the time goes to the others.
   *
   * @param time for all of them together. If it is null, one whose share of the usual time is a
   *     full one is bounded by steps instead, as its check was
   */
  void make(List<Result> results, Duration time, Consumer<String> say) {
    List<Result> failed = results.stream().filter(it -> it.violation().isPresent()).toList();
    if (failed.isEmpty()) {
      return;
    }
    var drift = new Drift(Suite.all());
    long end = System.nanoTime() + Objects.requireNonNullElse(time, USUAL_TIME).toNanos();
    for (Result result : failed) {
      long left = end - System.nanoTime();
      if (left <= 0) {
        say.accept("\nNo time was left to look into " + result.check().name() + ".");
        continue;
      }
      Duration share = Duration.ofNanos(left / (failed.size() - byCheck.size()));
      Duration most = Collections.min(List.of(share, Drift.USUAL_TIME));
      boolean bySteps = time == null && most.equals(Drift.USUAL_TIME);
      DriftDiagnosis driftDiagnosis = drift.diagnose(result, options.time(bySteps ? null : most));
      Optional<ChangesSincePass> changes = cachedVerdicts.changesOf(result.check());
      if (changes.isPresent()) {
        driftDiagnosis =
            driftDiagnosis
                .withUnchanged(
                    changes.get().unchangedModels(), result.violation().orElseThrow().blames())
                .withChanged(changes.get().changedModels())
                .sparing(changes.get().unchangedModels(), changes.get().changedPieces());
      }
      if (result.violation().orElseThrow().kind() == Violation.Kind.REFINEMENT
          && changes.filter(ChangesSincePass::onlyInModel).isPresent()) {
        driftDiagnosis = driftDiagnosis.blaming(result.check().model().orElseThrow().name());
      }
      String told = result.violation().orElseThrow().detail();
      String findings =
          driftDiagnosis.ownModel().isEmpty()
              ? driftDiagnosis.report(replayCommand)
              : withoutRepeats(driftDiagnosis.report(replayCommand), told);
      String report = (findings + changes.map(it -> "\n" + it.report()).orElse("")).strip();
      byCheck.put(result.check().name(), driftDiagnosis);
      if (!report.isEmpty()) {
        say.accept(
            "\ndiagnosis    %s\n%s  blames: %s"
                .formatted(result.check().name(), report.indent(2), driftDiagnosis.blames()));
      }
    }
  }

  /** What the model allows at the last step has been shown with the violation. */
  private static String withoutRepeats(String report, String told) {
    List<String> shown = told.lines().toList();
    return report.lines().filter(line -> !shown.contains(line)).collect(Collectors.joining("\n"));
  }

  /** Adds to a check's entry in the JSON, and corrects its {@code blames}. */
  void describe(Result result, ObjectNode into) {
    DriftDiagnosis driftDiagnosis = byCheck.get(result.check().name());
    if (driftDiagnosis != null) {
      into.put("blames", driftDiagnosis.blames());
      cachedVerdicts
          .changesOf(result.check())
          .ifPresent(it -> it.classes().forEach(into.putArray("changed")::add));
      driftDiagnosis.ownModel().ifPresent(it -> describe(it, "", into.putObject("own_model")));
      driftDiagnosis
          .neighbours()
          .ifPresent(it -> describe(it, driftDiagnosis.doubt(), into.putObject("neighbours")));
    }
  }

  private static void describe(DriftFinding driftFinding, String doubt, ObjectNode into) {
    into.put("finding", doubt.isEmpty() ? CheckCommand.word(driftFinding.kind()) : "not followed")
        .put("text", driftFinding.text() + doubt)
        .put(
            "trace",
            driftFinding.trace().map(file -> file.toAbsolutePath().toString()).orElse(null));
  }
}
