package dev.piecewise.store.server.node;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Binding;
import dev.piecewise.runtime.Storage;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.Settings;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.table.TableReplica;
import dev.piecewise.store.table.TableSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which machines one node runs, on which threads and disks. This is the only place where the
 * components' classes meet.
 */
final class Wiring {
  private final ClusterConfig config;
  private final ShardMap map;
  private final int node;

  Wiring(ClusterConfig config, int node) {
    this.config = config;
    this.map = config.shardMap();
    this.node = node;
  }

  static Codec codec() {
    return Codec.of(
        Stream.of(
                Replication.INTERFACES,
                TableReplica.INTERFACES,
                Participant.INTERFACES,
                Coordinator.INTERFACES)
            .flatMap(List::stream)
            .toList(),
        Stream.of(Replication.STORED_TYPES, TableReplica.VALUE_TYPES, Participant.STORED)
            .flatMap(List::stream)
            .toList());
  }

  List<Binding> bindings() {
    var table = TableSettings.savingEvery(config.tuning().saveEvery());
    var participant =
        dev.piecewise.store.participant.Settings.production(config.tuning().retention());
    return List.of(
        bind(Replication.INTERFACES, _ -> new Replica(ReplicationSettings.standard()))
            .storing(Storage.SHARED_LOG)
            .placedWith("shard"),
        bind(TableReplica.INTERFACES, _ -> new TableReplica(table))
            .storing(Storage.ROCKS_DB)
            .placedWith("shard"),
        bind(
                Participant.INTERFACES,
                self -> new Participant(map, Integer.parseInt(self.name()), participant))
            .placedWith("shard"),
        bind(Coordinator.INTERFACES, _ -> new Coordinator(map, Settings.production())));
  }

  private static Binding bind(List<Interface<?>> faces, Function<Ref<?>, Machine<?>> factory) {
    return Binding.of(
        factory, faces.getFirst(), faces.stream().skip(1).toArray(Interface<?>[]::new));
  }

  /** The shards with a replica here. Those that it should lead come first, to be dealt evenly. */
  List<ShardMap.Owner> shards() {
    return map.owners().stream()
        .filter(owner -> owner.nodes().contains(node))
        .sorted(Comparator.comparing(owner -> owner.nodes().indexOf(node)))
        .toList();
  }

  /** One for each event loop, so that a client's requests reach theirs without changing threads. */
  List<Ref<Store.Request>> coordinators() {
    return IntStream.range(0, eventLoops())
        .mapToObj(index -> Store.COORDINATOR.at(node, Integer.toString(index)))
        .toList();
  }

  List<Ref<?>> machines() {
    var machines = new ArrayList<Ref<?>>(coordinators());
    for (ShardMap.Owner shard : shards()) {
      machines.add(Log.REPLICA.at(node, shard.name()));
      machines.add(Table.REPLICA.at(node, shard.name()));
      machines.add(Shard.REPLICA.at(node, shard.name()));
    }
    return machines;
  }

  /** Half of the processors. The rest are for storage, syncs, compaction and the collector. */
  int eventLoops() {
    int asked = config.tuning().threads();
    return asked > 0 ? asked : Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
  }
}
