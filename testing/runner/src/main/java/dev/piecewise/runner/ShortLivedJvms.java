package dev.piecewise.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The JVM options of a test whose nodes live for seconds. Touching the heap in advance and
 * optimizing code never repay such a node, and it loads its classes from an AOT cache if the build
 * has one. Its young generation is half the usual one, since each page's first use is slow. Its
 * heap, collector and code are those of any node. See journal/suite-time.md.
 */
record ShortLivedJvms(Path root) {
  private static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  /** Fewer seconds of tests would not repay the making of a cache. */
  private static final double SECONDS_WORTH_A_CACHE = 300;

  private static final int TRAINING_LIMIT_MINUTES = 2;

  private Path built(String file) {
    return root.resolve("store/admin/target").resolve(file);
  }

  private Path cache() {
    return built("node.aot");
  }

  /** Any build voids it. The variable that names it is split at spaces. */
  private boolean isCacheUsable() {
    return cache().toFile().lastModified()
            > built("node/piecewise-node.jar").toFile().lastModified()
        && !cache().toString().contains(" ");
  }

  /** For the test's own JVM, whose nodes then need not unpack their native libraries. */
  List<String> workerOptions() {
    return List.of(QUICK_COMPILER_ONLY, "-Djava.library.path=" + built("native"));
  }

  Map<String, String> environment() {
    var options = new ArrayList<>(List.of("-XX:-AlwaysPreTouch", QUICK_COMPILER_ONLY));
    options.addAll(List.of("-XX:G1NewSizePercent=12", "-XX:G1MaxNewSizePercent=12"));
    if (isCacheUsable()) {
      // A node with another class path does without the cache, and need not say so.
      options.addAll(List.of("-XX:AOTCache=" + cache(), "-Xlog:aot*=off"));
    }
    return Map.of("PIECEWISE_NODE_OPTIONS", String.join(" ", options));
  }

  /** Makes the cache if these jobs repay that. Returns a line for the report if it could not. */
  Optional<String> prepareFor(List<Job> jobs, Sandbox sandbox, RunFolders folders)
      throws IOException, InterruptedException {
    double seconds =
        jobs.stream()
            .filter(job -> job.cases().getFirst() instanceof Case.Test)
            .filter(job -> job.needs().hasShortLivedJvms())
            .mapToDouble(Job::seconds)
            .sum();
    if (seconds < SECONDS_WORTH_A_CACHE || isCacheUsable() || !sandbox.isolates()) {
      return Optional.empty();
    }
    Path scratch = Files.createDirectory(folders.scratch().resolve("training"));
    Path log = folders.logs().resolve("node-cache.log");
    List<String> command =
        List.of(root + "/testing/runner/make-node-cache", scratch.toString(), cache().toString());
    Process training =
        sandbox.builder(command, List.of(), false, false).redirectOutput(log.toFile()).start();
    if (!training.waitFor(TRAINING_LIMIT_MINUTES, TimeUnit.MINUTES)) {
      Sandbox.kill(training);
    }
    RunFolders.delete(scratch);
    return isCacheUsable()
        ? Optional.empty()
        : Optional.of("Nodes have no AOT cache, so they start more slowly. See " + log + ".");
  }
}
