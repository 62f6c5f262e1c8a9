package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The replicas on a host's node, by group. Each of the first three sets holds the next. */
final class LocalReplicas {
  /** Stored: those that may have something on disk. */
  private final TreeSet<Integer> held = new TreeSet<>();

  private final TreeSet<Integer> running = new TreeSet<>();
  private final TreeSet<Integer> leaving = new TreeSet<>();

  /** Those surplus ones whose shards have since been heard to serve on other nodes. */
  private final TreeSet<Integer> superseded = new TreeSet<>();

  /** Stored: those that are of an abandoned history, whose ids the cluster has given to others. */
  private final TreeSet<Integer> namesakes = new TreeSet<>();

  /** Those that were held when the node started, and have not been erased since. */
  private final TreeSet<Integer> found = new TreeSet<>();

  /** Stored: those whose disks have gone back, until each has stored that itself. */
  private final TreeSet<Integer> rolledBack = new TreeSet<>();

  /** Those of them that have been told. */
  private final TreeSet<Integer> toldOfRollback = new TreeSet<>();

  /** What those running ones that are listed were last told. */
  private final TreeMap<Integer, ReplicaLifecycle.ListedInTopology> listed = new TreeMap<>();

  private final TreeSet<Integer> doubted = new TreeSet<>();

  /** The running ones that have been told since when the disk has lost nothing. */
  private final TreeSet<Integer> toldOfTrust = new TreeSet<>();

  /** See {@link DirectoryJoinerDetector}. */
  private Optional<Integer> deadDirectoryJoiner = Optional.empty();

  /** Those that it should lead come first, so that they are dealt evenly to its threads. */
  static List<Integer> wantedOn(int node, Topology topology) {
    return topology.groups().stream()
        .filter(replicaGroup -> replicaGroup.hosts().contains(node))
        .sorted(
            Comparator.comparing(
                    (ReplicaGroup replicaGroup) -> replicaGroup.id() == ReplicaGroup.DIRECTORY)
                .thenComparing(replicaGroup -> replicaGroup.hosts().indexOf(node)))
        .map(ReplicaGroup::id)
        .toList();
  }

  List<Integer> staying() {
    return running.stream().filter(this::isStaying).toList();
  }

  boolean isStaying(int group) {
    return running.contains(group) && !leaving.contains(group);
  }

  void recover(Context context) {
    if (context.disk().get(DirectoryRows.HELD) instanceof List<?> stored) {
      stored.forEach(group -> held.add((Integer) group));
    }
    if (context.disk().get(DirectoryRows.NAMESAKES) instanceof List<?> stored) {
      stored.forEach(group -> namesakes.add((Integer) group));
    }
    if (context.disk().get(DirectoryRows.ROLLED_BACK) instanceof List<?> stored) {
      stored.forEach(group -> rolledBack.add((Integer) group));
    }
    found.addAll(held);
  }

  /** The row to store along with the verdict that the disk is old. */
  Disk.Put markRolledBack() {
    rolledBack.addAll(found);
    return rolledBackRow();
  }

  /** Must come before {@link #list}, so that no replica counts on a disk that has gone back. */
  void tellOfRollback(Context context) {
    for (int group : rolledBack) {
      if (isStaying(group) && toldOfRollback.add(group)) {
        context.send(tenant(group, context), new ReplicaLifecycle.DiskRolledBack());
      }
    }
  }

  /** Must come before {@link #list} too, and after {@link #tellOfRollback}. */
  void tellOfDoubt(boolean isInDoubt, Context context) {
    doubted.removeIf(group -> !isStaying(group));
    for (int group : staying()) {
      if (isInDoubt ? doubted.add(group) : doubted.remove(group)) {
        context.send(tenant(group, context), new ReplicaLifecycle.DiskInDoubt(isInDoubt));
      }
    }
  }

  void tellOfTrust(long since, Context context) {
    for (int group : staying()) {
      if (toldOfTrust.add(group)) {
        context.send(tenant(group, context), new ReplicaLifecycle.TrustSince(since));
      }
    }
  }

  /** Passes an operator's word on, but to none whose disk is known to have gone back. */
  void vouch(List<Integer> absent, Context context) {
    for (int group : staying()) {
      if (!rolledBack.contains(group)) {
        context.send(tenant(group, context), new ReplicaLifecycle.DiskVouched(absent));
      }
    }
  }

  /** The replica has stored its rollback, or has been erased. */
  void forgetRollback(int group, Context context) {
    toldOfRollback.remove(group);
    if (rolledBack.remove(group)) {
      context.disk().write(List.of(rolledBackRow()));
    }
  }

  /**
   * The row to store along with the topology of another history. A group that is being founded
   * there has no history of its own yet, and so would elect a replica that merely has its id.
   */
  Disk.Put abandonNamesakes(Topology topology) {
    held.stream().filter(id -> isFounding(id, topology)).forEach(namesakes::add);
    return namesakesRow();
  }

  private static boolean isFounding(int id, Topology topology) {
    return topology.group(id).flatMap(ReplicaGroup::task).orElse(null)
        instanceof ReplicaGroup.Bootstrapping;
  }

  /** The row to store along with a new topology. */
  Disk.Put reserve(Topology topology, int node) {
    List<Integer> wanted = wantedOn(node, topology);
    held.addAll(wanted);
    wanted.forEach(superseded::remove);
    return row();
  }

