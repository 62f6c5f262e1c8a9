package dev.piecewise.store.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.runtime.FolderOwnership;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.disk.DiskFault;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.frontend.RespServer;
import dev.piecewise.store.frontend.RespServerSettings;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.NodeStatus;
import dev.piecewise.store.frontend.monitor.Readiness;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.identity.version.NodeVersion;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.node.monitor.NodeSampler;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.HealthMonitor;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.table.TableReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One node of the store. Whatever stops it from starting is a {@link StartRefused}, with one
 * sentence for the operator.
 */
public final class StoreNode implements AutoCloseable {
  /** These carry the topology, which is how a removed node learns that it is. */
  private static final Set<Interface<?>> TOPOLOGY =
      Set.of(DirectoryProtocol.HOST, DirectoryProtocol.DIRECTORY);

  private final ClusterConfig config;
  private final Path folder;

  private final NodeWiring nodeWiring;
  private final Codec codec = NodeWiring.codec();
  private final Monitor monitor = new Monitor();
  private final Node node;

  private final NodeList nodeList;
  private final NodeVersion version;
  private final IdentityWiring identity;
  private final Consumer<Throwable> onFailure;
  private final LoadSampler loadSampler = new LoadSampler();
  private final ShardAdvisers shardAdvisers = new ShardAdvisers();
  private AdminCommands adminCommands;
  private AccessWiring access;
  private RespServer door;
  private NodeSampler sampler;
  private DiskSampler diskSampler;

  private StoreNode(
      ClusterConfig config,
      ConfigSource configSource,
      int id,
      Path folder,
      UnaryOperator<NodeSettings> more) {
    this.config = config;
    this.folder = folder.toAbsolutePath().normalize();
    this.nodeList = new NodeList(config, configSource, id);
    this.nodeWiring = new NodeWiring(config, id, EarlierRunMarker.endIn(this.folder));
    try {
      this.version = new NodeVersion(Release.THIS, this.folder);
      this.identity = new IdentityWiring(config, id, this.folder);
    } catch (IOException failure) {
      throw cannotUse(folder, failure);
    }
    NodeSettings settings = more.apply(identity.applyTo(settings(id), version));
    this.onFailure = settings.onFailure();
    this.node =
        Node.open(
            settings,
            codec,
            nodeWiring.bindings(
                configSource, membership(), this::place, this::tables, identity.bindings()));
    // Until it has read or heard a topology, any peer may be one that has been removed.
    node.exclude(_ -> true, TOPOLOGY);
    node.pace(NodeWiring::isBroadcast);
    try {
      version.showBy(node::reviewPeers);
      version.opened();
      identity.generation().opened();
    } catch (IOException failure) {
      node.close();
      throw cannotUse(folder, failure);
    }
  }

  /**
   * A clone of a whole disk passes for the same folder, but it needs an address of its own. A local
   * cluster may change its port, and no other machine can take part in one.
   */
  private long place() {
    Address peer = config.node(node.id()).peer();
    String address = peer.host().startsWith("127.") ? peer.host() : peer.toString();
    return node.place() + address.hashCode();
  }

  private List<Integer> tables() {
    return node.tablesOf(TableReplica.INTERFACES.getFirst()).stream()
        .map(ReplicaGroup::idOf)
        .toList();
  }

  private AddressBook.Listener membership() {
    return new AddressBook.Listener() {
      @Override
      public void meet(int peer, InetSocketAddress address) {
        node.meet(peer, address);
      }

      @Override
      public void exclude(IntPredicate removed) {
        node.exclude(removed, TOPOLOGY);
      }

      @Override
      public void removed() {
        onFailure.accept(new NodeRemoved(node.id()));
      }

      @Override
      public void learned(Topology topology) {
        identity.generation().noteTopology(topology);
        access.noteTopology(topology);
        nodeList.learn(topology);
      }

      @Override
      public void abandoned() {
        onFailure.accept(new HistoryAbandoned("This node has replaced its topology."));
      }
    };
  }

