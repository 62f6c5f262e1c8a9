package dev.piecewise.cli.conform;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.cli.bench.BenchCommand;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.Durations;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.admin.ScratchCluster;
import dev.piecewise.store.admin.ShapeOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench-recording",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Measures what recording costs, and how fast conform checks it.",
      "Runs the ledger on fresh clusters that record nothing, a sample and all, in turns. Each"
          + " recording is checked once its cluster has stopped."
    })
public final class BenchRecordingCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--nodes", paramLabel = "N", description = "Processes.")
  private int nodes = 12;

  @Option(names = "--shards", paramLabel = "N", description = "Shards.")
  private int shards = 256;

  @Option(names = "--rate", paramLabel = "N", description = "Transfers offered each second.")
  private int rate = 40_000;

  @Option(names = "--accounts", paramLabel = "N", description = "Accounts.")
  private int accounts = 1_000_000;

  @Option(names = "--time", paramLabel = "T", description = "How long to measure each run.")
  private String time = "30s";

  @Option(names = "--warm-up", paramLabel = "T", description = "Rising load before that.")
  private String warmUp = "30s";

  @Option(
      names = "--record",
      split = "/",
      paramLabel = "A/B",
      description = "What each run records.")
  private List<String> scopes = List.of("none", "10%", "all");

  @Option(names = "--rounds", paramLabel = "N", description = "Runs of each kind.")
  private int rounds = 3;

  @Option(names = "--threads", paramLabel = "N", description = "For conform.")
  private int threads = Runtime.getRuntime().availableProcessors();

  /** One run's report from {@code bench}, and from {@code conform} unless it recorded nothing. */
  private record Run(String scope, JsonNode bench, ConformReport check) {
    double cpuMicros() {
      return bench.at("/costs/cpu_micros_per_commit").asDouble();
    }

    /** The recording also holds the opening and the audit, for which the check gets no credit. */
    double secondsOfLoad() {
      return bench.at("/audit/committed").asDouble()
          * bench.at("/figures/seconds").asDouble()
          / bench.at("/figures/committed").asDouble();
    }

    boolean passed() {
      return bench.at("/audit_passed").asBoolean()
          && (check == null || check.exitCode() == Exit.HELD);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    var runs = new ArrayList<Run>();
    out.println(
        "record  commits/s  CPU us/commit  p99 ms  p99.9 ms | MiB  messages  check s  CPU s  x real"
            + " time");
    for (int round = 0; round < rounds; round++) {
      for (String scope : scopes) {
        runs.add(run(scope, round));
        print(runs.getLast(), out);
      }
    }
    double base = median(runs, scopes.getFirst(), Run::cpuMicros);
    for (String scope : scopes.subList(1, scopes.size())) {
      out.printf(
          "Recording %s takes %+.1f%% CPU for each commit, against %s (medians).%n",
          scope, 100 * (median(runs, scope, Run::cpuMicros) / base - 1), scopes.getFirst());
    }
    return runs.stream().allMatch(Run::passed) ? Exit.HELD : Exit.FAILED;
  }

  private Run run(String scope, int round) throws IOException, InterruptedException {
    try (var scratch = new ScratchCluster("bench-recording")) {
      ShapeOptions shape = CommandLine.populateCommand(new ShapeOptions(), "--record", scope);
      LocalCluster cluster = scratch.up(shape.orElse(nodes, shards));
      Path dir = cluster.folder().path();
      var report = new StringWriter();
      new CommandLine(new BenchCommand())
          .registerConverter(Duration.class, Durations::parse)
          .setOut(new PrintWriter(report, true))
          .setErr(new PrintWriter(new StringWriter()))
          .execute(
              "--json",
              "--dir=" + dir,
              "--rate=" + rate,
              "--accounts=" + accounts,
              "--time=" + time,
              "--warm-up=" + warmUp,
              "--seed=" + round);
      if (report.toString().isEmpty()) {
        throw new Exit(Exit.FAILED, "the ledger did not run: try the same with bench.");
      }
      cluster.kill(cluster.ids());
      ConformReport check =
          scope.equals("none")
              ? null
              : ConformReport.of(cluster.folder().recordings(), threads, dir.resolve("conform"));
      return new Run(scope, Json.read(report.toString(), JsonNode.class), check);
    }
  }

  private static void print(Run run, PrintWriter out) {
    out.printf(
        "%-6s %,10.0f %14.1f %7.1f %9.1f",
        run.scope,
        run.bench.at("/committed_per_second").asDouble(),
        run.cpuMicros(),
        run.bench.at("/figures/all/p99_ms").asDouble(),
        run.bench.at("/figures/all/p999_ms").asDouble());
    if (run.check != null) {
      out.printf(
          " | %,5d %,11d %6.1f %6.0f %6.1f",
          run.check.bytes() >> 20,
          run.check.messages(),
          run.check.seconds(),
          run.check.cpuSeconds(),
          run.secondsOfLoad() / run.check.seconds());
    }
    out.println(run.passed() ? "" : "  FAILED");
    if (run.check != null && run.check.exitCode() != Exit.HELD) {
      run.check.print(out);
    }
  }

  private static double median(List<Run> runs, String scope, ToDoubleFunction<Run> figure) {
    double[] sorted =
        runs.stream().filter(it -> it.scope.equals(scope)).mapToDouble(figure).sorted().toArray();
    return (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
  }
}
