package dev.piecewise.store.node;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.RespServer;
import dev.piecewise.store.frontend.RespServerSettings;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Procedure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a new process run transactions on a scratch cluster inside itself, before it lets clients in.
 * Code that is not yet loaded and compiled is tens of times slower, and a busy cluster's clients
 * give a node its full share the moment that it listens.
 *
 * <p>The scratch cluster also moves and splits a shard, stalls, and loses a node. Compiled code is
 * thrown away when it first meets a class or a case that has never run, and that must not be when a
 * real node has a backlog.
 */
final class JitWarmup {
  private static final Logger log = LoggerFactory.getLogger(JitWarmup.class);

  /** In the data folder of a node that was busy. Any other had better restart at once. */
  private static final String WAS_BUSY = "was-busy";

  /**
   * A loopback address that no real client dials. A port is also free while its node is starting,
   * as this one is, and that node's clients must not be told that scratch commits are theirs.
   */
  private static final String BACKSTAGE = "127.255.255.254";

  private static final long BUSY_REQUESTS = 10_000;
  private static final Duration TIME = Duration.ofSeconds(4);

  /** For a founder, whom no client awaits, since it shares the processor with the compiler. */
  private static final Duration TIME_ON_ONE_CORE = Duration.ofSeconds(20);

  private static final Duration PING_LIMIT = Duration.ofSeconds(2);
  private static final int LARGE_CLUSTER_SHARDS = 128;
  private static final long LARGE_HEAP_BYTES = 3L << 29;
  private static final Duration STALL = Duration.ofMillis(300);
  private static final int BATCHES_IN_A_BACKLOG = 12;
  private static final int NODES = 4;
  private static final int SHARDS = 8;
  private static final int ACCOUNTS = 1_000;
  private static final int TRANSFERS_AT_ONCE = 24;

  /** Once is enough for a process, however many lives its node has. */
  private static final AtomicBoolean held = new AtomicBoolean();

  private static final AtomicBoolean pinged = new AtomicBoolean();

  private final SplittableRandom random = new SplittableRandom(1);
  private final StringBuilder commands = new StringBuilder();
  private long transfers;

  private JitWarmup() {}

  static boolean wasBusy(Path data) {
    return Files.exists(data.resolve(WAS_BUSY));
  }

  /** Takes how many requests a node has answered since it started. */
  static void noteWork(Path data, long requests) throws IOException {
    if (requests >= BUSY_REQUESTS && !Files.exists(data.resolve(WAS_BUSY))) {
      held.set(true);
      Files.createFile(data.resolve(WAS_BUSY));
    }
  }

  static void runIfItWasBusy(Path data) {
    if (Files.exists(data.resolve(WAS_BUSY))) {
      runOnce(data, TIME);
    }
  }

  /** For a founder that has yet to meet the others, so that no first election is disturbed. */
  static void runIfNewAndLarge(ClusterConfig config, Path data) {
    if ((config.shards() >= LARGE_CLUSTER_SHARDS
            || config.founders().size() > BootstrapRules.FAN_OUT)
        && Runtime.getRuntime().maxMemory() >= LARGE_HEAP_BYTES
        && markFirstStart(data)) {
      runOnce(data, Runtime.getRuntime().availableProcessors() == 1 ? TIME_ON_ONE_CORE : TIME);
    }
  }

  /**
   * Every node has one request answered before it listens, at a scratch address and uncounted. On
   * crowded processors it takes a second to load that code and to work off the start, and no
   * deadline of a client's would count that time.
   */
  static void pingOnce(
      Node node, List<Ref<Store.Request>> coordinators, RespServerSettings settings) {
    if (pinged.getAndSet(true)) {
      return;
    }
    var backstage = settings.at(new InetSocketAddress(BACKSTAGE, 0));
    try (var door = new RespServer(node, coordinators, backstage, new Monitor());
        var client =
            new ScratchClient(
                new Address(BACKSTAGE, door.address().getPort()),
                System.nanoTime() + PING_LIMIT.toNanos())) {
      client.send("");
      client.nextLine();
    } catch (IOException _) {
      // Only its first replies are slower.
    }
  }

