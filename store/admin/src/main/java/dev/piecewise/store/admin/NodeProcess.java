package dev.piecewise.store.admin;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The operating system's side of one node in a local cluster. */
record NodeProcess(ClusterFolder folder, int id) {
  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** Nodes that are many more than the machine's processors take memory only as they need it. */
  private static final List<String> CROWDED_OPTIONS =
      List.of("-Xms64m", "-Xmn32m", "-XX:-AlwaysPreTouch", "-XX:-UseTransparentHugePages");

  private static final String AFFINITY = "Cpus_allowed:";

  /** The process, if it runs. Ids are reused, so it must also be working on this node's folder. */
  Optional<ProcessHandle> find() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(folder.pidFile(id)).strip()))
          .filter(process -> isNodeUsing(process, folder.data(id)));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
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

  /** A dying process holds its folder's lock for a moment after its arguments have gone. */
  boolean isFolderInUse() {
    return isLocked(folder.data(id).resolve("lock"));
  }

  /** Two threads of one process must not try one lock at once. */
  private static synchronized boolean isLocked(Path lock) {
    try (var file = FileChannel.open(lock, StandardOpenOption.READ)) {
      return file.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (IOException _) {
      // No node can hold a folder whose lock is missing, or on a disk that is gone.
      return false;
    }
  }

  /** The nodes that this process has started in a folder, even those still starting. */
  static List<ProcessHandle> childrenIn(ClusterFolder folder) {
    return ProcessHandle.current()
        .children()
        .filter(process -> isNodeUsing(process, folder.configFile()))
        .toList();
  }

  private static boolean isNodeUsing(ProcessHandle process, Path... paths) {
    List<String> arguments = argumentsOf(process);
    return arguments.contains("node")
        // An earlier release, which `down` must stop before an upgrade, has another main class.
        && arguments.stream().anyMatch(argument -> argument.startsWith("dev.piecewise."))
        && Stream.of(paths).map(Path::toString).anyMatch(arguments::contains);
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
    Heap heap = Heap.in(standardOptions()).sharing(usable, nodes, shards, givenOptions());
    List<Heap> running =
        ProcessHandle.allProcesses()
            .filter(process -> isNodeUsing(process, folder.configFile()))
            .map(process -> Heap.in(argumentsOf(process)))
            .toList();
    heap.requireRoom(usable, starting, running);
    return heap;
  }

  private static List<String> argumentsOf(ProcessHandle process) {
    return process.info().arguments().map(List::of).orElse(List.of());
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
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith(AFFINITY))
          .map(line -> line.substring(AFFINITY.length()).strip().replace(",", ""))
          .mapToInt(mask -> new BigInteger(mask, 16).bitCount())
          .reduce(processors, Math::min);
    } catch (IOException _) {
      return processors;
    }
  }

  /** Each JVM sizes its pools by the processors it sees. */
  private static int processorsForEachOf(int nodes) {
    return Math.clamp(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), nodes), 2, 8);
  }

  /** Starts a process, as one of so many that share the machine. */
  Process spawn(int nodes, Heap heap, LocalCluster.Tenure tenure) throws IOException {
    var command = new ArrayList<String>();
    if (Files.isExecutable(SETSID)) {
      // In a session of its own, it is spared the Ctrl-C and the hang-up of this terminal.
      command.add(SETSID.toString());
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(standardOptions());
    command.add("-XX:ActiveProcessorCount=" + processorsForEachOf(nodes));
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(heap.options());
    command.addAll(areCrowded(nodes) ? CROWDED_OPTIONS : List.of());
    command.addAll(compilerOptions(nodes, cores()));
    command.addAll(givenOptions());
    command.addAll(List.of(NodeMain.class.getName(), "node", "--id", Integer.toString(id)));
    command.addAll(List.of("--data", folder.data(id).toString()));
    command.addAll(List.of("--config", folder.configFile().toString()));
    command.addAll(List.of("--secret-file", folder.secretFile().path().toString()));

    if (tenure == LocalCluster.Tenure.WHILE_THIS_PROCESS_LIVES) {
      // Its input is a pipe from this process, which closes however that ends.
      command.add("--until-end-of-input");
    }
    Folders.openPrivate(folder.log(id)).close();
    var builder =
        new ProcessBuilder(command)
            .directory(folder.path().toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(folder.log(id).toFile()));
    // Not an argument: only the first 4 KiB of those can be read back.
    builder.environment().put("CLASSPATH", classPath());
    // Huge pages for RocksDB too, as for the heap: a miss costs half as much or less.
    if (!areCrowded(nodes)) {
      builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    }
    Process process = builder.start();
    Files.writeString(folder.pidFile(id), process.pid() + "\n");

    return process;
  }

  private static List<String> standardOptions() throws IOException {
    try (InputStream file = NodeProcess.class.getResourceAsStream("/node.options")) {
      return new String(file.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  private static List<String> givenOptions() {
    String given = System.getenv().getOrDefault("PIECEWISE_NODE_OPTIONS", "").strip();
    return given.isEmpty() ? List.of() : List.of(given.split("\\s+"));
  }

  /** Without the launcher, as in an IDE, a node gets this process's class path. */
  private static String classPath() {
    String path =
        System.getenv()
            .getOrDefault(NodeMain.CLASS_PATH_VARIABLE, System.getProperty("java.class.path"));
    return Arrays.stream(path.split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** What a node that would not start said last, without the launcher's prefix. */
  String lastWords() throws IOException {
    List<String> lines = Files.readAllLines(folder.log(id));
    return lines.isEmpty() ? "it said nothing." : lines.getLast().replaceFirst("^piecewise: ", "");
  }
}
