package dev.piecewise.cli.bugs;

import dev.piecewise.checker.plant.Patch;
import dev.piecewise.checker.plant.PlantedReplay;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Runs a {@link Refresh} for many bugs side by side. */
final class RefreshAll {
  /** A patch, with the stored trace that it must break, if there is one. */
  private record Bug(Patch patch, Optional<Path> trace) {
    boolean isCalled(String name) {
      return patch.name().equals(name) || patch.tags().contains(name);
    }
  }

  private RefreshAll() {}

  /** Refreshes the bugs with these names or tags, or all, and reports each as it ends. */
  static List<Refresh.Report> run(
      List<String> names, Refresh.Effort effort, Consumer<Refresh.Report> onEnd)
      throws IOException, InterruptedException {
    var tasks = new ArrayList<Callable<Refresh.Report>>();
    for (Bug bug : select(names)) {
      tasks.add(
          () -> {
            Refresh.Report report = Refresh.of(bug.patch, bug.trace, effort);
            onEnd.accept(report);
            return report;
          });
    }
    var reports = new ArrayList<Refresh.Report>();
    try (ExecutorService pool = Executors.newFixedThreadPool(effort.threads())) {
      for (Future<Refresh.Report> each : pool.invokeAll(tasks)) {
        reports.add(each.get());
      }
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    }
    return reports;
  }

  private static List<Bug> select(List<String> names) throws IOException {
    var bugs = new ArrayList<Bug>();
    for (Path trace : Bugs.traces()) {
      Patch patch =
          PlantedReplay.patchOf(trace)
              .orElseThrow(
                  () -> new Exit(Exit.FAILED, trace + " has no patch that puts its bug back."));
      bugs.add(new Bug(patch, Optional.of(trace)));
    }
    for (Patch patch : Bugs.all()) {
      if (bugs.stream().noneMatch(bug -> bug.patch.file().equals(patch.file()))) {
        bugs.add(new Bug(patch, Optional.empty()));
      }
    }
    for (String name : names) {
      if (bugs.stream().noneMatch(bug -> bug.isCalled(name))) {
        throw new Exit(
            Exit.BAD_INPUT, "no bug and no stored trace has the name or tag " + name + ".");
      }
    }
    return bugs.stream()
        .filter(bug -> names.isEmpty() || names.stream().anyMatch(bug::isCalled))
        .toList();
  }
}
