package dev.piecewise.store.node;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.TypeTable;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.Forwarding;
import dev.piecewise.store.identity.lease.IdentityControl;
import dev.piecewise.store.identity.lease.IdentityRecord;
import dev.piecewise.store.identity.quorum.WitnessLink;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.Reconciler;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.placement.AutoSplitter;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.FullDiskDetector;
import dev.piecewise.store.placement.HealthMonitor;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.placement.ReplicaSupervisor;
import dev.piecewise.store.placement.UserProtocol;
import dev.piecewise.store.placement.UserReplica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.table.TableReplica;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which machines one node runs, on which threads and disks. This is the only place where the
 * components' classes meet.
 */
public final class NodeWiring {
  private static final String TYPE_NUMBERS = "type-numbers.txt";
  private static final String SPLITTER = "splitter";
  private static final Duration WEIGHING_PERIOD = Duration.ofSeconds(2);

  private static Codec codec;

  private final ClusterConfig config;
  private final ShardMap map;
  private final int node;
  private final MarkHistory.End earlierEnd;
  private final MemoryBudget memory = new MemoryBudget(Runtime.getRuntime().maxMemory());

  NodeWiring(ClusterConfig config, int node, MarkHistory.End earlierEnd) {
    this.earlierEnd = earlierEnd;
    this.config = config;
    this.map = config.shardMap();
    this.node = node;
  }

  /** All that a node's machines serve, but for those of its clients' connections. */
  public static List<Interface<?>> interfaces() {
    return Stream.of(
            Replication.INTERFACES,
            TableReplica.INTERFACES,
            Participant.INTERFACES,
            Reconciler.INTERFACES,
            RecoveryPointFetcher.INTERFACES,
            Coordinator.INTERFACES,
            NodeAgent.INTERFACES,
            ReplicaSupervisor.INTERFACES,
            PlacementDirectory.INTERFACES,
            AutoSplitter.INTERFACES,
            UserReplica.INTERFACES,
            FullDiskDetector.INTERFACES,
            HealthMonitor.INTERFACES,
            IdentityWiring.IDENTITY,
            List.<Interface<?>>of(
                WitnessLink.LINK, IdentityControl.HOST, Backup.READER, UserProtocol.CLIENT))
        .flatMap(List::stream)
        .toList();
  }

  /** One for the process, since each codec generates code of its own for the JVM to compile. */
  static synchronized Codec codec() {
    if (codec == null) {
      var types = Stream.concat(storedTypes().stream(), Witnesses.SENT.stream()).toList();
      codec = Codec.of(interfaces(), types, typeTable());
    }
    return codec;
  }

  /** The types of the rows in a data folder, and in a witness's. */
  static List<Class<?>> storedTypes() {
    return Stream.of(
            Replication.STORED_TYPES,
            TableReplica.VALUE_TYPES,
            Participant.STORED,
            PlacementDirectory.STORED,
            Witnesses.STORED,
            List.<Class<?>>of(IdentityRecord.class))
        .flatMap(List::stream)
        .toList();
  }

