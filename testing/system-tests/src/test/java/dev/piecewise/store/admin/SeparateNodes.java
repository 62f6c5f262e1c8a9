package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Await;
import dev.piecewise.cli.Requests;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.RunFile;
import dev.piecewise.store.node.ClusterConfig;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Nodes that are run as on separate machines: each by {@code node}, from a shared file. Unless that
 * names witnesses, they get one, which starts when it is first needed.
 */
final class SeparateNodes implements AutoCloseable {
  private final Path dir;
  private final SeparateWitnesses witnesses;
  private ClusterConfig config;
  private String classPath = LocalJvm.classPath();
  private final Map<Integer, Process> running = new HashMap<>();

  SeparateNodes(Path dir, ClusterConfig config) throws IOException {
    this.dir = dir;
    this.config = config;
    witnesses =
        new SeparateWitnesses(
            dir,
            config.witnesses().isEmpty() ? SeparateWitnesses.freeAddresses(1) : config.witnesses());
    describe(config);
  }

  /** Changes the file for later starts. It keeps its witnesses, unless others are named. */
  void describe(ClusterConfig changed) throws IOException {
    config = changed.witnesses().isEmpty() ? changed.withWitnesses(witnesses.addresses()) : changed;
    Folders.writeConfig(file(), config);
  }

  /**
   * Has later starts take their classes from this folder first, as another build would have them.
   */
  void overlay(Optional<Path> classes) {
    classPath = classes.map(it -> it + File.pathSeparator).orElse("") + LocalJvm.classPath();
  }

  private Path file() {
    return dir.resolve("books.json");
  }

  Path data(int node) {
    return dir.resolve("node-" + node);
  }

  /** The node's name service, in the format of {@code /etc/hosts}. */
  Path hosts(int node) {
    return dir.resolve("hosts-" + node);
  }

  private Path logFile(int node) {
    return dir.resolve("node-" + node + ".log");
  }

  /** Of its latest start. */
  String log(int node) throws IOException {
    return Files.readString(logFile(node));
  }

  /** Those that the nodes were first given. */
  SeparateWitnesses witnesses() {
    return witnesses;
  }

  void found(int node, String... flags) {
    tryToFound(node, flags).succeeds();
  }

  Verb tryToFound(int node, String... flags) {
    return Verb.run(
        "node", "--config", file(), "--id", node, "--data", data(node), "--found", flags);
  }

  void start(int node, String... flags) throws IOException {
    var arguments = new ArrayList<>(List.of("--config=" + file(), "--id=" + node));
    arguments.addAll(List.of(flags));
    spawn(node, arguments);
  }

  /** Starts a listed node with {@code --join}, so that it is told which cluster to belong to. */
  void join(int node, int contact, String... flags) throws IOException {
    var self = config.node(node);
    var arguments = new ArrayList<>(List.of(flags));
    arguments.add("--join=" + config.node(contact).client());
    arguments.add("--as=" + self.client() + "," + self.peer());
    spawn(node, arguments);
  }

  private void spawn(int node, List<String> arguments) throws IOException {
    witnesses.startOnce();
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(LocalJvm.optionsOf("node"));
    command.addAll(List.of("-XX:ActiveProcessorCount=2", "-Xms256m", "-Xmx512m"));
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(NodeProcess.givenOptions());
    if (Files.exists(hosts(node))) {
      command.add("-Djdk.net.hosts.file=" + hosts(node));
    }
    command.addAll(List.of("-cp", classPath));
    command.addAll(List.of(NodeMain.class.getName(), "node", "--until-end-of-input"));
    command.add("--data=" + data(node));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    assertThat(running.put(node, builder.redirectOutput(logFile(node).toFile()).start())).isNull();
  }

  /** Leaves the nodes nothing but their data folders, as if they had got new machines. */
  void replaceMachines() throws IOException {
    for (int node : config.ids()) {
      Files.deleteIfExists(RunFile.pathFor(data(node)));
    }
  }

  /** The next start is not proved. */
  void kill(int node) {
    running.remove(node).destroyForcibly().onExit().join();
    TestCluster.spoilProof(data(node));
  }

  /** Sends SIGTERM, and demands a graceful stop. */
  void terminate(int node) {
    Process process = running.remove(node);
    process.toHandle().destroy();
    assertThat(process.onExit().join().exitValue()).isZero();
  }

  /** The status, for the message of a failure. */
  String describe() {
    return Json.write(status());
  }

  void pause(int node) {
    TestCluster.signal("STOP", running.get(node).pid());
  }

  void resume(int node) {
    TestCluster.signal("CONT", running.get(node).pid());
  }

  /** Demands that the node exits with 2, and says this. */
  void awaitRefusal(int node, String reason) throws Exception {
    Process process = running.get(node);
    assertThat(process.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
    running.remove(node);
    assertThat(process.exitValue()).as(log(node)).isEqualTo(2);
    assertThat(log(node)).contains(reason);
  }

  void awaitLog(int node, String text) throws Exception {
    await("node " + node + " logs '" + text + "'", () -> log(node).contains(text));
  }

  Status status() {
    return ClusterSnapshot.of(config).status();
  }

  /** Returns the first status that meets the condition. */
  Status awaitStatus(String what, Predicate<Status> condition) throws Exception {
    return withLogs(() -> Await.until(what, this::status, condition));
  }

  Status awaitAllUp() throws Exception {
    return awaitStatus(
        "all are up",
        status ->
            status.allHealthy()
                && status.nodes().stream().allMatch(node -> node.state() == Life.UP));
  }

  /** Runs a verb through this node. */
  Verb run(int node, String verb, Object... arguments) {
    return Verb.run(verb, "--connect", config.node(node).client(), arguments);
  }

  Client connect(int node) throws IOException {
    return new Client(config.node(node).client().resolve(), TestCluster.PATIENCE);
  }

  /** The first outcome of a command that is safe to repeat. */
  Reply call(int node, String... command) throws IOException {
    try (var client = connect(node)) {
      return Requests.insist(client, command);
    }
  }

  void await(String what, Callable<Boolean> condition) throws Exception {
    withLogs(() -> Await.until(what, condition, holds -> holds));
  }

  private <T> T withLogs(Callable<T> wait) throws Exception {
    try {
      return wait.call();
    } catch (AssertionError failure) {
      var logs = new StringBuilder();
      for (int node : running.keySet()) {
        logs.append("\nnode ").append(node).append(":\n").append(log(node));
      }
      throw new AssertionError(failure.getMessage() + logs, failure);
    }
  }

  /** Kills all that run, starts every described node, and returns once they listen for clients. */
  void restartAll() throws Exception {
    killAll();
    for (int node : config.ids()) {
      start(node);
    }
    for (int node : config.ids()) {
      awaitLog(node, "serves clients");
    }
  }

  /** Leaves the witnesses running. */
  void killAll() {
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Override
  public void close() {
    killAll();
    witnesses.close();
  }
}