  /**
   * Makes an empty folder that of a founder. Nothing else does: were a node to found its shards
   * whenever it had none, erased folders could outvote the last good one with an empty store.
   *
   * <p>Unless the description names the founding, {@link ClusterBootstrap} decides it at the first
   * start.
   */
  public static void found(ClusterConfig config, int id, Path folder, Optional<BulkLoader> cargo) {
    if (config.node(id).joined()) {
      throw new StartRefused("Node " + id + " joined later, and founds nothing.");
    }
    if (cargo.isEmpty() && BulkLoader.isNeededBy(config)) {
      throw new StartRefused("This cluster's name says that it is founded with keys: load them.");
    }
    requireEmpty(folder);
    var failed = new CompletableFuture<Void>();
    try (var founder =
        new StoreNode(
            config,
            ConfigSource.OPERATOR,
            id,
            folder,
            it -> it.onFailure(failed::completeExceptionally))) {

      if (cargo.isPresent()) {
        cargo.get().storeDigest(folder);
      }
      founder.version.founded();
      founder.identity.generation().founded();
      Topology topology = config.foundingTopology();
      founder.node.prepare(
          DirectoryProtocol.HOST.at(id),
          NodeAgent.foundingRows(cargo.map(it -> it.withGuards(topology)).orElse(topology), id));
      for (ReplicaGroup replicaGroup : topology.groups()) {
        if (replicaGroup.members().contains(id)) {
          String name = ReplicaGroup.nameOf(replicaGroup.id());
          Optional<Path> table = cargo.flatMap(it -> it.tableOf(replicaGroup.id()));
          table.ifPresent(file -> founder.node.prepare(Table.REPLICA.at(id, name), file));
          founder.node.prepare(
              Log.REPLICA.at(id, name),
              table.isPresent()
                  ? Replication.rowsAfterFirstCommand(replicaGroup.members())
                  : Replication.foundingRows(replicaGroup.members()));
        }
      }
      CompletableFuture.anyOf(failed, founder.node.syncPrepared()).join();
    } catch (CompletionException | UncheckedIOException failure) {
      Throwable fault = DiskFault.behind(failure).orElseThrow(() -> failure);
      throw new StartRefused(
          "Cannot found a node in "
              + folder
              + ": "
              + fault.getMessage()
              + ". Erase the folder before you try again.",
          failure);
    } catch (IOException failure) {
      throw cannotUse(folder, failure);
    }
    // The nonce comes last, so that a folder that was left half made founds nothing.
    if (config.founding() == null && config.founders().contains(id)) {
      ClusterIdentity drawn = ClusterIdentity.draw(config);
      var prepared =
          new ClusterBinding.Prepared(
              cargo.map(it -> it.withForgottenIds(drawn)).orElse(drawn), "");
      try {
        FolderOwnership.transfer(folder, id, config.layout(), config.layout() + prepared.suffix());
      } catch (IOException failure) {
        throw cannotUse(folder, failure);
      }
    }
  }

  /** Claims a folder that is new, and refuses one that is another's. */
  static void claim(ClusterConfig config, int id, Path folder) {
    new StoreNode(config, ConfigSource.OPERATOR, id, folder, settings -> settings).close();
  }

  /**
   * Recovers whatever the folder holds, which may be nothing, and serves until it is closed or
   * fails. A {@link NodeSupervisor} knows what to do then.
   */
  public static StoreNode start(
      ClusterConfig config,
      ConfigSource configSource,
      int id,
      Path folder,
      ClusterSecret clusterSecret,
      Consumer<Throwable> onFailure) {
    if (config.node(id).removed()) {
      throw new StartRefused(new NodeRemoved(id).getMessage());
    }
    Objects.requireNonNull(config.founding(), "machines run only in a cluster that is founded");
    RecordingPlan recording = config.tuning().recording();
    var started =
        new StoreNode(
            config,
            configSource,
            id,
            folder,
            it ->
                recording
                    .applyTo(it, config, id, folder)
                    .secret(clusterSecret)
                    .sockets(config.connectivity().peerSocketsOf(config.node(id)))
                    .onFailure(onFailure));
    try {
      started.serve(configSource, clusterSecret);
      return started;
    } catch (StartRefused refusal) {
      started.close();
      throw refusal;
    }
  }

  private void serve(ConfigSource configSource, ClusterSecret secret) {
    access = new AccessWiring(node, secret, config.connectivity().secure());
    identity.connect(node, secret, onFailure);
    node.start(nodeWiring.machines());
    diskSampler = new DiskSampler(node, folder, () -> monitor.sample().flatMap(NodeStatus::map));
    monitor.watchLease(() -> !identity.holdsLease());
    monitor.watchNodes(() -> nodeList.addresses(monitor.readiness() == Readiness.READY));
    // Its replicas catch up meanwhile.
    JitWarmup.runIfItWasBusy(folder);
    if (JitWarmup.wasBusy(folder)) {
      CatchUpWait.await(node);
    }
    loadSampler.start(node, folder);
    shardAdvisers.start(node, nodeWiring.coordinators());
    Address address = config.connectivity().clientListenerOf(config.node(node.id()));
    adminCommands =
        new AdminCommands(config, configSource, folder, node, identity, version, access, monitor);
    access.start();
    monitor.watchClock(ClockSampler.start(node, nodeWiring.coordinators().getFirst()));
    monitor.start(node, nodeWiring.coordinators().getFirst());
    sampler =
        new NodeSampler(
            node, monitor, adminCommands::report, () -> adminCommands.host().topology());
    var settings =
        new RespServerSettings(
            address.resolve(),
            config.connectivity().nodeTls(),
            config.tuning().allowFlush(),
            access.control(),
            new OperatorToken(secret)::prove,
            adminCommands::answer,
            () -> identity.mayServe() && access.mayServe(),
            identity::holdsLease,
            nodeWiring.clientMemoryBytes());
    JitWarmup.pingOnce(node, nodeWiring.coordinators(), settings);
    try {
      door = new RespServer(node, nodeWiring.coordinators(), settings, monitor);
    } catch (IOException failure) {
      throw cannotListen("clients", address, failure);
    }
  }

