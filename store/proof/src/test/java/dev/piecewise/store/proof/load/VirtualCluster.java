package dev.piecewise.store.proof.load;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.coordinator.CoordinatorSettings;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.participant.RecoveryPointFetcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Real coordinators and participants with production settings, on {@link Processors}. */
final class VirtualCluster {
  static final int NODES = 12;
  private static final int SHARDS = 256;

  final Processors processors;
  final ShardMap map =
      ShardMap.even(IntStream.range(0, SHARDS).mapToObj(VirtualCluster::nodesOf).toList());
  private final List<Group> groups = new ArrayList<>();

  VirtualCluster(double slowness, Map<Bytes, VersionedValue> cells) {
    processors = new Processors(NODES, slowness);
    var shares =
        IntStream.range(0, SHARDS).mapToObj(_ -> new HashMap<Bytes, VersionedValue>()).toList();
    cells.forEach(
        (key, versionedValue) -> shares.get(ownerOf(key).shard()).put(key, versionedValue));
    var participantSettings =
        dev.piecewise.store.participant.ParticipantSettings.production(Duration.ofHours(1));
    for (int shard = 0; shard < SHARDS; shard++) {
      var group = new Group(processors, Participant.rowsOf(shares.get(shard)));
      int thread = shard / NODES % Processors.THREADS_IN_A_NODE;
      for (int node : nodesOf(shard)) {
        var participant = new Participant(map, shard, participantSettings);
        processors.add(participant, Shard.at(node, shard), thread, Participant.INTERFACES);
        group.addReplica(node, shard, thread);
      }
      group.elect();
      groups.add(group);
    }
    for (int node = 0; node < NODES; node++) {
      @SuppressWarnings("unchecked") // It is sent only its own messages.
      var fetcher = (Machine<Object>) (Machine<?>) new RecoveryPointFetcher();
      processors.add(
          fetcher, RecoveryPointCheck.FETCHER.at(node), 0, RecoveryPointFetcher.INTERFACES);
      for (int thread = 0; thread < Processors.THREADS_IN_A_NODE; thread++) {
        var address = Store.COORDINATOR.at(node, Integer.toString(thread));
        var coordinator = new Coordinator(map, CoordinatorSettings.production());
        processors.add(coordinator, address, thread, Coordinator.INTERFACES);
      }
    }
  }

  ShardMap.Owner ownerOf(Bytes key) {
    return map.ownerOf(Slots.of(key));
  }

  /** The node falls silent, and after so long its shards have new leaders. */
  void lose(int node, long electionMillis) {
    processors.silence(node);
    processors.after(
        1_000 * electionMillis,
        () -> {
          processors.suspect(node);
          groups.forEach(group -> group.lose(node));
        });
  }

  /** A lost node's shards go to many others. */
  private static List<Integer> nodesOf(int shard) {
    int step = 1 + shard / NODES % 5;
    return List.of(shard % NODES, (shard + step) % NODES, (shard + 2 * step) % NODES);
  }
}