  /** False if the folder has had a start, or cannot be written. */
  private static boolean markFirstStart(Path data) {
    try {
      Files.createFile(data.resolve("warmed-up"));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A node serves just as correctly without, so nothing that goes wrong here is its concern. */
  private static void runOnce(Path data, Duration time) {
    try {
      if (!held.getAndSet(true)) {
        DescriptorTable.grow(data);
        ClassPreloader.initializeAll();
        new JitWarmup().hold(data.resolve("rehearsal"), time);
      }
    } catch (IOException | StartRefused trouble) {
      log.info("The warm-up was cut short: {}", trouble.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void hold(Path scratch, Duration time) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + time.toNanos();
    var nodes = new ArrayList<StoreNode>();
    ClusterSecret secret = ClusterSecret.draw();
    DurableFiles.erase(scratch);
    var anyPort = new InetSocketAddress(BACKSTAGE, 0);
    try (var witness =
        Witnesses.serve(scratch.resolve("witness"), anyPort, secret, Optional.empty(), _ -> {})) {
      ClusterConfig config =
          scratchCluster()
              .withWitnesses(List.of(new Address(BACKSTAGE, witness.address().getPort())));
      load(config, secret);
      for (int id = 0; id < NODES; id++) {
        Path data = scratch.resolve("" + id);
        StoreNode.found(config, id, data, Optional.empty());
        nodes.add(StoreNode.start(config, ConfigSource.OPERATOR, id, data, secret, _ -> {}));
      }
      play(config, nodes, endNanos);
    } finally {
      nodes.forEach(StoreNode::close);
      DurableFiles.erase(scratch);
    }
  }

  private static void load(ClusterConfig config, ClusterSecret secret)
      throws IOException, InterruptedException {
    var founding = Establishment.found(Witnesses.addressesOf(config), Witnesses.foundingOf(config));
    try (var client = Witnesses.client(config, 0, secret)) {
      if (client.run(founding) instanceof Procedure.Failed(String reason)) {
        throw new IOException(reason);
      }
    }
  }

  private void play(ClusterConfig config, List<StoreNode> nodes, long endNanos) throws IOException {
    long thirdNanos = (endNanos - System.nanoTime()) / 3;
    long limitNanos = endNanos + TIME.toNanos() / 2;
    try (var client = new ScratchClient(config.node(0).client(), limitNanos);
        var other = new ScratchClient(config.node(1).client(), limitNanos)) {
      client.send(rareReads());
      client.awaitReplies();
      nodes.getFirst().request("1", "MOVE", "0", "3", "1", "2");
      nodes.getFirst().request("2", "SPLIT", "4");
      transferUntil(endNanos - 2 * thirdNanos, client);

      String backlog = batches(BATCHES_IN_A_BACKLOG);
      nodes.forEach(node -> node.stall(STALL));
      nodes.getLast().stall(STALL);
      client.send(backlog.repeat(3));
      other.send(backlog.repeat(3));
      client.awaitReplies();
      other.awaitReplies();

      client.send(batches(2));
      nodes.removeLast().close();
      client.awaitReplies();
      transferUntil(endNanos, client);
    }
  }

  private void transferUntil(long endNanos, ScratchClient client) throws IOException {
    do {
      client.send(batches(1));
      client.awaitReplies();
    } while (System.nanoTime() - endNanos < 0);
  }

  /**
   * They use up a connection's allowance for replies, as every client does after a minute or so.
   */
  private String rareReads() {
    commands.setLength(0);
    int reads = 20;
    add("SET", "large", "x".repeat(ConnectionSettings.STANDARD.replyBytes() / 16));
    var wide = new ArrayList<>(List.of("MGET", "large"));
    for (int read = 0; read < reads; read++) {
      add("GET", "large");
      wide.add("{absent}" + read);
    }
    add(wide.toArray(String[]::new));
    return commands.toString();
  }

  private String batches(int count) {
    commands.setLength(0);
    for (int batch = 0; batch < count; batch++) {
      addTransfersAndReads();
    }
    add("MGET", account(), account());
    add("MULTI");
    add("INCRBY", account(), "50");
    add("SET", account(), "100");
    add("EXEC");
    return commands.toString();
  }

  /** A few of the accounts are hot and short of money, so that requests wait and are declined. */
  private void addTransfersAndReads() {
    for (int each = 0; each < TRANSFERS_AT_ONCE; each++) {
      String id =
          "t" + transfers++ + (each % 2 == 0 ? "" : "@" + (System.currentTimeMillis() + 1_000));
      add(
          "TXN",
          id,
          "ADDMIN",
          account(),
          "-9",
          "0",
          "ADD",
          account(),
          "9",
          "SET",
          "{" + id + "}",
          id);
    }
    add("GET", account());
    add("GET", account());
  }

  private String account() {
    return "a" + (int) Math.pow(ACCOUNTS, random.nextDouble());
  }

  private void add(String... words) {
    commands.append('*').append(words.length).append("\r\n");
    for (String word : words) {
      commands.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
  }

  static ClusterConfig scratchCluster() throws IOException {
    // The system may offer a port again once it is closed.
    var free = new LinkedHashSet<Address>();
    while (free.size() < 2 * NODES) {
      free.add(freeAddress());
    }
    List<ClusterConfig.Member> members = new ArrayList<>();
    while (!free.isEmpty()) {
      members.add(new ClusterConfig.Member(free.removeFirst(), free.removeFirst(), false));
    }
    return new ClusterConfig(
        UUID.randomUUID().toString(),
        SHARDS,
        members,
        Tuning.DEFAULT,
        ClusterIdentity.draw(Tuning.DEFAULT));
  }

  private static Address freeAddress() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(BACKSTAGE))) {
      return new Address(BACKSTAGE, socket.getLocalPort());
    }
  }
}
