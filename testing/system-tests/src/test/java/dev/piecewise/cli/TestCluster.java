package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.admin.ClusterFolder;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.admin.LocalWitnesses;
import dev.piecewise.store.admin.Operators;
import dev.piecewise.store.admin.Ports;
import dev.piecewise.store.admin.Status;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.RunFile;
import dev.piecewise.store.node.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A real local cluster on free ports, a process for each node, and the faults to put it through.
 */
public final class TestCluster implements AutoCloseable {
  /** For what must happen sooner or later. It is long because tests do not measure speed. */
  public static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final int SPARE_PORTS = 4;

  private final LocalCluster cluster;

  private TestCluster(LocalCluster cluster) {
    this.cluster = cluster;
    Runtime.getRuntime().addShutdownHook(new Thread(this::killAll));
  }

  /** Runs {@code up}, with any further flags, and returns when every replica counts. */
  public static TestCluster start(Path dir, int nodes, int shards, String... flags) {
    return up(dir, nodes, "--nodes", nodes, "--shards", shards, flags);
  }

  /** The same for a stopped cluster that is already in the folder. */
  public static TestCluster resume(Path dir, String... flags) {
    return up(dir, LocalCluster.in(new ClusterFolder(dir)).ids().size(), (Object[]) flags);
  }

  private static TestCluster up(Path dir, int nodes, Object... flags) {
    Verb up = Verb.run("up", "--dir", dir, "--port", Ports.freeFor(nodes + SPARE_PORTS), flags);
    if (up.exitCode() != Exit.HELD && !Files.exists(dir.resolve("cluster.json"))) {
      up.succeeds();
    }
    var started = new TestCluster(LocalCluster.in(new ClusterFolder(dir)));
    try {
      up.succeeds();
      started.awaitHealthy();
      return started;
    } catch (AssertionError failure) {
      started.killAll();
      throw failure;
    }
  }

  public int port(int node) {
    return cluster.config().node(node).client().port();
  }

  public Address http(int node) {
    return cluster.config().node(node).http();
  }

