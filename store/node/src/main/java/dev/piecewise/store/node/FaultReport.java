package dev.piecewise.store.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.Node;
import dev.piecewise.store.contracts.log.Fitness;
import dev.piecewise.store.contracts.placement.FullSlots;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.participant.Participant;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.FullDiskDetector;
import dev.piecewise.store.placement.HealthMonitor;
import dev.piecewise.store.placement.LeadDelay;
import dev.piecewise.store.placement.PlacementDirectory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a node knows of how far faults reach.
 *
 * @param zone its own, or null
 * @param slowness null unless it is slow
 * @param isCold whether it is handed no lead yet, after a start
 * @param inDoubt the oldest attempts on the shards that it leads
 * @param brokenLinks the peers that it reaches only through a relay, each with that relay
 */
public record FaultReport(
    String zone,
    LeadDelay slowness,
    boolean isCold,
    List<Attempt> inDoubt,
    Map<Integer, Integer> brokenLinks,
    Space space) {
  static final FaultReport NONE =
      new FaultReport(
          null, null, false, List.of(), Map.of(), new Space(false, FullSlots.NONE, List.of()));

  private static final int MOST_ATTEMPTS = 200;
  private static final int MOST_KEYS = 10;

  /**
   * One that holds keys on a shard.
   *
   * @param id the client's, or null
   * @param keys the first few
   * @param awaited the slots of the parts whose votes are not known
   */
  public record Attempt(int shard, String id, List<String> keys, List<Integer> awaited) {}

  /**
   * How disks are running out of space.
   *
   * @param diskFull whether its own is nearly full
   * @param fullSlots those for which it refuses writes that add data
   * @param awaitingRoom if it leads the directory: the shards for which no spare node has room
   */
  public record Space(boolean diskFull, FullSlots fullSlots, List<Integer> awaitingRoom) {}

  /** Blocks. Looks for attempts only on these shards. */
  static FaultReport of(Node node, String zone, List<Integer> shards, boolean namesKeys) {
    var slow =
        node.inspect(HealthMonitor.at(node.id()), HealthMonitor.class, HealthMonitor::slowness)
            .exceptionally(_ -> Optional.empty());
    var isCold =
        node.inspect(
                HealthMonitor.at(node.id()),
                HealthMonitor.class,
                it -> it.fitness() == Fitness.COLD)
            .exceptionally(_ -> false);
    var awaitingRoom =
        node.inspect(
                DirectoryProtocol.directoryAt(node.id()),
                PlacementDirectory.class,
                PlacementDirectory::shardsAwaitingRoom)
            .exceptionally(_ -> List.of());
    var space =
        node.inspect(
                FullDiskDetector.at(node.id()),
                FullDiskDetector.class,
                it -> new Space(it.isFull(), it.fullSlots(), List.of()))
            .thenCombine(
                awaitingRoom, (it, waiting) -> new Space(it.diskFull(), it.fullSlots(), waiting))
            .exceptionally(_ -> NONE.space());
    var looks = shards.stream().map(shard -> attemptsOn(shard, node)).toList();
    return new FaultReport(
        zone,
        slow.join().orElse(null),
        isCold.join(),
        looks.stream()
            .flatMap(it -> it.join().stream())
            .limit(MOST_ATTEMPTS)
            .map(it -> namesKeys ? it : new Attempt(it.shard(), null, List.of(), it.awaited()))
            .toList(),
        node.brokenLinks(),
        space.join());
  }

  private static CompletableFuture<List<Attempt>> attemptsOn(int shard, Node node) {
    return node.inspect(
            Shard.at(node.id(), shard), Participant.class, it -> it.oldestInDoubt(MOST_ATTEMPTS))
        .thenApply(
            all ->
                all.stream()
                    .map(
                        it ->
                            new Attempt(
                                shard,
                                it.id().map(Bytes::utf8).orElse(null),
                                it.keys().stream().limit(MOST_KEYS).map(Bytes::utf8).toList(),
                                it.awaited()))
                    .toList())
        .exceptionally(_ -> List.of());
  }
}
