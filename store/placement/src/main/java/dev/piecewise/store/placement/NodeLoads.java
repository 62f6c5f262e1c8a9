package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/**
 * How many replicas and leaders each node will have once the tasks in a topology are done, and so
 * where the next replica should go. The lead of a hot shard counts as several: see {@link
 * ShardWeights}.
 */
final class NodeLoads {
  /**
   * Beyond this, the directory's work counts, and so does that of a node's only lead, since both
   * talk to every other node.
   */
  private static final int FEW_NODES = 16;

  private final Topology topology;
  private final int[] replicas;
  private final int[] leaders;
  private final int[] hotLeaders;
  private final int groupSize;

  /** Whether a free node can take a replica now. */
  private final IntPredicate hasRoom;

  /** Whether a node's disk has the bytes for a replica of a group. */
  private final BiPredicate<Integer, ReplicaGroup> fits;

  /** The group for which a spare is sought, or null if its size does not count. */
  private final ReplicaGroup arriving;

  /** The nodes that may take a replica, the emptiest first, and among those the coolest. */
  private final List<Integer> free;

  /** As if no shard were hot. */
  NodeLoads(Topology topology, IntPredicate usable, int wantedReplicas) {
    this(topology, usable, wantedReplicas, Map.of());
  }

  /** The directory's group is small and idle, so it weighs nothing. */
  NodeLoads(
      Topology topology, IntPredicate usable, int wantedReplicas, Map<Integer, Integer> hotShards) {
    hasRoom = _ -> true;
    fits = (_, _) -> true;
    arriving = null;
    this.topology = topology;
    int nodes = topology.members().size();
    replicas = new int[nodes];
    leaders = new int[nodes];
    hotLeaders = new int[nodes];
    for (ReplicaGroup replicaGroup : topology.groups()) {
      List<Integer> destination = replicaGroup.destination();
      if (replicaGroup.id() != ReplicaGroup.DIRECTORY && !destination.isEmpty()) {
        leaders[destination.getFirst()] += hotShards.getOrDefault(replicaGroup.id(), 1);
        hotLeaders[destination.getFirst()] += hotShards.getOrDefault(replicaGroup.id(), 0);
        for (int node : destination) {
          replicas[node]++;
        }
      }
    }
    long holders =
        topology.members().stream()
            .map(ClusterMember::role)
            .filter(role -> role == ClusterMember.Role.HOLDER || role == ClusterMember.Role.DRAINED)
            .count();
    groupSize = (int) Math.min(wantedReplicas, holders);
    boolean isLarge = holders > FEW_NODES;
    List<Integer> directory =
        topology.group(ReplicaGroup.DIRECTORY).map(ReplicaGroup::destination).orElse(List.of());
    free =
        topology.members().stream()
            .filter(
                clusterMember ->
                    clusterMember.role() == ClusterMember.Role.HOLDER
                        && usable.test(clusterMember.id()))
            .map(ClusterMember::id)
            .sorted(
                Comparator.<Integer>comparingInt(node -> replicas[node])
                    .thenComparingInt(node -> hotLeaders[node])
                    .thenComparing(node -> isLarge && leaders[node] > 0)
                    .thenComparing(node -> isLarge && directory.contains(node)))
            .toList();
  }

  private NodeLoads(
      NodeLoads all,
      List<Integer> free,
      IntPredicate hasRoom,
      BiPredicate<Integer, ReplicaGroup> fits,
      ReplicaGroup arriving) {
    this.free = free;
    this.hasRoom = hasRoom;
    this.fits = fits;
    this.arriving = arriving;
    hotLeaders = all.hotLeaders;
    topology = all.topology;
    replicas = all.replicas;
    leaders = all.leaders;
    groupSize = all.groupSize;
  }

  /** The same loads, with fewer nodes free. */
  NodeLoads only(IntPredicate usable) {
    return new NodeLoads(
        this, free.stream().filter(usable::test).toList(), hasRoom, fits, arriving);
  }

  /**
   * The same loads, where other nodes cannot take one just now. A replica waits for one in a better
   * zone.
   */
  NodeLoads withRoomOn(IntPredicate nodes) {
    return new NodeLoads(this, free, hasRoom.and(nodes), fits, arriving);
  }

  /**
   * The same loads, where a node is no spare {@linkplain #forReplicaOf for a replica} unless so.
   */
  NodeLoads fitting(BiPredicate<Integer, ReplicaGroup> condition) {
    return new NodeLoads(this, free, hasRoom, condition, arriving);
  }

  NodeLoads forReplicaOf(ReplicaGroup group) {
    return new NodeLoads(this, free, hasRoom, fits, group);
  }

  /** How many members each group should have. */
  int groupSize() {
    return groupSize;
  }

  List<Integer> free() {
    return free;
  }

  int replicasOn(int node) {
    return replicas[node];
  }

  int leadersOn(int node) {
    return leaders[node];
  }

  /** The part of {@link #leadersOn} that is from hot shards. */
  int hotLeadersOn(int node) {
    return hotLeaders[node];
  }

  Optional<String> zoneOf(int node) {
    return topology.member(node).orElseThrow().addresses().zone();
  }

  /** How many of some other nodes would fail together with this one. */
  int zoneMatesOf(int node, List<Integer> peers) {
    Optional<String> zone = zoneOf(node);
    return zone.isEmpty() ? 0 : (int) peers.stream().map(this::zoneOf).filter(zone::equals).count();
  }

  /** The emptiest of the free nodes that are not taken, and share a zone with the fewest peers. */
  Optional<Integer> spareBesides(List<Integer> taken, List<Integer> peers) {
    Optional<Integer> best = Optional.empty();
    int fewest = Integer.MAX_VALUE;
    for (int node : free) {
      if (taken.contains(node)) {
        continue;
      }
      int mates = zoneMatesOf(node, peers);
      boolean isBetter = mates < fewest || (mates == fewest && best.isEmpty());
      if (isBetter && (arriving == null || fits.test(node, arriving))) {
        fewest = mates;
        best = Optional.of(node).filter(hasRoom::test);
      }
      if (fewest == 0 && best.isPresent()) {
        break;
      }
    }
    return best;
  }

  /**
   * These members without the removed ones, with a spare in the place of each that may not stay,
   * and then with as many more spares as there are, up to the size of a group. Empty if one that
   * may not stay cannot be replaced, or if no node is left.
   */
  Optional<List<Integer>> mend(List<Integer> listed, IntPredicate mayStay) {
    List<Integer> members = topology.remaining(listed);
    var taken = new ArrayList<>(members);
    var peers = new ArrayList<>(members.stream().filter(mayStay::test).toList());
    var mended = new ArrayList<Integer>();
    for (int place = 0; place < Math.max(groupSize, members.size()); place++) {
      if (place < members.size() && mayStay.test(members.get(place))) {
        mended.add(members.get(place));
        continue;
      }
      Optional<Integer> spare = spareBesides(taken, peers);
      if (spare.isEmpty() && place < members.size()) {
        return Optional.empty();
      }
      spare.ifPresent(taken::add);
      spare.ifPresent(peers::add);
      spare.ifPresent(mended::add);
    }
    return mended.isEmpty() ? Optional.empty() : Optional.of(List.copyOf(mended));
  }
}
