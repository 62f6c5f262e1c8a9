package dev.piecewise.mutants;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.cli.Piecewise;
import dev.piecewise.mutants.MutantResult.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the ordinary {@code check} in a process of its own, on the classes of one folder. */
record MutantRun(Duration time, int threads, long seed, long heapBytes) {
  /** For shortening and writing a trace, which the clock does not end. */
  private static final Duration GRACE = Duration.ofSeconds(90);

  MutantResult run(Path folder, List<String> checks) throws IOException, InterruptedException {
    var search = new ArrayList<>(List.of("check", "--all", "--json", "--no-diagnosis"));
    search.addAll(List.of("--time=" + time.toMillis() + "ms", "--threads=" + threads));
    search.addAll(List.of("--seed=" + seed, "--traces=" + folder, "--verdicts=" + folder));
    search.addAll(checks);
    if (!ends(folder, search, time.plus(GRACE))) {
      return new MutantResult(
          Kind.HUNG, time.plus(GRACE).toSeconds(), "", "the checker did not end");
    }
    String log = Files.readString(folder.resolve("check.log"));
    String printed = Files.readString(folder.resolve("check.out"));
    if (!printed.contains("\"verdict\"")) {
      return new MutantResult(
          Kind.CRASHED, 0, "", log.replace(Probe.NEWS, "").strip().lines().findFirst().orElse(""));
    }
    return judge(new ObjectMapper().readTree(printed), log.contains(Probe.NEWS), folder);
  }

  private MutantResult judge(JsonNode report, boolean ran, Path folder)
      throws IOException, InterruptedException {
    double seconds = report.path("search_seconds").asDouble();
    var mutantResult = new MutantResult(ran ? Kind.SURVIVED : Kind.UNREACHED, seconds, "", "");
    for (JsonNode check : report.get("checks")) {
      Kind kind = kindOf(check, folder);
      if (kind.compareTo(mutantResult.kind()) < 0) {
        String finding = check.path("violation").asText(check.path("covered").asText());
        mutantResult = new MutantResult(kind, seconds, check.get("name").asText(), finding);
      }
      if (kind == Kind.KILLED) {
        break;
      }
    }
    return mutantResult;
  }

  private Kind kindOf(JsonNode check, Path folder) throws IOException, InterruptedException {
    if (!check.hasNonNull("violation")) {
      if (SearchInconclusive.raisesAlarm(check.path("covered").asText())) {
        return Kind.ALARM;
      }
      return check.hasNonNull("trace") ? Kind.UNDECIDED : Kind.UNREACHED;
    } else if (check.get("violation").asText().startsWith("hang:")) {
      return Kind.HUNG;
    }
    if (!recurs(check, folder)) {
      return Kind.ALARM;
    }
    return recurs(check, Files.createDirectories(folder.resolve("unchanged")))
        ? Kind.INNOCENT
        : Kind.KILLED;
  }

  private boolean recurs(JsonNode check, Path folder) throws IOException, InterruptedException {
    return ends(folder, List.of("replay", check.get("trace").asText()), GRACE)
        && Files.readString(folder.resolve("replay.out")).contains("The violation recurs.");
  }

  private boolean ends(Path folder, List<String> verb, Duration limit)
      throws IOException, InterruptedException {
    ProcessBuilder java = new Overlay(folder).java(Piecewise.class, verb);
    java.command()
        .addAll(
            java.command().indexOf(Piecewise.class.getName()),
            List.of("-Xmx" + (heapBytes >> 20) + "m", "-XX:ActiveProcessorCount=" + threads));
    Process child =
        java.redirectOutput(folder.resolve(verb.getFirst() + ".out").toFile())
            .redirectError(folder.resolve(verb.getFirst() + ".log").toFile())
            .start();
    try {
      return child.waitFor(limit);
    } finally {
      child.destroyForcibly();
    }
  }
}
