package dev.piecewise.store.server.node;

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
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.Reconciler;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import dev.piecewise.store.placement.AutoSplitter;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.placement.ReplicaSupervisor;
import dev.piecewise.store.placement.RestartRules;
import dev.piecewise.store.placement.UserProtocol;
import dev.piecewise.store.placement.UserReplica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.server.witness.WitnessStore;
import dev.piecewise.store.table.TableReplica;
import dev.piecewise.store.table.TableSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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

  /** The first version of the cluster in which shards keep a history of their commits. */
  private static final int HISTORY_VERSION = 2;

  private static Codec codec;

  private final ClusterConfig config;
  private final ShardMap map;
  private final int node;
  private final String witness;
  private final RestartRules restartRules;
  private final MemoryBudget memory = new MemoryBudget(Runtime.getRuntime().maxMemory());
  private volatile boolean keepsHistory;

  /** Takes the witness that the node's folder names, which counts until a topology does. */
  NodeWiring(ClusterConfig config, int node, String witness) {
    this(config, node, witness, RestartRules.UNTIMED);
  }

  NodeWiring(ClusterConfig config, int node, String witness, RestartRules restartRules) {
    this.restartRules = restartRules;
    this.witness = witness;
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
            List.<Interface<?>>of(Witness.STORE, Backup.READER, UserProtocol.CLIENT))
        .flatMap(List::stream)
        .toList();
  }

  /** One for the process, since each codec generates code of its own for the JVM to compile. */
  static synchronized Codec codec() {
    if (codec == null) {
      codec = Codec.of(interfaces(), storedTypes(), typeTable());
    }
    return codec;
  }

  /** The types of the rows in a data folder, and of the witness's records. */
  static List<Class<?>> storedTypes() {
    return Stream.of(
            Replication.STORED_TYPES,
            TableReplica.VALUE_TYPES,
            Participant.STORED,
            PlacementDirectory.STORED,
            List.<Class<?>>of(WitnessRecord.class))
        .flatMap(List::stream)
        .toList();
  }

  static TypeTable typeTable() {
    try (InputStream table = NodeWiring.class.getResourceAsStream("/" + TYPE_NUMBERS)) {
      return new TypeTable(
          "store/server/src/main/resources/" + TYPE_NUMBERS,
          new String(table.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A participant that the message misses has yet to be made, and so reads the field. */
  void onVersion(int active, Consumer<Reconciliation.Order> toAllParticipants) {
    if (active >= HISTORY_VERSION) {
      keepsHistory = true;
      toAllParticipants.accept(new Reconciliation.KeepHistory());
    }
  }

  List<MachineBinding> bindings(
      ConfigSource configSource,
      AddressBook.Listener membership,
      LongSupplier place,
      Supplier<List<Integer>> tables,
      Supplier<WitnessStore> witnessStore) {
    PlacementSettings placement = config.tuning().placement();
    var log = config.tuning().replication();
    var table = TableSettings.savingEvery(config.tuning().saveEvery());
    var participant =
        dev.piecewise.store.participant.ParticipantSettings.production(config.retention());
    var coordinator = CoordinatorSettings.production().withRetention(config.retention());
    List<MachineBinding> bindings =
        List.of(
            MachineBinding.of(Replication.blueprint(log::staggered, place))
                .drawingOn(
                    Map.of(
                        Replication.KEPT_LOG,
                        memory.keptLog,
                        Replication.REPLAY_MEMORY,
                        memory.replay))
                .storing(StorageKind.SHARED_LOG)
                .placedByName(),
            MachineBinding.of(TableReplica.blueprint(table))
                .drawingOn(
                    Map.of(
                        TableReplica.UNSAVED, memory.unsaved, TableReplica.CHUNKS, memory.chunks))
                .storing(StorageKind.ROCKS_DB)
                .placedByName(),
            MachineBinding.of(
                    Participant.blueprint(
                        map,
                        () -> participant.keepingHistory(keepsHistory),
                        RecoveryPointFetcher.NAME))
                .drawingOn(
                    Map.of(
                        Participant.MEMORY,
                        memory.shards,
                        Participant.EXPANSION_MEMORY,
                        memory.expansion))
                .storing(StorageKind.SHARED_LOG)
                .placedByName(),
            MachineBinding.of(RecoveryPointFetcher.blueprint()),
            MachineBinding.of(Coordinator.blueprint(map, coordinator))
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
            MachineBinding.of(UserReplica.blueprint()).storing(StorageKind.SHARED_LOG),
            bind(List.of(Witness.STORE), _ -> witnessStore.get()),
            MachineBinding.of(ReplicaSupervisor.blueprint()).placedByName(),
            MachineBinding.of(
                    PlacementDirectory.blueprint(
                        config.foundingChart().withFoundingWitness(witness), placement))
                .placedByName(),
            bind(
                AutoSplitter.INTERFACES,
                self ->
                    self.name().equals(SPLITTER)
                        ? new AutoSplitter(config.tuning().splitAtKeys(), WEIGHING_PERIOD)
                        : new AddressBook(config.nodes().size(), configSource, membership)));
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
        config.chartOf(config.nodes().size()).withFoundingWitness(witness),
        place,
        config.node(node).addresses(),
        coordinators().stream().map(coordinator -> coordinator.as(Store.MAP_READER)).toList(),
        Stream.concat(
                watchers().stream(), Stream.of(UserProtocol.replicaAt(node).as(Placement.WATCHER)))
            .toList(),
        tables,
        restartRules);
  }

  private List<Ref<Topology>> watchers() {
    return Stream.of("addresses", SPLITTER)
        .filter(name -> !name.equals(SPLITTER) || config.tuning().splitAtKeys() > 0)
        .map(name -> Placement.WATCHER.at(node, name))
        .toList();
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
    machines.add(RecoveryPointCheck.FETCHER.at(node, RecoveryPointFetcher.NAME));
    machines.add(Witness.STORE.at(node));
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
