package dev.piecewise.store.admin;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cores that a process may run on, and their division among the nodes of a local cluster. A
 * loop that stays on a few cores finds its data in their caches (journal/pinning.md).
 */
record CpuAffinity(List<Integer> cores) {
  private static final String MASK = "Cpus_allowed:";
  private static final Path TASKSET = Path.of("/usr/bin/taskset");
  private static final Pattern LOOP_NAME = Pattern.compile("loop-(worker-)?[0-9]");

  /** With fewer for each, a busy node needs the cores that the others leave idle. */
  private static final int LEAST_CORES_FOR_A_NODE = 2;

  /** One core in so many is left to clients and witnesses. */
  private static final int CORES_FOR_EACH_SPARE = 16;

  /** Empty on a system without Linux's {@code /proc}. */
  static Optional<CpuAffinity> of(ProcessHandle process) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith(MASK))
          .map(line -> new BigInteger(line.substring(MASK.length()).strip().replace(",", ""), 16))
          .map(mask -> IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList())
          .map(CpuAffinity::new)
          .findFirst();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /**
   * The cores for one of so many nodes, or empty if they are too few to divide. The shares of any
   * number of nodes cover the same cores about evenly, so clusters side by side do not pile up.
   */
  Optional<CpuAffinity> shareOf(int node, int nodes) {
    int shared = cores.size() - cores.size() / CORES_FOR_EACH_SPARE;
    if (nodes < 2 || shared < LEAST_CORES_FOR_A_NODE * nodes) {
      return Optional.empty();
    }
    int width = Math.ceilDiv(shared, nodes);
    int first = node * (shared - width) / (nodes - 1);
    return Optional.of(new CpuAffinity(cores.subList(first, first + width)));
  }

  /**
   * Confines a node's loops and workers. Its collector, merges and syncs stay free to use any idle
   * core. Where this cannot be done, the node only runs more slowly.
   */
  void applyToLoopsOf(ProcessHandle node) throws IOException, InterruptedException {
    if (Files.isExecutable(TASKSET)) {
      String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
      for (String thread : loopsOf(node)) {
        new ProcessBuilder(TASKSET.toString(), "-c", "-p", list, thread)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start()
            .waitFor();
      }
    }
  }

  private static List<String> loopsOf(ProcessHandle node) {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(node.pid()), "task"))) {
      return threads.filter(CpuAffinity::isLoop).map(it -> it.getFileName().toString()).toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of(); // The node has ended.
    }
  }

  private static boolean isLoop(Path thread) {
    try {
      return LOOP_NAME.matcher(Files.readString(thread.resolve("comm"))).lookingAt();
    } catch (IOException _) {
      return false; // The thread has ended.
    }
  }
}
