package dev.piecewise.cli.conform;

import dev.piecewise.checker.conform.Conformance;
import dev.piecewise.checker.conform.ConformanceResult;
import dev.piecewise.checker.conform.ConformanceResult.Verdict;
import dev.piecewise.runtime.record.RecordingGap;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.proof.conform.StoreRecording;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The result of {@code conform}.
 *
 * @param messages how many the models explained
 * @param growing whether nodes were still recording, so that only what they had so far was checked
 */
public record ConformReport(
    String verdict,
    long messages,
    long bytes,
    boolean growing,
    double seconds,
    double cpuSeconds,
    List<Model> models) {
  /** What came of one model, or of a gap. The excerpt is null unless it failed. */
  public record Model(String name, String verdict, long messages, String detail, String excerpt) {}

  /** Checks the recordings in these folders, one for each node. */
  public static ConformReport of(List<Path> folders, int threads, Path out) throws IOException {
    long began = System.nanoTime();
    Duration cpuBefore = cpu();
    StoreRecording store = null;
    List<ConformanceResult> findings;
    try {
      store = new StoreRecording(folders);
      findings = new Conformance(out, out).check(store.subjects(threads));
    } catch (RecordingGap recordingGap) {
      findings =
          List.of(
              new ConformanceResult(
                  Conformance.GAP,
                  Verdict.INCONCLUSIVE,
                  0,
                  recordingGap.getMessage(),
                  Optional.empty()));
    } catch (IllegalArgumentException rejection) {
      throw new Exit(Exit.BAD_INPUT, rejection.getMessage() + ".");
    }
    return new ConformReport(
        word(Conformance.verdictOf(findings)),
        findings.stream().mapToLong(ConformanceResult::messages).sum(),
        store == null ? 0 : store.recording().bytes(),
        store != null && store.recording().isGrowing(),
        (System.nanoTime() - began) / 1e9,
        cpu().minus(cpuBefore).toMillis() / 1e3,
        findings.stream()
            .map(ConformReport::model)
            .sorted(Comparator.comparing(Model::name))
            .toList());
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private static Model model(ConformanceResult it) {
    String excerpt = it.excerpt().map(Path::toString).orElse(null);
    return new Model(it.name(), word(it.verdict()), it.messages(), it.detail(), excerpt);
  }

  private static String word(Verdict verdict) {
    return verdict.name().toLowerCase(Locale.ROOT);
  }

  int exitCode() {
    return switch (Verdict.valueOf(verdict.toUpperCase(Locale.ROOT))) {
      case PASS -> Exit.HELD;
      case FAIL -> Exit.FAILED;
      case INCONCLUSIVE -> Exit.INCONCLUSIVE;
    };
  }

  void print(PrintWriter out) {
    for (Model model : models) {
      if (!model.detail.isEmpty()) {
        out.printf("%s: %s, after %,d messages%n", model.verdict, model.name, model.messages);
        out.print(model.detail.indent(2));
      }
      if (model.excerpt != null) {
        out.printf("  To see how it came about: piecewise replay %s%n", model.excerpt);
      }
    }
    out.printf(
        "%s: %d of %d models explain %s. They followed %,d messages (%,d MiB) in %.1f s.%n",
        verdict,
        models.stream().filter(model -> model.verdict.equals(word(Verdict.PASS))).count(),
        models.stream().filter(model -> !model.name.equals(Conformance.GAP)).count(),
        models.stream().anyMatch(model -> model.name.equals(Conformance.GAP))
            ? "what came before the gap"
            : growing ? "what has been recorded so far" : "the whole recording",
        messages,
        bytes >> 20,
        seconds);
  }
}
