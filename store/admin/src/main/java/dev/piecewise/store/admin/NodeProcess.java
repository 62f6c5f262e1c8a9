package dev.piecewise.store.admin;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The operating system's side of one node in a local cluster. */
record NodeProcess(ClusterFolder folder, int id) {
  private static final String VERB = "node";

  /** Nodes that are many more than the machine's processors take memory only as they need it. */
  private static final List<String> CROWDED_OPTIONS =
      List.of("-Xms64m", "-Xmn32m", "-XX:-AlwaysPreTouch", "-XX:-UseTransparentHugePages");

  private LocalJvm jvm() {
    return new LocalJvm(VERB, folder, folder.data(id), folder.log(id), folder.pidFile(id));
  }

  Optional<ProcessHandle> find() {
    return jvm().find();
  }

  /** Whether a signal has stopped it. False where there is no {@code /proc} to say so. */
  static boolean isPaused(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"))
          .contains(") T ");
    } catch (IOException _) {
      return false;
    }
  }

  /** Every process of these nodes. A pid file may be missing, or name a later start that failed. */
  static List<ProcessHandle> allOf(ClusterFolder folder, List<Integer> ids) {
    Path[] folders = ids.stream().map(folder::data).toArray(Path[]::new);
    return ProcessHandle.allProcesses().filter(process -> isNodeUsing(process, folders)).toList();
  }

  boolean isFolderInUse() {
    return jvm().isFolderInUse();
  }

  /** The nodes and witnesses that this process has started in a folder, even those starting. */
  static List<ProcessHandle> childrenIn(ClusterFolder folder) {
    return ProcessHandle.current()
        .children()
        .filter(it -> isNodeUsing(it, folder.configFile()) || LocalWitnesses.isOf(folder, it))
        .toList();
  }

  private static boolean isNodeUsing(ProcessHandle process, Path... paths) {
    return LocalJvm.runs(process, VERB, paths);
  }

  /**
   * The heap for each of so many nodes, of which some are about to start. Ends the verb if the
   * machine has too little memory.
   */
  static Heap heapFor(ClusterFolder folder, int nodes, int shards, int starting)
      throws IOException {
    long usable =
        Heap.usableOf(
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    Heap heap = Heap.in(LocalJvm.optionsOf(VERB)).sharing(usable, nodes, shards, givenOptions());
    List<Heap> running =
        ProcessHandle.allProcesses()
            .filter(process -> isNodeUsing(process, folder.configFile()))
            .map(process -> Heap.in(LocalJvm.argumentsOf(process)))
            .toList();
    heap.requireRoom(usable, starting, running);
    return heap;
  }

  static boolean areCrowded(int nodes) {
    return nodes > Math.max(32, 2 * Runtime.getRuntime().availableProcessors());
  }

  /**
   * Nodes that outnumber the cores do without the optimizing compiler. Each would repeat its work,
   * and run slow profiling code meanwhile, for so long that requests miss their deadlines (B416).
   */
  private static List<String> compilerOptions(int nodes, int cores) {
    return nodes > cores ? List.of("-XX:TieredStopAtLevel=1") : List.of();
  }

  /** The cores that a child may run on. This JVM may have been told that it has more. */
  private static int cores() {
    int processors = Runtime.getRuntime().availableProcessors();
    return CpuAffinity.of(ProcessHandle.current())
        .map(own -> Math.min(own.cores().size(), processors))
        .orElse(processors);
  }

  /** Confines a node's loops to its share of this process's cores, which so many divide. */
  void pin(ProcessHandle process, int nodes) throws IOException, InterruptedException {
    Optional<CpuAffinity> share =
        CpuAffinity.of(ProcessHandle.current())
            // Under a quota of CPU time, most of the cores are busy with others' work.
            .filter(own -> own.cores().size() == cores())
            .flatMap(own -> own.shareOf(id, nodes));
    if (share.isPresent()) {
      share.get().applyToLoopsOf(process);
    }
  }

  /** Each JVM sizes its pools by the processors it sees. */
  private static int processorsForEachOf(int nodes) {
    return Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), nodes), 2, 8);
  }

  /** Starts a process, as one of so many that share the machine. */
  Process spawn(int nodes, Heap heap, LocalCluster.Tenure tenure) throws IOException {
    var options = new ArrayList<String>();
    options.add("-XX:ActiveProcessorCount=" + processorsForEachOf(nodes));
    options.addAll(heap.options());
    options.addAll(areCrowded(nodes) ? CROWDED_OPTIONS : List.of());
    options.addAll(compilerOptions(nodes, cores()));
    options.addAll(givenOptions());
    List<String> arguments =
        List.of("--id", Integer.toString(id), "--config", folder.configFile().toString());
    ProcessBuilder builder = jvm().builder(options, arguments, tenure);
    // Huge pages for RocksDB too, as for the heap: a miss costs half as much or less.
    if (!areCrowded(nodes)) {
      builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    }
    return jvm().start(builder);
  }

  static List<String> givenOptions() {
    String given = System.getenv().getOrDefault("PIECEWISE_NODE_OPTIONS", "").strip();
    return given.isEmpty() ? List.of() : List.of(given.split("\\s+"));
  }

  String lastWords() throws IOException {
    return jvm().lastWords();
  }
}
