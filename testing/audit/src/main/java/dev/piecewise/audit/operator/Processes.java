package dev.piecewise.audit.operator;

import static dev.piecewise.audit.history.Violation.Kind.BREAKDOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** The processes of a local cluster, and their folders. */
public final class Processes {
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration LONGEST_LOCK = Duration.ofMinutes(1);

  private final Subcommands subcommands;
  private final Path folder;
  private final Supplier<List<Integer>> ids;
  private final Map<String, String> environment;

  /** How much of each node's log has been read, or was there before. */
  private final Map<Integer, Long> readBytes = new HashMap<>();

  /** Nodes that it starts get this environment on top of ours. */
  public Processes(
      Subcommands subcommands,
      Path folder,
      Supplier<List<Integer>> ids,
      Map<String, String> environment)
      throws IOException {
    this.subcommands = subcommands;
    this.folder = folder.toRealPath();
    this.ids = ids;
    this.environment = Map.copyOf(environment);
    for (int node : ids()) {
      readBytes.put(node, Files.exists(log(node)) ? Files.size(log(node)) : 0);
    }
  }

  public List<Integer> ids() {
    return ids.get();
  }

  /** The description of the cluster that every node is started with. */
  public Path configFile() {
    return folder.resolve("cluster.json");
  }

  public Path data(int node) {
    return folder.resolve("node-" + node);
  }

  /** A shell's pattern for the files of every node. */
  public String allData() {
    return folder + "/node-*/*";
  }

  /** {@code kill -9}, to all of them at once. */
  public void kill(List<Integer> nodes) throws InterruptedException {
    List<ProcessHandle> victims = nodes.stream().flatMap(node -> find(node).stream()).toList();
    victims.forEach(ProcessHandle::destroyForcibly);
    for (ProcessHandle victim : victims) {
      while (holdsFiles(victim)) {
        Thread.sleep(POLL);
      }
    }
  }

  /** A dead process lingers until its parent notices, but by then it has only one thread. */
  private static boolean holdsFiles(ProcessHandle process) {
    try (var threads = Files.list(Path.of("/proc", Long.toString(process.pid()), "task"))) {
      return threads.count() > 1 || process.info().arguments().isPresent();
    } catch (IOException _) {
      return process.isAlive();
    }
  }

  public void pause(List<Integer> nodes) throws IOException {
    signal("STOP", nodes);
  }

  public void resume(List<Integer> nodes) throws IOException {
    signal("CONT", nodes);
  }

  /** Returns when it answers. */
  public void start(int node) {
    launch("start", Integer.toString(node));
  }

  /**
   * Runs a stopped node as a real machine would, from a description of its own. The caller must end
   * the process, which also ends with this one.
   */
  public Process runNode(int node, Path description) throws IOException {
    var words = new ArrayList<>(subcommands.launcher());
    words.addAll(
        List.of("node", "--id=" + node, "--data=" + data(node), "--config=" + description));
    words.add("--until-end-of-input");
    return new ProcessBuilder(words)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()))
        .start();
  }

  /** Has one more node join, and returns when it answers. */
  public void add() {
    launch("add");
  }

  /** Starts all that are stopped, and returns when every shard serves. */
  public void startAll() {
    launch("up");
  }

  /** A {@link FatalViolation} if some node is dead, or has logged an error since the last time. */
  public void requireSound() throws IOException {
    for (int node : ids()) {
      List<String> news = news(node);
      Optional<String> error =
          news.stream()
              .filter(line -> line.contains(" ERROR ") || line.contains("Exception in thread"))
              .findFirst();
      if (error.isPresent() || find(node).isEmpty()) {
        throw new FatalViolation(
            BREAKDOWN,
            "node %d broke down (see %s): %s"
                .formatted(node, log(node), error.orElse("it stopped by itself")));
      }
    }
  }

  private List<String> news(int node) throws IOException {
    try (var in = Files.newInputStream(log(node))) {
      in.skipNBytes(readBytes.getOrDefault(node, 0L));
      String text = new String(in.readAllBytes(), UTF_8);
      String wholeLines = text.substring(0, text.lastIndexOf('\n') + 1);
      readBytes.merge(node, (long) wholeLines.getBytes(UTF_8).length, Long::sum);
      return wholeLines.lines().toList();
    }
  }

  /** It tries again for as long as a change of membership has the folder locked. */
  private void launch(String... verb) {
    var words = new ArrayList<>(subcommands.launcher());
    words.addAll(List.of(verb));
    words.addAll(List.of("--dir", folder.toString()));
    Instant deadline = Instant.now().plus(LONGEST_LOCK);
    while (true) {
      try {
        Shell.run(words, environment);
        return;
      } catch (IOException failure) {
        if (!failure.getMessage().contains("is in use by another")
            || Instant.now().isAfter(deadline)) {
          throw new FatalViolation(
              BREAKDOWN, String.join(" ", verb) + " failed: " + failure.getMessage());
        }
      }
    }
  }

  private void signal(String name, List<Integer> nodes) throws IOException {
    var command = new StringBuilder("kill -" + name);
    List<ProcessHandle> running = nodes.stream().flatMap(node -> find(node).stream()).toList();
    running.forEach(process -> command.append(' ').append(process.pid()));
    if (!running.isEmpty()) {
      Shell.run("sh", "-c", command.toString());
    }
  }

  /** Process ids are reused, so it must also be working on this node's folder. */
  private Optional<ProcessHandle> find(int node) {
    try {
      String pid = Files.readString(folder.resolve("node-" + node + ".pid")).strip();
      return ProcessHandle.of(Long.parseLong(pid))
          .filter(
              process ->
                  List.of(process.info().arguments().orElse(new String[0]))
                      .contains(data(node).toString()));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  private Path log(int node) {
    return folder.resolve("node-" + node + ".log");
  }
}
