package dev.piecewise.cli.bugs;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.plant.BadPatch;
import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.checker.plant.Patch;
import dev.piecewise.checker.plant.PatchMerge;
import dev.piecewise.checker.plant.PlantedReplay;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.cli.check.ReplayCommand;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/** Brings one bug's patch and stored trace up to date, and changes neither unless it is stale. */
final class Refresh {
  /** A search uses all the threads that were asked for, so only one runs at a time. */
  private static final Semaphore SEARCHING = new Semaphore(1);

  /** What was done for a bug, if anything, and whether it is in order now. */
  record Report(String bug, List<String> done, boolean inOrder) {
    @Override
    public String toString() {
      return (inOrder ? "" : "FAILED ") + bug + ": " + String.join("; ", done);
    }
  }

  /** How long to look for a bug whose trace cannot be followed to its violation. */
  record Effort(Duration time, int threads, int firstSeed, int seeds) {}

  private final Patch original;
  private final Effort effort;
  private final Path folder;
  private final List<String> done = new ArrayList<>();

  private Refresh(Patch original, Effort effort) throws IOException {
    this.original = original;
    this.effort = effort;
    folder = Bugs.newFolder(original);
  }

  static Report of(Patch patch, Optional<Path> trace, Effort effort)
      throws IOException, InterruptedException {
    var refresh = new Refresh(patch, effort);
    boolean inOrder;
    try {
      inOrder = refresh.run(trace);
    } catch (BadPatch | Exit unrepairable) {
      refresh.done.add(unrepairable.getMessage());
      inOrder = false;
    }
    return new Report(patch.name(), List.copyOf(refresh.done), inOrder);
  }

  private boolean run(Optional<Path> trace) throws IOException, InterruptedException {
    Path merged = null;
    Overlay planted;
    try {
      planted = Bugs.plant(original, folder.resolve("classes"));
    } catch (BadPatch stale) {
      done.add(stale.getMessage().lines().findFirst().orElseThrow());
      merged = folder.resolve(original.file().getFileName());
      Files.writeString(merged, new PatchMerge(Bugs.root(), folder).merged(original));
      planted = Bugs.plant(Patch.read(merged), folder.resolve("merged-classes"));
    }
    boolean found =
        trace.isPresent()
            ? refreshTrace(trace.get(), planted)
            : merged == null || isFoundWithoutTrace(planted);
    if (merged != null && found) {
      Files.copy(merged, original.file(), REPLACE_EXISTING);
      done.add("merged the patch, so read its diff");
    } else if (merged != null) {
      done.add("the merged patch is " + merged);
    }
    return found;
  }

  private boolean isFoundWithoutTrace(Overlay planted) throws IOException, InterruptedException {
    // The tests play a bug's schedule, and no search is meant to find the other two kinds.
    return Files.exists(original.file().resolveSibling(original.name() + ".schedule"))
        || original.tags().contains("harmless")
        || original.tags().contains("cluster")
        || search(planted, List.of(), Optional.empty()).isPresent();
  }

  private boolean refreshTrace(Path file, Overlay planted)
      throws IOException, InterruptedException {
    Trace trace = TraceFile.read(file);
    if (!PlantedReplay.of(trace.suite(), file, planted).caught()) {
      Path updated = Files.copy(file, folder.resolve(file.getFileName()));
      boolean followed =
          Bugs.verb(planted, List.of("replay", "--update", updated.toString()))
                      .redirectErrorStream(true)
                      .redirectOutput(folder.resolve("update.log").toFile())
                      .start()
                      .waitFor()
                  == Exit.FAILED
              && Files.mismatch(updated, file) >= 0;
      Optional<Path> fresh =
          followed
              ? Optional.of(updated)
              : search(planted, List.of(trace.check()), Optional.of(trace.headline()));
      if (fresh.isEmpty()) {
        return false;
      }
      TraceFile.replace(file, TraceFile.read(fresh.get()).withoutEffects());
      done.add(followed ? "followed the trace through the new code" : "searched for a new trace");
    }
    Replay withoutBug = ReplayCommand.checkOf(trace).replayStored(file);
    if (withoutBug.violation().isPresent() || withoutBug.outcome() == Replay.Outcome.UNDECIDED) {
      done.add(
          "without the bug, the trace fails too:\n"
              + withoutBug.report().lines().toList().getLast());
      return false;
    }
    return true;
  }

  /** The trace of the first search that breaks the promise, or any promise if none is named. */
  private Optional<Path> search(Overlay planted, List<String> checks, Optional<String> promise)
      throws IOException, InterruptedException {
    var arguments = new ArrayList<>(checks);
    if (promise.isPresent() && !Violation.isOfRule(promise.get())) {
      arguments.add("--no-step-rules");
    }
    var search = new Trial.Search(arguments, effort.time, effort.threads);
    var others = new ArrayList<String>();
    SEARCHING.acquire();
    try {
      for (int seed = effort.firstSeed; seed < effort.firstSeed + effort.seeds; seed++) {
        Trial trial =
            Trial.run(planted, search, seed, Files.createDirectory(folder.resolve("seed-" + seed)));
        if (trial.replays() && promise.map(trial.violation()::equals).orElse(true)) {
          return Optional.of(trial.trace());
        } else if (trial.replays()) {
          others.add("a search found \"" + trial.violation() + "\" instead, in " + trial.trace());
        }
      }
    } finally {
      SEARCHING.release();
    }
    done.add("the bug is no longer found");
    done.addAll(others);
    return Optional.empty();
  }
}
