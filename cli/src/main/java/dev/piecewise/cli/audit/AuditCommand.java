package dev.piecewise.cli.audit;

import dev.piecewise.audit.operator.FatalViolation;
import dev.piecewise.audit.operator.Json;
import dev.piecewise.audit.operator.Operator;
import dev.piecewise.audit.trial.AuditRunner;
import dev.piecewise.audit.trial.Plan;
import dev.piecewise.audit.trial.Report;
import dev.piecewise.audit.trial.RunFolder;
import dev.piecewise.store.admin.ClusterFolder;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Folders;
import dev.piecewise.store.admin.SecretFile;
import dev.piecewise.store.admin.SecretOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Runs load and faults, and checks what the clients saw against the promises.",
      "With no cluster named it starts one of its own, and keeps that one's folders only if the"
          + " audit fails. It saves the history, and a report with a plot. Exits with 1 on a"
          + " violation, and with 3 if too little happened for a pass to mean anything."
    })
public final class AuditCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @ArgGroup private Subject subject = new Subject();

  @Mixin private PlanOptions planOptions;

  @Option(
      names = "--recovery",
      paramLabel = "T",
      defaultValue = "60s",
      description = "How long the cluster may take to serve, heal or finish once a fault is over.")
  private Duration recovery;

  @Option(
      names = "--marks",
      paramLabel = "FILE",
      description =
          "Faults that came by other means, for the plot: lines of FROM TO KIND [DETAIL], in Unix"
              + " seconds. It is read at the end.")
  private Path marks;

  @Option(
      names = "--out",
      paramLabel = "D",
      description = "A new folder for the history and the report. Default: one in .piecewise.")
  private Path out;

  @Option(names = "--json", description = "Prints one JSON document.")
  private boolean json;

  private static final class Subject {
    @Option(
        names = "--dir",
        paramLabel = "D",
        description = "A running local cluster, which it will hurt.")
    Path dir;

    @Option(
        names = "--connect",
        paramLabel = "HOST:PORT",
        description =
            "Any node of a cluster whose faults come by other means, and end within --time.")
    String connect;

    @Option(
        names = "--recheck",
        paramLabel = "D",
        description = "Runs nothing, and judges again what was saved in this folder.")
    Path saved;

    @ArgGroup(exclusive = false)
    OwnCluster own = new OwnCluster();
  }

  @Mixin private SecretOption secret;

  @Override
  public Integer call() throws Exception {
    Report report;
    try {
      report = subject.saved == null ? audit() : judge(new RunFolder(subject.saved));
    } catch (IllegalArgumentException rejection) {
      throw new Exit(Exit.BAD_INPUT, rejection.getMessage() + ".");
    } catch (FatalViolation before) {
      throw new Exit(Exit.FAILED, before.getMessage() + ".");
    }
    PrintWriter printer = spec.commandLine().getOut();
    if (json) {
      printer.println(Json.write(report));
    } else {
      report.lines().forEach(printer::println);
      printer.println("The plot is in " + report.page() + ", and the history beside it.");
    }
    return switch (report.verdict()) {
      case "pass" -> Exit.HELD;
      case "fail" -> Exit.FAILED;
      default -> Exit.INCONCLUSIVE;
    };
  }

  private Report audit() throws IOException, InterruptedException {
    Plan plan = planOptions.plan(subject.connect == null);
    if (subject.connect != null) {
      return audit(plan, List.of("--connect", subject.connect), Optional.empty(), newDossier());
    }
    RunFolder runFolder = newDossier();
    Path dir = subject.dir == null ? runFolder.path().resolve("cluster") : subject.dir;
    List<String> target = List.of("--dir", dir.toString());
    if (subject.dir != null) {
      return audit(plan, target, Optional.of(dir), runFolder);
    }
    progress("Starting a cluster for this run...");
    Report report;
    try (var _ = subject.own.up(dir, new InProcessSubcommands(secret.givenSecret()))) {
      report = audit(plan, target, Optional.of(dir), runFolder);
    }
    if (report.violations().isEmpty()) {
      Folders.erase(dir);
    }
    return report;
  }

  private Report audit(Plan plan, List<String> target, Optional<Path> dir, RunFolder runFolder)
      throws IOException, InterruptedException {
    // Nodes that the audit runs by hand need the secret too, wherever it is kept.
    Optional<SecretFile> file =
        secret.givenSecret().or(() -> dir.map(it -> new ClusterFolder(it).secretFile()));
    var operator = new Operator(new InProcessSubcommands(file), target, recovery);
    OwnCluster.require(operator.run(List.of("status")));
    progress("Auditing with seed %d, into %s...".formatted(plan.seed(), runFolder.path()));
    new AuditRunner(plan, operator, dir, runFolder, this::progress).run();
    progress("Checking the history...");
    return judge(runFolder);
  }

  private Report judge(RunFolder runFolder) throws IOException, InterruptedException {
    var lines = new ArrayList<String>();
    if (marks != null && Files.isReadable(marks)) {
      lines.addAll(Files.readAllLines(marks));
    } else if (marks != null) {
      progress("Cannot read " + marks + ": mark its faults later, with --recheck.");
    }
    return runFolder.judge(lines);
  }

  private RunFolder newDossier() throws IOException {
    if (out == null) {
      return new RunFolder(
          Files.createTempDirectory(Files.createDirectories(Folders.home()), "audit-"));
    }
    try (var entries = Files.list(Files.createDirectories(out))) {
      if (entries.findAny().isPresent()) {
        throw new Exit(Exit.BAD_INPUT, out + " is not empty: choose another --out.");
      }
    }
    return new RunFolder(out.toAbsolutePath());
  }

  private void progress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
