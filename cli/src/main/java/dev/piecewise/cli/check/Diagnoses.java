package dev.piecewise.cli.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.drift.Diagnosis;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.drift.Finding;
import dev.piecewise.checker.memory.Changes;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Looks into the checks that failed, once their violations have been told. */
final class Diagnoses {
  /** For all of them together, unless the command has a time of its own. */
  private static final Duration USUAL_TIME = Duration.ofMinutes(2);

  private final Map<String, Diagnosis> byCheck = new HashMap<>();
  private final Options options;
  private final Memory memory;

  Diagnoses(Options options, Memory memory) {
    this.memory = memory;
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
      Diagnosis diagnosis = drift.diagnose(result, options.time(bySteps ? null : most));
      Optional<Changes> changes = memory.changesOf(result.check());
      if (changes.isPresent()) {
        diagnosis =
            diagnosis
                .withUnchanged(
                    changes.get().unchangedModels(), result.violation().orElseThrow().blames())
                .withChanged(changes.get().changedModels());
      }
      if (result.violation().orElseThrow().kind() == Violation.Kind.REFINEMENT
          && changes.filter(Changes::onlyInModel).isPresent()) {
        diagnosis = diagnosis.blaming(result.check().model().orElseThrow().name());
      }
      String told = result.violation().orElseThrow().detail();
      String findings =
          diagnosis.ownModel().isEmpty()
              ? diagnosis.report()
              : diagnosis
                  .report()
                  .replace(told, "What the model allows at the last step is shown above.");
      String report = (findings + changes.map(it -> "\n" + it.report()).orElse("")).strip();
      byCheck.put(result.check().name(), diagnosis);
      if (!report.isEmpty()) {
        say.accept(
            "\ndiagnosis    %s\n%s  blames: %s"
                .formatted(result.check().name(), report.indent(2), diagnosis.blames()));
      }
    }
  }

  /** Adds to a check's entry in the JSON, and corrects its {@code blames}. */
  void describe(Result result, ObjectNode into) {
    Diagnosis diagnosis = byCheck.get(result.check().name());
    if (diagnosis != null) {
      into.put("blames", diagnosis.blames());
      memory
          .changesOf(result.check())
          .ifPresent(it -> it.classes().forEach(into.putArray("changed")::add));
      diagnosis.ownModel().ifPresent(it -> describe(it, "", into.putObject("own_model")));
      diagnosis
          .neighbours()
          .ifPresent(it -> describe(it, diagnosis.doubt(), into.putObject("neighbours")));
    }
  }

  private static void describe(Finding finding, String doubt, ObjectNode into) {
    into.put("finding", CheckCommand.word(finding.kind()))
        .put("text", finding.text() + doubt)
        .put("trace", finding.trace().map(file -> file.toAbsolutePath().toString()).orElse(null));
  }
}
