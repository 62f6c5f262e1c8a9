package dev.piecewise.simulator.store;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.simulator.MemoryStorage;
import dev.piecewise.simulator.SimulatedNode;
import dev.piecewise.simulator.Simulation;
import dev.piecewise.simulator.Storage;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterIdentity;
import dev.piecewise.store.node.SimulatedWiring;
import dev.piecewise.store.node.Tuning;
import dev.piecewise.store.node.Witnesses;
import dev.piecewise.store.participant.BulkLoadRows;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** A founded cluster, whose nodes run the machines and the settings of real ones. */
public final class SimulatedStore {
  /** Nodes that started together would send their reports together for ever. */
  private static final long STARTING_MICROS = 1_000_000;

  private static final int WITNESSES = 3;
  private static final Duration SETTLING = Duration.ofSeconds(4);

  public final Scenario scenario;
  public final Simulation simulation;
  public final ClusterConfig config;
  public final Topology founding;
  public final SimulatedWitnesses witnesses;

  private final List<SimulatedWiring> wirings = new ArrayList<>();
  private final Map<Bytes, Object> foundingRows = new HashMap<>();

  /** It has no nodes until it is founded. */
  public SimulatedStore(Scenario scenario) {
    scenario.validate();
    this.scenario = scenario;
    simulation = new Simulation(scenario.seed, scenario.hardware());
    config = configOf(scenario);
    witnesses = new SimulatedWitnesses(simulation, Witnesses.addressesOf(config));
    config.ids().forEach(id -> wirings.add(new SimulatedWiring(config, id, witnesses::linkOf)));
    founding = config.foundingTopology();
  }

  /** One that has its disks in memory, and is yet to be started. */
  public static SimulatedStore inMemory(Scenario scenario, boolean isMonitored) {
    var store = new SimulatedStore(scenario);
    if (isMonitored) {
      store.simulation.watch(new StoreMonitors(store.founding));
    }
    store.found(_ -> new MemoryStorage(store.foundingRows), _ -> false);
    return store;
  }

  private static ClusterConfig configOf(Scenario scenario) {
    List<ClusterConfig.Member> members =
        IntStream.range(0, scenario.nodes + scenario.coordinators)
            .mapToObj(
                id ->
                    new ClusterConfig.Member(
                        new Address("127.0.0.1", 1 + id),
                        new Address("127.0.0.2", 1 + id),
                        id >= scenario.nodes))
            .toList();
    Tuning tuning =
        Json.read(
            "{\"threads\": " + scenario.loops + ", \"replicas\": " + scenario.replicas + "}",
            Tuning.class);
    var described =
        new ClusterConfig("simulated", scenario.shards, members, tuning)
            .withWitnesses(
                IntStream.rangeClosed(1, WITNESSES)
                    .mapToObj(it -> new Address("127.0.0.3", it))
                    .toList());
    return described.foundedAs(ClusterIdentity.draw(described).withId("0123456789abcdef"));
  }

  /**
   * Adds the nodes, each with its founding rows, and the witnesses.
   *
   * @param isLoaded whether the storage has a table for a group already
   */
  public void found(IntFunction<Storage> storageOf, IntPredicate isLoaded) {
    SplittableRandom random = simulation.newRandom();
    for (int id : config.ids()) {
      var _ = simulation.addNode(storageOf.apply(id), wirings.get(id)::boot);
      NodeAgent.foundingRows(founding, id).forEach(logOf(DirectoryProtocol.HOST.at(id))::put);
    }
    for (ReplicaGroup group : founding.groups()) {
      for (int id : group.members()) {
        var rows =
            isLoaded.test(group.id())
                ? Replication.rowsAfterFirstCommand(group.members())
                : Replication.foundingRows(group.members());
        rows.forEach(logOf(Log.REPLICA.at(id, ReplicaGroup.nameOf(group.id())))::put);
      }
    }
    witnesses.addNodes();
    for (SimulatedNode node : simulation.nodes()) {
      node.storage().syncLog().run();
      node.clock.drift(1 + scenario.drift * random.nextDouble(-1, 1));
    }
  }

  /** Without the witnesses. */
  public List<SimulatedNode> nodes() {
    return simulation.nodes().subList(0, wirings.size());
  }

  /** Establishes the witnesses, starts the nodes, and lets them elect their leaders. */
  public void start() {
    IntStream.range(0, WITNESSES).forEach(index -> witnesses.node(index).start());
    Procedure.Outcome outcome =
        witnesses.run(Establishment.found(witnesses.addresses(), Witnesses.foundingOf(config)));
    Require.that(outcome instanceof Procedure.Done, "empty witnesses take a founding");
    SplittableRandom random = simulation.newRandom();
    for (SimulatedNode node : nodes()) {
      simulation.at(simulation.nowMicros() + random.nextLong(STARTING_MICROS), node::start);
    }
    simulation.runFor(SETTLING);
  }

  /** Empty during an election. */
  Optional<SimulatedNode> leaderOf(int shard) {
    String name = ReplicaGroup.nameOf(shard);
    return nodes().stream()
        .filter(
            node ->
                node.process()
                    .flatMap(it -> it.inspect(Log.REPLICA.at(node.id, name), Replica.class))
                    .filter(replica -> replica.status().leading())
                    .isPresent())
        .findFirst();
  }

  private Disk logOf(Ref<?> machine) {
    return simulation.node(machine.node()).storage().disk(diskOf(machine), true);
  }

  /** The name of a machine's disk. */
  public String diskOf(Ref<?> machine) {
    return wirings.get(machine.node()).diskOf(machine);
  }

  List<Ref<Store.Request>> coordinatorsOf(int node) {
    return wirings.get(node).coordinators();
  }

  /** Has a key be as if the cluster had been founded with it, if its disks are in memory. */
  void preload(String key, String value) {
    BulkLoadRows.ofKey(Bytes.of(key), Bytes.of(value), foundingRows::put);
  }
}
