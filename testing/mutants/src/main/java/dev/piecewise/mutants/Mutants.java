package dev.piecewise.mutants;

import dev.piecewise.store.admin.Durations;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code mutants} verb. */
@Command(
    name = "piecewise mutants",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = {
      "Draws PIT mutants of the protocol classes at random, and runs the checks on each. No unit"
          + " test runs. It prints a row for each: name, place, change, fate, seconds, check,"
          + " finding.",
      "The unchanged code runs too, and the exit code is 1 if that raises an alarm."
    })
public final class Mutants implements Callable<Integer> {
  @Parameters(
      paramLabel = "NAME",
      description =
          "Draw only from these: a mutant, or the first part of names, as in table.Saver.")
  private List<String> names = List.of();

  @Option(names = "--count", description = "How many to draw.")
  private int count = 300;

  @Option(names = "--seed", description = "For the draw, and for the searches.")
  private long seed = 1;

  @Option(names = "--time", description = "For the checks of one mutant.", defaultValue = "120s")
  private Duration time;

  @Option(names = "--threads", description = "For one mutant. As many run at once as cores allow.")
  private int threads = 2;

  @Option(names = "--parts", description = "How many machines share the draw.")
  private int parts = 1;

  @Option(names = "--part", description = "Which of them this is, from 0.")
  private int part;

  /**
   * Saves a run for each component; the time was not measured. It is off since a check that fails
   * anyway would spoil the score. Turn it on if the same code has just passed. No journal entry
   * covers the switch. In journal/mutants.md the unchanged code held in all 18 runs.
   */
  @Option(names = "--no-control", description = "Do not run the unchanged code.")
  private boolean noControl;

  @Option(names = "--list", description = "List the draw instead of running it.")
  private boolean list;

  private final Map<MutantResult.Kind, Integer> tally = new TreeMap<>();
  private Population population;
  private MutantRun mutantRun;

  public static void main(String[] arguments) {
    // No search may outlive an interrupted draw.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    System.exit(
        new CommandLine(new Mutants())
            .registerConverter(Duration.class, Durations::parse)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    population = new Population();
    List<Mutant> asked = population.shuffled(seed).stream().filter(this::isAsked).toList();
    if (asked.isEmpty() || count < 1 || threads < 1 || part < 0 || part >= parts) {
      System.err.println("piecewise: that leaves no mutant to run (see --help).");
      return Exit.BAD_INPUT;
    }
    List<Mutant> drawn = asked.stream().limit(count).toList();
    System.err.printf("Seed %d draws %d of %d mutants.%n", seed, drawn.size(), asked.size());
    if (list) {
      drawn.forEach(mutant -> System.out.println(describe(mutant)));
      return Exit.HELD;
    }
    return run(drawn) ? Exit.HELD : Exit.FAILED;
  }

  private boolean isAsked(Mutant mutant) {
    return names.isEmpty()
        || names.stream().anyMatch(name -> (mutant.name() + ".").startsWith(name + "."));
  }

  private boolean run(List<Mutant> drawn) throws InterruptedException, ExecutionException {
    Runtime machine = Runtime.getRuntime();
    int jobs = Math.max(1, machine.availableProcessors() / threads);
    mutantRun = new MutantRun(time, threads, seed, machine.maxMemory() / jobs);
    var tasks = new ArrayList<Callable<Boolean>>();
    if (!noControl) {
      drawn.stream()
          .map(Mutant::component)
          .distinct()
          .forEach(component -> tasks.add(() -> control(component)));
    }
    drawn.forEach(mutant -> tasks.add(() -> attempt(mutant)));
    List<Callable<Boolean>> mine =
        IntStream.range(0, tasks.size())
            .filter(index -> index % parts == part)
            .mapToObj(tasks::get)
            .toList();
    boolean sound = true;
    try (var pool = Executors.newFixedThreadPool(jobs)) {
      for (Future<Boolean> task : pool.invokeAll(mine)) {
        sound &= task.get();
      }
    }
    System.err.println("Fates: " + tally + ". Logs and traces are in " + folderOf(""));
    return sound;
  }

  /** A kill means nothing if the same checks also fail the code as it is. */
  private boolean control(Component component) throws IOException, InterruptedException {
    MutantResult mutantResult = mutantRun.run(emptied(component.toString()), component.checks());
    boolean quiet = mutantResult.kind().isQuiet();
    System.out.println(component + "\t\tunchanged\t" + (quiet ? "held" : mutantResult.toRow()));
    return quiet;
  }

  private boolean attempt(Mutant mutant) throws IOException, InterruptedException {
    Path folder = emptied(mutant.name());
    synchronized (this) {
      population.write(mutant, folder);
    }
    MutantResult mutantResult = mutantRun.run(folder, mutant.component().checks());
    synchronized (this) {
      tally.merge(mutantResult.kind(), 1, Integer::sum);
      System.out.println(describe(mutant) + "\t" + mutantResult.toRow());
    }
    return mutantResult.kind() != MutantResult.Kind.INNOCENT;
  }

  private static String describe(Mutant mutant) {
    return String.join("\t", mutant.name(), mutant.place(), mutant.change());
  }

  private static Path emptied(String name) throws IOException {
    Folders.erase(folderOf(name));
    return Files.createDirectories(folderOf(name));
  }

  private static Path folderOf(String name) {
    return Folders.home().resolve("mutants").resolve(name).toAbsolutePath();
  }
}