  /**
   * Starts every replica that is held, even one that seems to be surplus, since the topology may be
   * old. Returns false if one that is wanted must first finish leaving.
   */
  boolean admit(Topology topology, Context context) {
    List<Integer> wanted = wantedOn(context.self().node(), topology);
    for (int id : Stream.concat(wanted.stream(), held.stream()).toList()) {
      if (running.add(id)) {
        Ref<ReplicaLifecycle.Notice> tenant =
            context.create(ReplicaLifecycle.TENANT, ReplicaGroup.nameOf(id));
        context.send(tenant, new ReplicaLifecycle.ShardMapUpdate(topology.map()));
        if (namesakes.contains(id)) {
          dismiss(id, true, context);
        } else if (isFounding(id, topology)) {
          context.send(
              tenant, new ReplicaLifecycle.Bootstrap(topology.group(id).orElseThrow().members()));
        }
      }
    }
    return wanted.stream().noneMatch(leaving::contains);
  }

  /** The replica is not listed, so it counts for nothing. If it is surplus, it is evicted later. */
  void openDirectory(Context context) {
    held.add(ReplicaGroup.DIRECTORY);
    if (running.add(ReplicaGroup.DIRECTORY)) {
      context.create(ReplicaLifecycle.TENANT, ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY));
    }
  }

  /**
   * Tells the replicas of these groups that the topology lists them, so that they count in
   * elections.
   */
  void list(Topology topology, IntPredicate groups, Context context) {
    for (int id : wantedOn(context.self().node(), topology)) {
      ReplicaGroup replicaGroup = topology.group(id).orElseThrow();
      ReplicaLifecycle.ListedInTopology listing = listingOf(replicaGroup, topology);
      if (groups.test(id) && !leaving.contains(id) && !listing.equals(listed.put(id, listing))) {
        context.send(tenant(id, context), listing);
      }
    }
  }

  Optional<Integer> deadDirectoryJoiner() {
    return deadDirectoryJoiner;
  }

  /** Takes effect when the directory's replica is next listed. */
  void setDeadDirectoryJoiner(Optional<Integer> joiner) {
    deadDirectoryJoiner = joiner;
  }

  private ReplicaLifecycle.ListedInTopology listingOf(ReplicaGroup group, Topology topology) {
    var electors = new ArrayList<>(topology.remaining(group.electors()));
    if (group.id() == ReplicaGroup.DIRECTORY) {
      electors.removeAll(deadDirectoryJoiner.stream().toList());
    }
    return new ReplicaLifecycle.ListedInTopology(
        group.membersEpoch(), electors, group.departures());
  }

  /** A request that the topology has overtaken is dropped. */
  void passOn(DirectoryProtocol.CatchUp request, Topology topology, Context context) {
    topology
        .group(request.group())
        .filter(it -> it.epoch() == request.epoch() && it.isCopying() && isStaying(it.id()))
        .map(it -> new ReplicaLifecycle.CatchUp(it.destination(), it.epoch()))
        .ifPresent(notice -> context.send(tenant(request.group(), context), notice));
  }

  void evict(Topology topology, Context context) {
    List<Integer> wanted = wantedOn(context.self().node(), topology);
    List<Integer> kept = kept(topology, context.self().node());
    for (int group : running) {
      if (!wanted.contains(group) && !kept.contains(group)) {
        dismiss(group, topology.group(group).isEmpty(), context);
      }
    }
  }

  /** The surplus replicas of shards that may have lost all others, as far as this node knows. */
  List<Integer> kept(Topology topology, int node) {
    return topology.shards().stream()
        .filter(shard -> !shard.hosts().contains(node))
        .map(ReplicaGroup::id)
        .filter(id -> running.contains(id) && !leaving.contains(id) && !superseded.contains(id))
        .toList();
  }

  void supersede(int shard, Topology topology, int node) {
    if (kept(topology, node).contains(shard)) {
      superseded.add(shard);
    }
  }

  void dismiss(int group, boolean abandoned, Context context) {
    if (leaving.add(group)) {
      context.send(tenant(group, context), new ReplicaLifecycle.Leave(abandoned));
    }
  }

  void left(int group, Topology topology, Context context) {
    Require.ofSender(leaving.remove(group), "a tenant leaves only when it is told to");
    running.remove(group);
    listed.remove(group);
    toldOfTrust.remove(group);
    superseded.remove(group);
    found.remove(group);
    forgetRollback(group, context);
    if (namesakes.remove(group)) {
      context.disk().write(List.of(namesakesRow()));
    }
    if (wantedOn(context.self().node(), topology).contains(group)) {
      context.mark("replica wanted again while leaving");
    } else {
      held.remove(group);
      context.disk().write(List.of(row()));
    }
    context.mark("replica erased");
  }

  void route(ShardMap map, Context context) {
    staying()
        .forEach(
            group ->
                context.send(tenant(group, context), new ReplicaLifecycle.ShardMapUpdate(map)));
  }

  private Disk.Put row() {
    return new Disk.Put(DirectoryRows.HELD, List.copyOf(held));
  }

  private Disk.Put rolledBackRow() {
    return new Disk.Put(DirectoryRows.ROLLED_BACK, List.copyOf(rolledBack));
  }

  private Disk.Put namesakesRow() {
    return new Disk.Put(DirectoryRows.NAMESAKES, List.copyOf(namesakes));
  }

  private static Ref<ReplicaLifecycle.Notice> tenant(int group, Context context) {
    return ReplicaLifecycle.TENANT.at(context.self().node(), ReplicaGroup.nameOf(group));
  }
}