  public String log(int node) {
    try {
      return Files.readString(cluster.folder().log(node));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public Path data(int node) {
    return cluster.folder().data(node);
  }

  public Path witnessData(int witness) {
    return cluster.folder().witnessData(witness);
  }

  /** As the folder describes them now. */
  public LocalWitnesses witnesses() {
    return LocalCluster.in(cluster.folder()).witnesses();
  }

  public void startWitness(int witness) {
    run("start", "witness-" + witness).succeeds();
  }

  /** {@code kill -9}. The next {@link #start} of a node revives it. */
  public void killWitness(int witness) {
    uninterrupted(() -> cluster.witnesses().kill(List.of(witness)));
  }

  /** Unlike a dead one, it stays out when a node is started. */
  public void pauseWitness(int witness) {
    signal("STOP", cluster.witnesses().process(witness).orElseThrow().pid());
  }

  public void resumeWitness(int witness) {
    signal("CONT", cluster.witnesses().process(witness).orElseThrow().pid());
  }

  /** For the nodes that the cluster was founded with. */
  public Firewall firewall() {
    return new Firewall(cluster.config().nodes().stream().map(it -> it.peer().resolve()).toList());
  }

  public Client connect(int node) throws IOException {
    return new Client(cluster.config().node(node).client().resolve(), PATIENCE);
  }

  /** A connection that may change the cluster. */
  public Client connectAsOperator(int node) throws IOException {
    return Operators.connect(cluster.config(), node, secret(), PATIENCE);
  }

  public ClusterSecret secret() {
    return cluster.folder().secretFile().read();
  }

  public Duration retention() {
    return cluster.config().retention();
  }

  public Cluster forClients() {
    return cluster.survey().forClients();
  }

  public Status status() {
    return cluster.status();
  }

  /** How often the machines of these running nodes have taken a named branch. */
  public long marks(String name, Integer... nodes) {
    var reports = cluster.survey().reports();
    for (var end = Instant.now().plus(PATIENCE);
        !reports.keySet().containsAll(List.of(nodes)) && Instant.now().isBefore(end); ) {
      reports = cluster.survey().reports();
    }
    assertThat(reports).as("the nodes that answer").containsKeys(nodes);
    return Arrays.stream(nodes)
        .map(reports::get)
        .mapToLong(report -> report.marks().getOrDefault(name, 0L))
        .sum();
  }

  /** Returns once each of these nodes has taken that branch. */
  public void awaitMark(String name, Integer... nodes) {
    await(name, _ -> Arrays.stream(nodes).allMatch(node -> marks(name, node) > 0));
  }

  /**
   * Returns the first run of {@code status} whose output has a match for each of these patterns.
   */
  public Verb awaitStatusText(String... patterns) {
    var last = new AtomicReference<Verb>();
    await(
        "status says " + List.of(patterns),
        _ -> {
          last.set(run("status"));
          String text = last.get().out();
          return Arrays.stream(patterns).allMatch(it -> Pattern.compile(it).matcher(text).find());
        });
    return last.get();
  }

  public void awaitMetric(int node, String name, double value) {
    await(
        "%s is %s on node %d".formatted(name, value, node),
        _ -> Http.get(http(node), "/metrics").metric(name) == value);
  }

  public void awaitLog(int node, String pattern) {
    await(
        "node %d logs %s".formatted(node, pattern),
        _ -> Pattern.compile(pattern).matcher(log(node)).find());
  }

  /** The first outcome of a command that is safe to repeat. */
  public Reply insist(int node, String... command) throws IOException {
    try (var client = connect(node)) {
      return Requests.insist(client, command);
    }
  }

  /** Runs a verb on this cluster's folder. */
  public Verb run(String verb, Object... arguments) {
    return Verb.run(verb, "--dir", cluster.folder().path(), arguments);
  }

  public void start(int node) {
    run("start", node).succeeds();
  }

  /** {@code kill -9}, after which the next start is proved. */
  public void killProcess(int node) {
    uninterrupted(() -> cluster.kill(List.of(node)));
  }

  /** The same, but the next start is not proved. */
  public void kill(int node) {
    killProcess(node);
    spoilProof(data(node));
  }

  /** As a reboot does, but without its wait for the lease: the run file names no sync any more. */
  public static void spoilProof(Path data) {
    try (var file = FileChannel.open(RunFile.pathFor(data), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(Long.BYTES), 0);
    } catch (NoSuchFileException _) {
      // Then there is no proof.
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Leaves the witnesses running. The next starts are not proved. */
  public void killNodes() {
    List<Integer> nodes = everyNode();
    uninterrupted(() -> cluster.kill(nodes));
    nodes.forEach(node -> spoilProof(data(node)));
  }

  /** The nodes, and then the witnesses. */
  public void killAll() {
    killNodes();
    uninterrupted(() -> cluster.witnesses().killAll());
  }

  /** With those that were added later, unless the folder has been deleted. */
  private List<Integer> everyNode() {
    try {
      return LocalCluster.in(cluster.folder()).ids();
    } catch (Exit _) {
      return cluster.ids();
    }
  }

  public boolean runs(int node) {
    return cluster.process(node).isPresent();
  }

  /** Sends SIGTERM, and returns once the process has ended. */
  public void terminate(int node) {
    cluster.process(node).orElseThrow().destroy();
    await("node " + node + " has ended", _ -> !runs(node));
  }

  public void pause(int node) {
    signal("STOP", cluster.process(node).orElseThrow().pid());
  }

  public void resume(int node) {
    signal("CONT", cluster.process(node).orElseThrow().pid());
  }

  public static void signal(String name, long pid) {
    String command = "kill -" + name + " " + pid;
    uninterrupted(
        () -> assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero());
    if (name.equals("STOP")) {
      uninterrupted(() -> awaitStopped(pid));
    }
  }

  /** On crowded cores, threads run on for a while after the signal was sent. */
  private static void awaitStopped(long pid) throws IOException, InterruptedException {
    Path threads = Path.of("/proc", Long.toString(pid), "task");
    for (var end = Instant.now().plus(PATIENCE); Files.exists(threads); Thread.sleep(1)) {
      try (var all = Files.list(threads)) {
        if (all.noneMatch(TestCluster::mayRun)) {
          return;
        }
      }
      assertThat(Instant.now()).as("process %d stops", pid).isBefore(end);
    }
  }

  /** One that waits for a disk stops before it runs again. */
  private static boolean mayRun(Path thread) {
    try {
      String stat = Files.readString(thread.resolve("stat"));
      return "RS".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  /** Until then, {@code recover} could go on from a replica that a move has left behind. */
  public void awaitErasures() {
    await(
        "no node keeps a surplus replica",
        status ->
            cluster.survey().reports().values().stream()
                .allMatch(node -> node.replicas().size() == status.heldBy(node.id())));
  }

  /** A status that is read while a lead changes hands names no leader. */
  public int awaitLeader(int shard) {
    return await("shard " + shard + " has a leader", it -> it.shards().get(shard).leader() != null)
        .shards()
        .get(shard)
        .leader();
  }

  public void awaitHealthy() {
    await("every replica counts", Status::allHealthy);
  }

  /** Returns the first status that meets the condition. */
  public Status await(String what, Predicate<Status> condition) {
    var found = new AtomicReference<Optional<Status>>();
    uninterrupted(() -> found.set(cluster.await(PATIENCE, condition)));
    assertThat(found.get()).as(() -> "waiting until " + what + "\n" + describe()).isPresent();
    return found.get().orElseThrow();
  }

  /** Kills every node, and fails if any had broken down by itself. */
  @Override
  public void close() {
    // The folder is erased even if the test has failed.
    System.out.println(logs());
    killAll();
    assertThat(ProcessHandle.current().children())
        .as("the nodes that still run")
        .noneMatch(this::usesTheFolder);
    assertThat(logs()).doesNotContain(" ERROR ", "Exception in thread");
  }

  private boolean usesTheFolder(ProcessHandle process) {
    return Arrays.asList(process.info().arguments().orElse(new String[0]))
        .contains(cluster.folder().path().resolve("cluster.json").toString());
  }

  /** What {@code status} says, and every node's log, for the message of a failure. */
  public String describe() {
    return run("status").out() + logs();
  }

  private String logs() {
    var logs = new StringBuilder();
    for (int node : everyNode()) {
      Path log = cluster.folder().log(node);
      if (Files.exists(log)) {
        uninterrupted(() -> logs.append(log).append(":\n").append(Files.readString(log)));
      }
    }
    for (int witness = 0; Files.exists(cluster.folder().witnessLog(witness)); witness++) {
      Path log = cluster.folder().witnessLog(witness);
      uninterrupted(() -> logs.append(log).append(":\n").append(Files.readString(log)));
    }
    return logs.toString();
  }

  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private static void uninterrupted(Step step) {
    try {
      step.run();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(failure);
    }
  }
}
