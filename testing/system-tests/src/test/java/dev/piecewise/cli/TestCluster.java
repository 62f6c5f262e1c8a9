package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.admin.ClusterFolder;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.admin.Operators;
import dev.piecewise.store.admin.Ports;
import dev.piecewise.store.admin.Status;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.server.node.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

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

  public Path witness() {
    return cluster.folder().witness();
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
    return Arrays.stream(nodes)
        .mapToLong(id -> reports.get(id).marks().getOrDefault(name, 0L))
        .sum();
  }

  /** Runs a verb on this cluster's folder. */
  public Verb run(String verb, Object... arguments) {
    return Verb.run(verb, "--dir", cluster.folder().path(), arguments);
  }

  public void start(int node) {
    run("start", node).succeeds();
  }

  /** {@code kill -9}. */
  public void kill(int node) {
    uninterrupted(() -> cluster.kill(List.of(node)));
  }

  public void killAll() {
    uninterrupted(() -> cluster.kill(everyNode()));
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
