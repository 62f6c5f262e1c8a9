package dev.piecewise.runner;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The verb {@code test}. The launcher has built every module before it starts this. */
@Command(
    name = "piecewise test",
    description = {
      "Runs the tests from one queue, longest first, on the cores that it is started on.",
      "Each run leaves its logs and times in target/test-runs/latest."
    })
public final class Runner implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "NAME",
      description =
          "Only the tests whose names contain one of these, such as store/table/ or RecoverTest.")
  private List<String> names = List.of();

  @Option(
      names = "--except",
      paramLabel = "NAME",
      description = "Not the tests whose names contain this.")
  private List<String> exceptions = List.of();

  @Option(names = "--quick", description = "Only the short tests.")
  private boolean quick;

  @Option(names = "--long", description = "Also the tests that are too long for every run.")
  private boolean alsoLong;

  @Option(names = "--list", description = "Print the tests' names and usual seconds, and run none.")
  private boolean list;

  @Option(
      names = "--keep-times",
      arity = "0..1",
      paramLabel = "RUN",
      fallbackValue = "",
      description =
          "Renew the table of times from a run's folder, by default the last, and run none.")
  private String keepTimesOf;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  private final Path root = Path.of(System.getProperty("piecewise.root"));

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Runner())
            .setExecutionExceptionHandler(
                (failure, command, _) -> {
                  if (!(failure instanceof IOException)) {
                    throw failure;
                  }
                  command.getErr().println("piecewise: " + failure);
                  return CommandLine.ExitCode.USAGE;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Sandbox sandbox = Sandbox.probe();
    Machine machine = Machine.here(sandbox.isolates());
    var selection = new Selection(names, exceptions, quick, alsoLong);
    List<MavenModule> modules = MavenModule.allIn(root);
    if (keepTimesOf == null) {
      modules = selection.modulesToList(modules);
    }
    List<Case> all;
    Path scratch = RunFolders.createScratch();
    try {
      all = new Discovery(root, sandbox, scratch).all(modules, machine.cores().size());
    } finally {
      RunFolders.delete(scratch);
    }
    Path table = root.resolve("testing/runner/times.txt");
    Times times = Times.read(table);
    if (keepTimesOf != null) {
      Path run = keepTimesOf.isEmpty() ? RunFolders.latest(root) : Path.of(keepTimesOf);
      times.renewed(Times.read(run.resolve("times.txt")), all).write(table);
      return 0;
    }
    var packer = new Packer(Needs.Rule.read(root.resolve("testing/runner/needs.txt")), times);
    List<Case> chosen = selection.from(all, packer);
    for (String name : names) {
      if (chosen.stream().noneMatch(test -> test.name().contains(name))) {
        throw new CommandLine.ParameterException(
            spec.commandLine(), "No test of this tier has " + name + " in its name. Try --list.");
      }
    }
    List<Job> jobs = packer.pack(chosen, machine.cores().size());
    PrintWriter out = spec.commandLine().getOut();
    if (list) {
      chosen.forEach(test -> out.printf("%7.1f %s%n", packer.alone(test).seconds(), test.name()));
      out.println(plan(chosen, jobs, machine));
      return 0;
    }
    var folders = new RunFolders(RunFolders.createLogs(root), RunFolders.createScratch());
    var report = new Report(out, folders.logs(), "true".equals(System.getenv("CI")));
    report.say(plan(chosen, jobs, machine));
    Omissions.on(sandbox, root).forEach(report::say);
    if (names.isEmpty()) {
      report.say(
          "Not selected: %d tests.%s"
              .formatted(
                  all.size() - chosen.size(), quick ? "" : " For a short run, give --quick."));
    }
    report.say("Logs: " + folders.logs());
    new ShortLivedJvms(root).prepareFor(jobs, sandbox, folders).ifPresent(report::say);
    new Run(root, folders, sandbox, report).all(machine, jobs);
    if (RunFolders.isEmpty(folders.scratch())) {
      Files.delete(folders.scratch());
    }
    return report.conclude() ? 0 : 1;
  }

  private static String plan(List<Case> chosen, List<Job> jobs, Machine machine) {
    return "%d tests in %d jobs, on %d cores and %d GiB, should take about %.0f min."
        .formatted(
            chosen.size(),
            jobs.size(),
            machine.cores().size(),
            machine.mebibytes() >> 10,
            Math.ceil(Forecast.seconds(machine, jobs) / 60));
  }
}