  /** Answers what has begun, and hands its leads over. The process should then end. */
  public synchronized void stopGracefully() throws InterruptedException {
    if (monitor.readiness() != Readiness.STOPPED) {
      monitor.stop();
      GracefulStop.run(node, door);
      identity.seal();
    }
  }

  void noteRestart() {
    new RestartProgress(node).resumeIfCaughtUp();
  }

  public Monitor monitor() {
    return monitor;
  }

  public int connectedClients() {
    return door.connectedClients();
  }

  /** Has it log elections, lost peers and the like, which a scratch node must not. */
  public void logEvents() {
    sampler.logEvents();
  }

  static StartRefused cannotUse(Path folder, IOException failure) {
    return new StartRefused(
        "Cannot use " + folder + ": " + DurableFiles.explain(failure) + ".", failure);
  }

  static StartRefused cannotListen(String whom, Address address, IOException failure) {
    return new StartRefused(
        "Cannot listen for %s on %s: %s.".formatted(whom, address, Transport.explain(failure)),
        failure);
  }

  /** Keeps every loop from running for a while, as a pause of the process would. */
  void stall(Duration time) {
    node.eventLoops().forEach(loop -> loop.execute(() -> LockSupport.parkNanos(time.toNanos())));
  }

  /** Takes the words of {@code PIECEWISE CHANGE} from the id on, and awaits no outcome. */
  void request(String... change) {
    var _ =
        adminCommands.answer(
            Stream.concat(Stream.of("CHANGE"), Stream.of(change)).map(Bytes::of).toList());
  }

  void noteWork() throws IOException {
    JitWarmup.noteWork(folder, node.marks().getOrDefault("coordinated", 0L));
  }

  /** A cluster that began with one node may have grown since this node's description was made. */
  void noteGrowth() throws IOException {
    if (!node.isReplicated() && sharesEveryGroup()) {
      node.noteReplicated();
    }
  }

  private boolean sharesEveryGroup() {
    return node.inspect(
            DirectoryProtocol.HOST.at(node.id()),
            NodeAgent.class,
            nodeAgent -> nodeAgent.status().topology().groups())
        .thenApply(
            groups ->
                !groups.isEmpty()
                    && groups.stream().noneMatch(it -> it.members().equals(List.of(node.id()))))
        .orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(_ -> false)
        .join();
  }

  /** False too if it cannot say, having failed. */
  boolean hasRecovered() {
    return CompletableFuture.supplyAsync(adminCommands::report, Thread.ofVirtual()::start)
        .thenApply(NodeReport::hasRecovered)
        .orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(_ -> false)
        .join();
  }

  @Override
  public void close() {
    monitor.stop();
    identity.close();
    loadSampler.close();
    if (diskSampler != null) {
      diskSampler.close();
    }
    if (door != null) {
      door.close();
    }
    if (sampler != null) {
      sampler.close();
    }
    if (adminCommands != null) {
      adminCommands.close();
    }
    node.close();
  }

  private NodeSettings settings(int id) {
    Map<Integer, InetSocketAddress> peers = new HashMap<>();
    config.nodes().forEach(member -> peers.put(peers.size(), member.peer().resolve()));
    return new NodeSettings(config.identity(), id, folder, peers)
        .details(ClusterBootstrap.noncesIn(folder))
        .local(
            Set.of(
                Log.REPLICA,
                Log.CLIENT,
                Log.OWNER,
                Table.REPLICA,
                Table.CLIENT,
                ReplicaLifecycle.TENANT,
                ReplicaLifecycle.LANDLORD,
                Identity.NODE,
                Identity.AGENT,
                Identity.WRITER,
                IdentityControl.CONTROL,
                IdentityControl.HOST,
                WitnessLink.LINK,
                WitnessLink.CLIENT,
                Store.COORDINATOR))
        .urgent(
            Set.of(
                Raft.PEER, DirectoryProtocol.HOST, DirectoryProtocol.DIRECTORY, HealthMonitor.PEER))
        .replicated(config.holders().size() > 1)
        .observer(monitor.and(loadSampler).and(shardAdvisers))
        .eventLoops(nodeWiring.eventLoops())
        .workersPerLoop(nodeWiring.workersPerLoop())
        .patience(Duration.ofMillis(config.tuning().suspectAfterMillis()))
        .syncDelay(Duration.of(config.tuning().syncDelayMicros(), ChronoUnit.MICROS))
        .linkDelay(Duration.of(config.tuning().linkDelayMicros(), ChronoUnit.MICROS));
  }

  public static void requireEmpty(Path folder) {
    if (!Files.exists(folder)) {
      return;
    }
    List<String> harmless = List.of("log", "table", "lost+found", BulkLoader.SCRATCH);
    try (var entries = Files.list(folder)) {
      if (Node.hasStores(folder)
          || entries.anyMatch(entry -> harmless.stream().noneMatch(entry::endsWith))) {
        throw new StartRefused(
            folder + " is not empty: erase it first, but only if its cluster has never served.");
      }
    } catch (IOException failure) {
      throw cannotUse(folder, failure);
    }
  }
}
