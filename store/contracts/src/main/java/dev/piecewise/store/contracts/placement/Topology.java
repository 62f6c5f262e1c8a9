package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The cluster's nodes and groups, as the directory has logged them. Each change makes a topology
 * with the next epoch, and stamps that on the entries which it touches. No entry is ever removed,
 * so those above an epoch are all that a holder of that epoch lacks.
 *
 * @param members in order of id
 * @param groups in order of id
 * @param settings empty in a part that leaves them as they are, and if the cluster never had any
 * @param users likewise
 */
public record Topology(
    long epoch,
    List<ClusterMember> members,
    List<ReplicaGroup> groups,
    Optional<ClusterSettings> settings,
    Optional<UserList> users) {
  /** What a node knows that has lost its disk. */
  public static final Topology NONE = new Topology(ShardMap.FOUNDING - 1, List.of(), List.of());

  /** By each recovery: far more changes than every surviving node can have missed. */
  public static final long EPOCHS_SKIPPED = 1 << 20;

  public Topology {
    members = List.copyOf(members);
    groups = List.copyOf(groups);
  }

  public Topology(long epoch, List<ClusterMember> members, List<ReplicaGroup> groups) {
    this(epoch, members, groups, Optional.empty(), Optional.empty());
  }

  /** A new cluster's topology. */
  public static Topology founding(
      List<ClusterMember> members, List<Integer> directory, ShardMap map) {
    var groups = new ArrayList<ReplicaGroup>();
    groups.add(founder(ReplicaGroup.DIRECTORY, Optional.empty(), directory));
    for (ShardMap.Range range : map.ranges()) {
      var ownedSlots =
          new ReplicaGroup.OwnedSlots(range.slots(), ReplicaGroup.NO_PARENT, ShardMap.FOUNDING);
      groups.add(founder(range.owner().shard(), Optional.of(ownedSlots), range.owner().nodes()));
    }
    return NONE.with(new Topology(ShardMap.FOUNDING, members, groups));
  }

  private static ReplicaGroup founder(
      int id, Optional<ReplicaGroup.OwnedSlots> share, List<Integer> nodes) {
    return new ReplicaGroup(
        id, ShardMap.FOUNDING, share, nodes, ShardMap.FOUNDING, false, Optional.empty());
  }

  /** This founding topology of a restored cluster, after the change that sets its guards. */
  public Topology withFoundingGuards(List<String> guards) {
    return guards.isEmpty()
        ? this
        : new Topology(
            epoch + 1,
            members,
            groups,
            settings,
            Optional.of(UserList.NONE.withGuards(guards, epoch + 1)));
  }

  /** Only in a whole topology, where ids have no gaps. */
  public Optional<ClusterMember> member(int id) {
    return id >= 0 && id < members.size() ? Optional.of(members.get(id)) : Optional.empty();
  }

  /** Whether an operator has run a recovery. */
  public boolean isRecovered() {
    return epoch >= EPOCHS_SKIPPED;
  }

  public boolean isRemoved(int node) {
    return member(node)
        .filter(clusterMember -> clusterMember.role() == ClusterMember.Role.REMOVED)
        .isPresent();
  }

  /** The removed nodes whose peer address no present node has taken over. */
  public List<Integer> removedAtTheirOwnAddress() {
    Set<String> taken =
        members.stream()
            .filter(clusterMember -> clusterMember.role() != ClusterMember.Role.REMOVED)
            .map(clusterMember -> clusterMember.addresses().peer())
            .collect(Collectors.toSet());
    return members.stream()
        .filter(clusterMember -> !taken.contains(clusterMember.addresses().peer()))
        .map(ClusterMember::id)
        .toList();
  }

  /** These nodes, less the removed ones. */
  public List<Integer> remaining(List<Integer> nodes) {
    return nodes.stream().filter(node -> !isRemoved(node)).toList();
  }

  /** Whether any group needs a replica on this node. */
  public boolean hasReplicasOn(int node) {
    return groups.stream().anyMatch(replicaGroup -> replicaGroup.hosts().contains(node));
  }

  public Optional<ReplicaGroup> group(int id) {
    return groups.stream().filter(replicaGroup -> replicaGroup.id() == id).findFirst();
  }

  /**
   * The id of a shard's next child. It differs from its parent's by a multiple of the number of
   * founding shards, so any shard's name says which of those it descends from.
   */
  public int nextChildOf(int parent) {
    return nextChildOf(parent, parent);
  }

  /** The first id from this one up that is unused, and fits a child of that shard. */
  public int nextChildOf(int parent, int least) {
    int step = founders();
    Set<Integer> used = groups.stream().map(ReplicaGroup::id).collect(Collectors.toSet());
    int child = least + Math.floorMod(parent - least, step);
    while (used.contains(child)) {
      child += step;
    }
    return child;
  }

  /** Whether this id is unused, and fits a child of that shard. */
  public boolean isFreeForChildOf(int parent, int id) {
    return id >= 0 && (id - parent) % founders() == 0 && group(id).isEmpty();
  }

  private int founders() {
    return (int)
        shards().stream().filter(it -> it.share().get().parent() == ReplicaGroup.NO_PARENT).count();
  }

  /** The groups that own slots. */
  public List<ReplicaGroup> shards() {
    return groups.stream().filter(replicaGroup -> replicaGroup.share().isPresent()).toList();
  }

  /** How many moves and splits are under way. */
  public int tasks() {
    return (int) groups.stream().filter(replicaGroup -> replicaGroup.task().isPresent()).count();
  }

  /** The ids of the groups that are being moved, split or founded. */
  public Set<Integer> changing() {
    var ids = new TreeSet<Integer>();
    for (ReplicaGroup replicaGroup : groups) {
      replicaGroup.task().ifPresent(_ -> ids.add(replicaGroup.id()));
      if (replicaGroup.task().orElse(null) instanceof ReplicaGroup.Birth birth) {
        ids.add(birth.parent());
      }
    }
    return ids;
  }

  public ShardMap map() {
    var ranges = new ArrayList<ShardMap.Range>();
    for (ReplicaGroup shard : shards()) {
      ReplicaGroup.OwnedSlots ownedSlots = shard.share().orElseThrow();
      ranges.add(new ShardMap.Range(ownedSlots.slots(), ownerOf(shard), ownedSlots.since()));
    }
    ranges.sort(Comparator.comparing(ShardMap.Range::first));
    return new ShardMap(ranges);
  }

  /** Without the nodes that were declared lost, whose removal therefore raises the epoch. */
  private ShardMap.Owner ownerOf(ReplicaGroup shard) {
    List<Integer> left = remaining(shard.hosts());
    if (left.isEmpty()) {
      return shard.owner();
    }
    long changed =
        shard.hosts().stream()
            .filter(this::isRemoved)
            .map(node -> members.get(node).epoch())
            .reduce(shard.epoch(), Math::max);
    return new ShardMap.Owner(shard.id(), left, changed);
  }

  /** The part of this topology that changed after an epoch. */
  public Topology since(long known) {
    return new Topology(
        epoch,
        members.stream().filter(clusterMember -> clusterMember.epoch() > known).toList(),
        groups.stream().filter(replicaGroup -> replicaGroup.epoch() > known).toList(),
        settings.filter(it -> it.epoch() > known),
        users.filter(it -> it.epoch() > known));
  }

  /** This topology, brought up to date by the part of a later one that it lacks. */
  public Topology with(Topology later) {
    return new Topology(
        later.epoch,
        overlay(members, later.members, ClusterMember::id),
        overlay(groups, later.groups, ReplicaGroup::id),
        later.settings.or(() -> settings),
        later.users.or(() -> users));
  }

  /**
   * A hash of a whole topology. Two topologies with one epoch differ in it if their histories have
   * diverged, or if one was put together from parts with a gap between them.
   */
  public long fingerprint() {
    long hash = epoch;
    // Only some nodes have stored the founding entry.
    if (settings.isPresent() && settings.get().epoch() > ShardMap.FOUNDING) {
      hash = mix(hash, settings.get().epoch());
    }
    if (users.isPresent()) {
      hash = mix(hash, -users.get().epoch());
    }
    for (ClusterMember clusterMember : members) {
      hash = mix(mix(hash, clusterMember.id()), clusterMember.epoch());
    }
    for (ReplicaGroup replicaGroup : groups) {
      hash =
          mix(
              mix(mix(hash, replicaGroup.id()), replicaGroup.epoch()),
              replicaGroup.hosts().hashCode());
    }
    return hash;
  }

  private static long mix(long hash, long value) {
    return Long.rotateLeft((hash + value + 1) * 0x9E3779B97F4A7C15L, 29);
  }

  /**
   * Whether this whole topology can have come from an earlier one by the changes that it shows. The
   * founding entries are not compared in full, since descriptions may differ in their addresses.
   */
  public boolean descendsFrom(Topology earlier) {
    Topology rebuilt = earlier.with(since(earlier.epoch));
    Set<Integer> shards = shards().stream().map(ReplicaGroup::id).collect(Collectors.toSet());
    return rebuilt.fingerprint() == fingerprint()
        && rebuilt.since(ShardMap.FOUNDING).equals(since(ShardMap.FOUNDING))
        && earlier.shards().stream().map(ReplicaGroup::id).allMatch(shards::contains);
  }

  private static <T> List<T> overlay(List<T> old, List<T> news, Function<T, Integer> id) {
    var byId = new TreeMap<Integer, T>();
    old.forEach(entry -> byId.put(id.apply(entry), entry));
    news.forEach(entry -> byId.put(id.apply(entry), entry));
    return List.copyOf(byId.values());
  }
}
