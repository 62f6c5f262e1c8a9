package dev.piecewise.checker.plant;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A trace's replay with its bug put back. A fix and an unrelated change both make a replay diverge,
 * and only the bug itself can tell them apart.
 */
public record PlantedReplay(boolean caught, String report) {
  /** The patch of the trace's name beside it, or else in the nearest {@code bugs} folder above. */
  public static Optional<Patch> patchOf(Path trace) throws IOException {
    String name = trace.getFileName().toString().replaceFirst("\\.trace$", "");
    Path beside = trace.resolveSibling(name + Patch.SUFFIX);
    if (Files.exists(beside)) {
      return Optional.of(Patch.read(beside));
    }
    for (Path above = trace.toAbsolutePath(); above != null; above = above.getParent()) {
      if (Files.isDirectory(above.resolve("bugs"))) {
        return Patch.allUnder(above.resolve("bugs")).stream()
            .filter(patch -> patch.name().equals(name))
            .findFirst();
      }
    }
    return Optional.empty();
  }

  /** Replays in a process of its own, and leaves the sources and the build as they are. */
  public static PlantedReplay of(Suite suite, Path trace, Patch patch)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("piecewise-planted");
    try {
      return of(suite.getClass().getName(), trace, Overlay.compile(patch, patch.root(), folder));
    } finally {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  /** Replays with a bug that is already compiled, and a suite that is named by its class. */
  public static PlantedReplay of(String suite, Path trace, Overlay planted)
      throws IOException, InterruptedException {
    Process replay =
        planted
            .java(PlantedReplay.class, List.of(suite, trace.toString()))
            .redirectErrorStream(true)
            .start();
    try {
      String report = new String(replay.getInputStream().readAllBytes(), UTF_8);
      return new PlantedReplay(replay.waitFor() == 0, report);
    } finally {
      replay.destroyForcibly();
    }
  }

  /** Takes a suite's class and a trace, and exits with 0 if the trace's promise breaks. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    var constructor = Class.forName(arguments[0]).asSubclass(Suite.class).getDeclaredConstructor();
    constructor.setAccessible(true);
    Path file = Path.of(arguments[1]);
    Trace trace = TraceFile.read(file);
    Replay replay =
        Drift.findIn(constructor.newInstance(), trace.check()).orElseThrow().replayStored(file);
    System.out.println(replay.report());
    boolean caught =
        replay.violation().filter(it -> it.headline().contains(trace.headline())).isPresent();
    System.exit(caught ? 0 : 1);
  }
}
