package dev.piecewise.steps;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.simulator.Hardware;
import dev.piecewise.simulator.Meter;
import dev.piecewise.simulator.store.Accounts;
import dev.piecewise.simulator.store.Ledger;
import dev.piecewise.simulator.store.Scenario;
import dev.piecewise.simulator.store.SimulatedStore;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.SimulatedWiring;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A simulated cluster with the real codec, log and RocksDB, whose real costs are measured. */
final class MeasuredCluster implements AutoCloseable {
  static final int WINDOW = 2_000;

  /** What the simulation's thread spent on each commit. */
  record Cost(double nanos, double allocatedBytes) {}

  final Ledger ledger;
  final Meter meter;

  private final SimulatedStore store;
  private final List<RealStorage> storages = new ArrayList<>();

  /** The benchmark's cluster, with free cores and fixed rounds, so that counts compare. */
  static Scenario usualScenario() {
    var scenario = new Scenario();
    scenario.nodes = 12;
    scenario.shards = 256;
    scenario.connections = 128;
    scenario.accounts = 1_000_000;
    scenario.rate = 40_000;
    scenario.resendMicros = 0;
    scenario.cores = Hardware.Cores.FREE;
    scenario.roundMicros = 1000;
    scenario.linkMicros = 100;
    scenario.clientLinkMicros = 0;
    scenario.syncMicros = 1000;
    scenario.syncGapMicros = 2000;
    return scenario;
  }

  MeasuredCluster(Scenario scenario, Path folder) throws IOException {
    store = new SimulatedStore(scenario);
    meter = store.simulation.meter;
    Codec codec = SimulatedWiring.codec();
    store.simulation.encodeWith(codec);
    long replicas = Math.ceilDiv(3 * scenario.shards, scenario.nodes);
    List<Integer> ids = store.config.ids();
    for (int id : ids) {
      storages.add(new RealStorage(folder.resolve("node-" + id), replicas, codec));
    }
    try (var loader =
        BulkLoader.pack(store.config, ids, new Accounts(scenario), folder.resolve("load"))) {
      ids.parallelStream().forEach(id -> load(id, loader));
      store.found(storages::get, group -> SimulatedWiring.tableOf(loader, group).isPresent());
    }
    store.start();
    ledger = new Ledger(store);
  }

  private void load(int node, BulkLoader loader) {
    for (ReplicaGroup group : store.founding.groups()) {
      if (group.members().contains(node)) {
        String owner = store.diskOf(Table.REPLICA.at(node, ReplicaGroup.nameOf(group.id())));
        SimulatedWiring.tableOf(loader, group.id())
            .ifPresent(file -> storages.get(node).adopt(owner, file));
      }
    }
  }

  /** Offers {@link #WINDOW} transfers, with their reads. Making the requests is not counted. */
  Cost window(boolean metered) {
    long end = ledger.prepare(WINDOW);
    long before = ledger.commits;
    long nanos = Meter.THREADS.getCurrentThreadCpuTime();
    long bytes = Meter.THREADS.getCurrentThreadAllocatedBytes();
    if (metered) {
      meter.time();
    }
    store.simulation.runUntil(end);
    meter.stop();
    double done = Math.max(1.0, (double) (ledger.commits - before));
    return new Cost(
        (Meter.THREADS.getCurrentThreadCpuTime() - nanos) / done,
        (Meter.THREADS.getCurrentThreadAllocatedBytes() - bytes) / done);
  }

  /** Returns the cost of each window. */
  List<Cost> run(int count, boolean metered) {
    var costs = new ArrayList<Cost>();
    for (int left = count; left > 0; left -= WINDOW) {
      costs.add(window(metered));
    }
    return costs;
  }

  @Override
  public void close() {
    storages.parallelStream().forEach(RealStorage::close);
  }
}
