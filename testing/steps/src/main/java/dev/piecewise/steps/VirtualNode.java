package dev.piecewise.steps;

import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.StorageKind;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.disk.DiskStore;
import dev.piecewise.runtime.disk.RocksStore;
import dev.piecewise.runtime.disk.SharedLog;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.server.node.BulkLoader;
import dev.piecewise.store.server.node.SimulatedWiring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One node of a {@link VirtualCluster}. It takes one turn a round. */
final class VirtualNode {
  @SuppressWarnings("ArrayRecordComponent") // Packets are never compared.
  private record Packet(long dueMicros, byte[] bytes) {}

  private record Timer(long dueMicros, Runnable action) {}

  final int id;
  final VirtualCluster cluster;
  final SimulatedWiring wiring;

  private final Map<Interface<?>, MachineBinding> bindings = new HashMap<>();
  private final Map<Ref<?>, VirtualMachine> machines = new HashMap<>();
  private final SharedLog log;
  private final RocksStore tables;
  private final List<Runnable> sockets = new ArrayList<>();
  private final Queue<Packet> arrivals = new ArrayDeque<>();
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final Queue<Runnable> soon = new ArrayDeque<>();
  private final Queue<Runnable> unsynced = new ArrayDeque<>();
  private final Queue<Runnable> syncing = new ArrayDeque<>();
  private final Queue<Runnable> fromOtherThreads = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueMicros));
  private long nextRoundMicros;
  private long syncStartMicros;

  /** Its caches are those of a real node of 64 replicas, in proportion. */
  VirtualNode(VirtualCluster cluster, int id, Path folder) throws IOException {
    this.cluster = cluster;
    this.id = id;
    wiring = new SimulatedWiring(cluster.config, id);
    List<MachineBinding> all = wiring.bindings();
    all.forEach(binding -> bindings.put(binding.faces().getFirst(), binding));
    all.forEach(binding -> binding.faces().forEach(face -> bindings.putIfAbsent(face, binding)));
    long replicas = Math.ceilDiv(3 * cluster.scenario.shards, cluster.scenario.nodes);
    var logSettings = new SharedLog.Settings(16 << 20, Duration.ZERO, "steps");
    var tableSettings =
        new RocksStore.Settings(replicas << 22, replicas << 21, Duration.ofSeconds(1), "steps");
    log = new SharedLog(folder.resolve("log"), logSettings, cluster.codec, this::fail);
    tables = new RocksStore(folder.resolve("table"), tableSettings, cluster.codec, this::fail);
    nextRoundMicros = cluster.random.nextLong(cluster.scenario.roundMicros);
  }

  private void fail(Throwable cause) {
    post(
        () -> {
          throw new IllegalStateException("the disk of node " + id + " failed", cause);
        });
  }

  void found(BulkLoader loader) {
    Topology topology = cluster.config.foundingChart().withFoundingWitness(Witness.NONE);
    NodeAgent.foundingRows(topology, id).forEach(logOf(DirectoryProtocol.HOST.at(id))::put);
    for (ReplicaGroup group : topology.groups()) {
      if (group.members().contains(id)) {
        String name = ReplicaGroup.nameOf(group.id());
        Optional<Path> table = SimulatedWiring.tableOf(loader, group.id());
        table.ifPresent(file -> tables.adopt(ownerOf(Table.REPLICA.at(id, name)), file));
        var rows =
            table.isPresent()
                ? Replication.rowsAfterFirstCommand(group.members())
                : Replication.foundingRows(group.members());
        rows.forEach(logOf(Log.REPLICA.at(id, name))::put);
      }
    }
  }

  private Disk logOf(Ref<?> machine) {
    return log.disk(ownerOf(machine), _ -> {});
  }

  private String ownerOf(Ref<?> machine) {
    return bindings.get(machine.face()).faces().getFirst().name() + "/" + machine.name();
  }

  Disk diskOf(VirtualMachine machine) {
    boolean isLog = bindings.get(machine.self().face()).storage() == StorageKind.SHARED_LOG;
    DiskStore store = isLog ? log : tables;
    Disk real = store.disk(ownerOf(machine.self()), done -> post(() -> machine.remind(done)));
    return new MeteredDisk(real, machine, this, isLog);
  }

  void start() {
    wiring.machines().forEach(this::create);
  }

  void create(Ref<?> address) {
    if (!machines.containsKey(address)) {
      MachineBinding binding = bindings.get(address.face());
      Machine<?> machine = binding.factory().apply(address.as(binding.faces().getFirst()));
      add(machine, binding.faces(), address.name());
    }
  }

  void add(Machine<?> machine, List<Interface<?>> faces, String name) {
    var added = new VirtualMachine(this, machine, faces.getFirst().at(id, name));
    faces.forEach(face -> machines.put(face.at(id, name), added));
    ready.add(added::start);
  }

  void pollEachRound(Runnable socket) {
    sockets.add(socket);
  }

  void send(Ref<?> to, Object message) {
    if (to.node() == id) {
      cluster.meter.count(cluster.counts, "local messages", 1);
      ready.add(() -> deliver(to, message));
      return;
    }
    cluster.meter.begin();
    int length = cluster.encoder.encode(new Envelope(to, message));
    byte[] bytes = Arrays.copyOf(cluster.encoder.array(), length);
    var packet = new Packet(cluster.nowMicros + cluster.scenario.linkMicros, bytes);
    cluster.nodes.get(to.node()).arrivals.add(packet);
    cluster.meter.end(cluster.encoding, message, length);
  }

  void at(long dueMicros, Runnable action) {
    timers.add(new Timer(dueMicros, action));
  }

  void soon(Runnable action) {
    soon.add(action);
  }

  /** A sync of the log takes a fixed virtual time, and does not touch the device. */
  void afterSync(Runnable action) {
    unsynced.add(action);
  }

  private void post(Runnable action) {
    fromOtherThreads.add(action);
  }

  void tick() {
    long now = cluster.nowMicros;
    Scenario scenario = cluster.scenario;
    if (now >= syncStartMicros + scenario.syncMicros) {
      move(syncing, ready);
    }
    if (now >= nextRoundMicros) {
      long jitter = scenario.roundMicros / 20;
      nextRoundMicros += scenario.roundMicros + cluster.random.nextLong(-jitter, jitter + 1);
      turn(now);
    }
    if (syncing.isEmpty()
        && !unsynced.isEmpty()
        && now >= syncStartMicros + scenario.syncGapMicros) {
      move(unsynced, syncing);
      syncStartMicros = now;
      cluster.meter.count(cluster.counts, "syncs", 1);
    }
  }

  private void turn(long now) {
    move(fromOtherThreads, ready);
    while (!arrivals.isEmpty() && arrivals.peek().dueMicros() <= now) {
      byte[] bytes = arrivals.remove().bytes();
      ready.add(() -> decodeAndDeliver(bytes));
    }
    sockets.forEach(Runnable::run);
    while (!timers.isEmpty() && timers.peek().dueMicros() <= now) {
      ready.add(timers.remove().action());
    }
    while (!ready.isEmpty()) {
      ready.remove().run();
      if (ready.isEmpty()) {
        move(soon, ready);
      }
    }
  }

  private void decodeAndDeliver(byte[] bytes) {
    cluster.meter.begin();
    var envelope = (Envelope) cluster.codec.decode(bytes);
    cluster.meter.end(cluster.decoding, envelope.message(), bytes.length);
    deliver(envelope.to(), envelope.message());
  }

  private void deliver(Ref<?> to, Object message) {
    VirtualMachine machine = machines.get(to);
    if (machine != null) {
      machine.receive(message);
    }
  }

  private static void move(Queue<Runnable> from, Queue<Runnable> to) {
    while (!from.isEmpty()) {
      to.add(from.remove());
    }
  }

  void close() {
    tables.close();
    log.close();
  }
}