  static TypeTable typeTable() {
    try (InputStream table = NodeWiring.class.getResourceAsStream("/" + TYPE_NUMBERS)) {
      return new TypeTable(
          "store/node/src/main/resources/" + TYPE_NUMBERS,
          new String(table.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  List<MachineBinding> bindings(
      ConfigSource configSource,
      AddressBook.Listener membership,
      LongSupplier place,
      Supplier<List<Integer>> tables,
      List<MachineBinding> identity) {
    var settings = MachineSettings.of(config.tuning(), config.retention());
    PlacementSettings placement = settings.placement().withReplicas(config.wantedReplicas());
    List<MachineBinding> others =
        List.of(
            MachineBinding.of(Replication.blueprint(settings.replication()::staggered, place))
                .drawingOn(
                    Map.of(
                        Replication.KEPT_LOG,
                        memory.keptLog,
                        Replication.REPLAY_MEMORY,
                        memory.replay))
                .storing(StorageKind.SHARED_LOG)
                .placedByName(),
            MachineBinding.of(TableReplica.blueprint(settings.table()))
                .drawingOn(
                    Map.of(
                        TableReplica.UNSAVED, memory.unsaved, TableReplica.CHUNKS, memory.chunks))
                .storing(StorageKind.ROCKS_DB)
                .placedByName(),
            MachineBinding.of(
                    Participant.blueprint(map, settings.participant(), RecoveryPointFetcher.NAME))
                .drawingOn(
                    Map.of(
                        Participant.MEMORY,
                        memory.shards,
                        Participant.EXPANSION_MEMORY,
                        memory.expansion))
                .storing(StorageKind.SHARED_LOG)
                .placedByName(),
            MachineBinding.of(RecoveryPointFetcher.blueprint()),
            MachineBinding.of(Coordinator.blueprint(map, settings.coordinator()))
                .drawingOn(
                    Map.of(
                        Coordinator.REQUEST_MEMORY,
                        memory.requests,
                        Coordinator.RESULT_MEMORY,
                        memory.results))
                .countingMail(
                    memory.shards,
                    mail -> mail instanceof Shard.Voted voted ? voted.vote().resultBytes() : 0),
            MachineBinding.of(
                    NodeAgent.blueprint(
                        _ -> hostSetting(place.getAsLong(), tables.get()), placement))
                .storing(StorageKind.SHARED_LOG),
            MachineBinding.of(FullDiskDetector.blueprint()),
            MachineBinding.of(HealthMonitor.blueprint()),
            MachineBinding.of(UserReplica.blueprint()).storing(StorageKind.SHARED_LOG),
            MachineBinding.of(ReplicaSupervisor.blueprint()).placedByName(),
            MachineBinding.of(PlacementDirectory.blueprint(config.foundingTopology(), placement))
                .placedByName(),
            bind(
                AutoSplitter.INTERFACES,
                self ->
                    self.name().equals(SPLITTER)
                        ? new AutoSplitter(config.tuning().splitAtKeys(), WEIGHING_PERIOD)
                        : new AddressBook(config.nodes().size(), configSource, membership)));
    List<MachineBinding> bindings = Stream.concat(others.stream(), identity.stream()).toList();
    Require.that(
        bindings.stream().allMatch(it -> interfaces().containsAll(it.faces())),
        "interfaces() lists all that a node serves");
    return bindings;
  }

  long clientMemoryBytes() {
    return memory.clientBytes;
  }

  private NodeAgent.Setting hostSetting(long place, List<Integer> tables) {
    return new NodeAgent.Setting(
        config.topologyOf(config.nodes().size()),
        place,
        config.node(node).addresses(),
        coordinators().stream().map(coordinator -> coordinator.as(Store.MAP_READER)).toList(),
        Stream.concat(
                watchers().stream(),
                Stream.of(
                    UserProtocol.replicaAt(node).as(Placement.WATCHER),
                    FullDiskDetector.at(node).as(Placement.WATCHER),
                    HealthMonitor.at(node).as(Placement.WATCHER)))
            .toList(),
        tables,
        earlierEnd);
  }

  private List<Ref<Topology>> watchers() {
    return Stream.of("addresses", SPLITTER)
        .filter(name -> !name.equals(SPLITTER) || config.tuning().splitAtKeys() > 0)
        .map(name -> Placement.WATCHER.at(node, name))
        .toList();
  }

  /** Whether a node may send a message like this one to all others at once, and none is waiting. */
  static boolean isBroadcast(Object message) {
    return message instanceof DirectoryProtocol.TopologyUpdate
        || message instanceof PeerShard.Seal
        || message instanceof Forwarding.HotShard;
  }

  private static MachineBinding bind(
      List<Interface<?>> faces, Function<Ref<?>, Machine<?>> factory) {
    return MachineBinding.of(new Blueprint(faces, factory));
  }

  /** One for each event loop, so that a client's requests reach theirs without changing threads. */
  List<Ref<Store.Request>> coordinators() {
    return IntStream.range(0, eventLoops())
        .mapToObj(index -> Store.COORDINATOR.at(node, Integer.toString(index)))
        .toList();
  }

  /** Those that start with the node. The host creates the rest. */
  List<Ref<?>> machines() {
    var machines = new ArrayList<Ref<?>>(coordinators());
    machines.addAll(watchers());
    machines.add(UserProtocol.replicaAt(node));
    machines.add(FullDiskDetector.at(node));
    machines.add(HealthMonitor.at(node));
    machines.add(RecoveryPointCheck.FETCHER.at(node, RecoveryPointFetcher.NAME));
    machines.addAll(
        List.of(WitnessLink.LINK.at(node), Identity.NODE.at(node), IdentityControl.HOST.at(node)));
    machines.add(DirectoryProtocol.HOST.at(node));
    return machines;
  }

  /** One for every two processors, since each loop writes to every peer in every round. */
  int eventLoops() {
    int asked = config.tuning().threads();
    return asked > 0 ? asked : Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
  }

  /** The other processors, which a loop uses only while it is heavily loaded. */
  int workersPerLoop() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / eventLoops() - 1, 0, 2);
  }
}
