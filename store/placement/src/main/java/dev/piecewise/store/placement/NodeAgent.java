package dev.piecewise.store.placement;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.log.LogExtent;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Makes one node's replicas match the topology, tells the node's machines where the shards are, and
 * passes its clients' requests to the directory.
 *
 * <p>Creating a replica is harmless, so any committed topology is reason enough, whoever passes it
 * on. Erasing is not. After a start the disk may be old, and a late topology from between then and
 * now may omit a replica that has since come back. So a host erases nothing until it is
 * <em>sure</em>: it has a topology that the directory has proven to be the latest since this start.
 * Any later topology that gives it the replica again waits for its {@code ready} before the group
 * counts on it. A shard's surplus replica also stays until the shard is heard to serve, since it
 * may be the last.
 *
 * <p>An old disk may also lack writes, or hold a replica of a group that has left this node. Were
 * its peers' disks old too, they would take each other for the group after a power cut. So a
 * replica is told that it is {@linkplain ReplicaLifecycle.ListedInTopology listed} only once the
 * node has passed its {@link RestartCheck}.
 *
 * <p>No node of another generation reaches this one. But disks may go back unnoticed, together with
 * the witnesses, and a disk of the history that they gave up may turn up later. {@link
 * TopologyTimelines} keep its topology from spreading, and the directory then has it replaced.
 */
public final class NodeAgent implements Machine<Object> {
  /** What a host serves, the main interface first. */
  public static final List<Interface<?>> INTERFACES =
      List.of(Placement.DESK, DirectoryProtocol.HOST, ReplicaLifecycle.LANDLORD, Identity.AGENT);

  /**
   * What a host is told when its node starts.
   *
   * @param seed whom to ask for a topology if it has none: the cluster as it was at some time
   * @param place names its folder and its address, which a copy of its disk does not keep
   * @param readers the node's coordinators
   * @param tables the groups of which the node has ever stored a table
   * @param earlierEnd counts only at the first start on a folder of release 0.2.0 or earlier
   */
  public record Setting(
      Topology seed,
      long place,
      ClusterMember.Addresses addresses,
      List<Ref<ShardMap>> readers,
      List<Ref<Topology>> watchers,
      List<Integer> tables,
      MarkHistory.End earlierEnd) {}

  /**
   * For operators.
   *
   * @param informed whether it has learned a topology no older than its start, and has acted on it
   * @param sure whether the directory has served since its start
   * @param groups those that it has a replica of and should
   * @param start the name of this start, for {@link DirectoryProtocol.Resume}
   * @param problem why it is not informed, if the witnesses' topology is the cause
   */
  public record Status(
      Topology topology,
      boolean informed,
      boolean sure,
      List<Integer> groups,
      DiskVerdict disk,
      long start,
      Optional<String> problem) {}

  private record Tick() {}

  private record Stored(long epoch) {}

  private record Replaced() {}

  private final Setting setting;
  private final PlacementSettings settings;
  private final LocalReplicas localReplicas = new LocalReplicas();
  private final DependencyVerifier dependencyVerifier = new DependencyVerifier();
  private final RollbackDetector rollbackDetector = new RollbackDetector();
  private final DirectoryJoinerDetector joinerDetector = new DirectoryJoinerDetector();

  private Topology topology = Topology.NONE;
  private long durable = Topology.NONE.epoch();
  private long ready = Topology.NONE.epoch();
  private TopologyTimelines topologyTimelines = TopologyTimelines.NONE;
  private Optional<DirectoryProtocol.DiskSpace> space = Optional.empty();

  /** It waits for the next heartbeat, so that the directory's leader gets one packet for both. */
  private Optional<DirectoryProtocol.LoadReport> unsentLoad = Optional.empty();

  private boolean sure;
  private long start;

  /**
   * Whether it has stored the topology of another history, and only waits for its node to restart.
   */
  private boolean replaced;

  private RestartCheck restartCheck;

  /** The epoch of its topology when it passed that check. */
  private long passedAt = Long.MAX_VALUE;

  /** The directory's leader, if it has spoken since the last tick. */
  private int leader = DirectoryProtocol.HEARSAY;

  /** The one that was reported to at the last tick. */
  private int reportedTo = DirectoryProtocol.HEARSAY;

  public NodeAgent(Setting setting, PlacementSettings settings) {

    this.setting = setting;
    this.settings = settings;
  }

  /** Takes the setting anew at each start. */
  public static Blueprint blueprint(
      IntFunction<Setting> settingOfNode, PlacementSettings settings) {

    return new Blueprint(
        INTERFACES, self -> new NodeAgent(settingOfNode.apply(self.node()), settings));
  }

  /** The disk of a node's host in a new cluster. */
  public static Map<Bytes, Object> foundingRows(Topology founding, int node) {
    var rows = new TreeMap<Bytes, Object>();
    DirectoryRows.of(founding).forEach(row -> rows.put(row.key(), row.value()));
    rows.put(DirectoryRows.HELD, LocalReplicas.wantedOn(node, founding));
    rows.put(DirectoryRows.UNUSED, true);
    return rows;
  }

  public Status status() {
    return new Status(
        topology,
        ready >= passedAt,
        sure,
        localReplicas.staying(),
        restartCheck == null ? DiskVerdict.WAITING : restartCheck.verdict(),
        start,
        Optional.ofNullable(restartCheck).flatMap(RestartCheck::problem));
  }

  /** Whether it lacks only what leaders make up for, by bringing all its replicas up to date. */
  public boolean lacksOnlyProofOfDisk() {
    return restartCheck != null && restartCheck.mayElectAsALostLog();
  }

  @Override
  public void start(Context context) {
    List<Disk.Row> rows = context.disk().scan(Bytes.EMPTY, Table.END, Integer.MAX_VALUE);
    start = context.incarnation();
    topology = DirectoryRows.topologyIn(rows, topology);
    topologyTimelines = DirectoryRows.erasIn(rows);
    durable = topology.epoch();
    localReplicas.recover(context);
    restartCheck = new RestartCheck(localReplicas, setting, rows.isEmpty(), topology, context);
    if (!topology.equals(Topology.NONE)) {
      settle(context);
      publish(context);
    }
    report(context);
    tellRemovedNodes(context);
    context.setTimer(new Tick(), settings.tick());
  }

  @Override
  public void receive(Object message, Context context) {
    if (replaced) {
      return;
    }
    switch (message) {
      case DirectoryProtocol.TopologyUpdate topologyUpdate -> hear(topologyUpdate, context);
      case Identity.ToAgent answer -> {
        restartCheck
            .hear(answer, topology, context)
            .ifPresent(changes -> adopt(changes, topologyTimelines, context));
        restartCheck
            .removalOf(context.self().node(), topology)
            .ifPresent(it -> setting.watchers().forEach(watcher -> context.send(watcher, it)));
        settle(context);
      }
      case DirectoryProtocol.TopologyReply reply -> {
        joinerDetector.hear(reply.node());
        hear(reply.news(), context);
      }
      case DirectoryProtocol.TopologyQuery(int node, long known) -> {
        var reply = new DirectoryProtocol.TopologyReply(context.self().node(), hearsay(known));
        context.send(DirectoryProtocol.HOST.at(node), reply);
        if (known > topology.epoch()) {
          askForTopology(node, context);
        }
      }
      case DirectoryProtocol.Resume(long seen, long epoch, List<Integer> absent) -> {
        if (seen == start && epoch <= topology.epoch() && !topology.equals(Topology.NONE)) {
          restartCheck.resume(absent, context);
          settle(context);
        }
      }
      case DirectoryProtocol.Distrust() -> {
        if (!topology.equals(Topology.NONE)) {
          restartCheck.distrust(context);
          settle(context);
        }
      }
      case DirectoryProtocol.NodesLost(List<Integer> nodes) ->
          rollbackDetector.stopWaitingFor(nodes);
      case DirectoryProtocol.ReplaceDirectory(long epoch, List<Integer> members)
          when epoch == topology.epoch()
              && members.stream().allMatch(id -> topology.member(id).isPresent()) -> {
        ReplicaGroup directory =
            topology.group(ReplicaGroup.DIRECTORY).orElseThrow().settledOn(members, false);
        adopt(
            new Topology(epoch + 1, List.of(), List.of(directory.inEpoch(epoch + 1))),
            topologyTimelines,
            context);
      }
      case DirectoryProtocol.OpenDirectory _ when topology.equals(Topology.NONE) ->
          localReplicas.openDirectory(context);
      case DirectoryProtocol.RestoreTopology(Topology founding, List<Disk.Row> rows)
          when topology.equals(Topology.NONE) ->
          adopt(DirectoryRows.topologyIn(rows, founding), DirectoryRows.erasIn(rows), context);
      case DirectoryProtocol.ReplaceDirectory _,
          DirectoryProtocol.OpenDirectory _,
          DirectoryProtocol.RestoreTopology _ -> {}

      case DirectoryProtocol.CatchUp request -> localReplicas.passOn(request, topology, context);
      case DirectoryProtocol.CaughtUp answer -> tell(answer, context);
      case DirectoryProtocol.DiskSpace measured -> space = Optional.of(measured);
      case DirectoryProtocol.LoadReport load -> {
        reportLoad(context);
        unsentLoad = Optional.of(load);
      }
      case Placement.Ask ask -> tell(new DirectoryProtocol.ForwardedRequest(ask), context);
      case DirectoryProtocol.ReachabilityProbe reachabilityProbe
          when reachabilityProbe.route().isEmpty() ->
          tell(reachabilityProbe, context);
      case DirectoryProtocol.ReachabilityProbe reachabilityProbe ->
          context.send(
              DirectoryProtocol.HOST.at(reachabilityProbe.route().getFirst()),
              reachabilityProbe.passedOn());
      case DirectoryProtocol.ForwardedReply(var client, var answer) -> context.send(client, answer);
      case DirectoryProtocol.ShardServing(int shard) -> {
        localReplicas.supersede(shard, topology, context.self().node());
        settle(context);
      }
      case ReplicaLifecycle.RollbackStored(int group) ->
          localReplicas.forgetRollback(group, context);
      case ReplicaLifecycle.HistoryDiverged(int group) ->
          localReplicas.dismiss(group, true, context);
      case ReplicaLifecycle.DependenciesUnverified(int group, List<LogDependency> dependencies) ->
          dependencyVerifier.await(group, dependencies, context);
      case DirectoryProtocol.HeldPosition(LogDependency place, int node) ->
          dependencyVerifier.hear(place, node, topology);
      case DirectoryProtocol.VerifyDependency(LogDependency origin, int node) -> {
        if (localReplicas.isStaying(origin.shard())) {
          context.send(
              Log.REPLICA.at(context.self().node(), ReplicaGroup.nameOf(origin.shard())),
              new Log.VerifyDependency(origin, node));
        }
      }
      case ReplicaLifecycle.RollbackCheckNeeded(LogExtent logExtent) ->
          rollbackDetector.await(logExtent, topology, context);
      case ReplicaLifecycle.DeferredCheckNeeded(LogExtent logExtent, var unchecked) ->
          rollbackDetector.awaitDeferred(logExtent, unchecked, topology, context);
      case DirectoryProtocol.RollbackCheckReply rollbackCheckReply ->
          rollbackDetector.hear(rollbackCheckReply, context);
      case DirectoryProtocol.IndirectRollbackCheck(var rollbackCheck, int silent) ->
          rollbackDetector.passOn(rollbackCheck, silent, context);
      case DirectoryProtocol.RollbackCheck check -> {
        if (check.among().isEmpty()) {
          rollbackDetector.hurry(topology, context);
        }
        var question = new RecoveryPointCheck.Invalidate(check.ends(), check.node(), check.round());
        localReplicas.staying().stream()
            .filter(check::asks)
            .forEach(
                shard ->
                    context.send(RecoveryPointCheck.at(context.self().node(), shard), question));
      }
      case ReplicaLifecycle.Left(int group) -> {
        dependencyVerifier.forget(group);
        rollbackDetector.forget(group);
        localReplicas.left(group, topology, context);
        settle(context);
        report(context);
      }
      default -> throw new UnexpectedInput("a host does not take " + message);
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    switch (reminder) {
      case Replaced() -> setting.watchers().forEach(watcher -> context.send(watcher, topology));
      case Stored _, Tick _, RestartCheck.Stored _ when replaced -> {}
      case DependencyVerifier.Round() -> dependencyVerifier.round(topology, context);
      case RollbackDetector.Count() -> rollbackDetector.count(topology, context);
      case Stored(long epoch) -> {
        durable = epoch;
        settle(context);
        report(context);
      }
      case RestartCheck.Stored() -> {
        restartCheck.onStored(context);
        settle(context);
        report(context);
      }
      case Tick() -> {
        reportedTo = leader;
        leader = DirectoryProtocol.HEARSAY;
        restartCheck.tick(topology).ifPresent(it -> adopt(it, topologyTimelines, context));
        report(context);
        reportLoad(context);
        tellRemovedNodes(context);

        if (directory().contains(context.self().node())) {
          restartCheck.watchDirectory(reportedTo == DirectoryProtocol.HEARSAY, context);
        }
        if (reportedTo == DirectoryProtocol.HEARSAY) {
          askAround(context);
        }
        watchDirectoryJoiner(context);
        context.setTimer(reminder, settings.tick());
      }
      default -> Machine.super.remind(reminder, context);
    }
  }

  private void hear(DirectoryProtocol.TopologyUpdate topologyUpdate, Context context) {
    boolean isFresh = topologyUpdate.freshFor().equals(Optional.of(context.incarnation()));
    boolean overrules =
        isFresh
            && topologyUpdate.isWhole()
            && !topologyUpdate.eras().yieldsTo(topologyTimelines, topology);
    boolean isLater = topology.epoch() < topologyUpdate.changes().epoch();
    if (isLater || !topologyTimelines.equals(topologyUpdate.eras())) {
      Topology changes = topologyUpdate.changes().since(topology.epoch());
      Topology theirs = topology.with(changes);
      // Otherwise the news leaves a gap, or comes from a cluster whose history has diverged.
      boolean follows =
          theirs.epoch() >= topology.epoch()
              && theirs.fingerprint() == topologyUpdate.fingerprint();
      if (follows
          && (overrules
              ? topologyUpdate.changes().descendsFrom(topology)
              : topologyTimelines.yieldsTo(topologyUpdate.eras(), theirs))) {
        adopt(changes, topologyUpdate.eras(), context);
      } else if (overrules) {
        replace(topologyUpdate, context);
        return;
      }
    }
    int self = context.self().node();
    if (topologyUpdate.isWhole()
        && topologyUpdate.changes().isRemoved(self)
        && !topology.isRemoved(self)
        && topologyTimelines.yieldsTo(topologyUpdate.eras(), topologyUpdate.changes())) {
      // It has gone on from an old disk by itself. The watchers stop the node.
      setting.watchers().forEach(watcher -> context.send(watcher, topologyUpdate.changes()));
    }
    boolean caughtUp =
        topologyTimelines.includes(topologyUpdate.eras())
            && (topology.epoch() > topologyUpdate.changes().epoch()
                || topology.fingerprint() == topologyUpdate.fingerprint());
    if (!sure && caughtUp && isFresh) {
      sure = true;
      restartCheck.onSure(context);
      settle(context);
    }
    if (topologyUpdate.leader() != DirectoryProtocol.HEARSAY) {
      leader = topologyUpdate.leader();
      if (topologyUpdate.changes().epoch() < topology.epoch()
          || !topologyTimelines.equals(topologyUpdate.eras())) {
        var fullTopology =
            new DirectoryProtocol.FullTopology(
                self, context.incarnation(), topology, topologyTimelines);
        context.send(DirectoryProtocol.directoryAt(leader), fullTopology);
      }
      if (reportedTo != leader) {
        reportedTo = leader;
        report(context);
      }
    }
  }

  private boolean hasPassed() {
    return passedAt != Long.MAX_VALUE;
  }

  private void adopt(Topology changes, TopologyTimelines itsEras, Context context) {
    topology = topology.with(changes);
    var rows = new ArrayList<>(DirectoryRows.of(changes));
    if (!itsEras.equals(topologyTimelines)) {
      topologyTimelines = itsEras;
      rows.add(new Disk.Put(DirectoryRows.ERAS, topologyTimelines));
    }
    rows.add(localReplicas.reserve(topology, context.self().node()));
    context.disk().write(rows);
    context.disk().sync(new Stored(topology.epoch()));
    publish(context);
  }

  /** Its node's machines may hold routes of the old topology, so the watchers restart the node. */
  private void replace(DirectoryProtocol.TopologyUpdate whole, Context context) {
    context.mark("chart of an abandoned history replaced");
    replaced = true;
    topology = whole.changes();
    var rows = new ArrayList<>(DirectoryRows.erasure());
    rows.add(localReplicas.abandonNamesakes(topology));
    rows.addAll(DirectoryRows.of(topology));
    rows.add(new Disk.Put(DirectoryRows.ERAS, whole.eras()));
    rows.add(localReplicas.reserve(topology, context.self().node()));
    context.disk().write(rows);
    context.disk().sync(new Replaced());
  }

  private void publish(Context context) {
    ShardMap map = topology.map();
    setting.watchers().forEach(watcher -> context.send(watcher, topology));
    setting.readers().forEach(reader -> context.send(reader, map));
    localReplicas.route(map, context);
  }

  /**
   * Acts only on a durable topology, so that a replica which has run is restarted after a crash.
   */
  private void settle(Context context) {
    if (durable != topology.epoch() || topology.equals(Topology.NONE)) {
      return;
    }
    if (localReplicas.admit(topology, context)) {
      ready = durable;
    }
    localReplicas.setDeadDirectoryJoiner(joinerDetector.deadIn(topology, context.self().node()));
    localReplicas.tellOfRollback(context);
    restartCheck.trustSince().ifPresent(since -> localReplicas.tellOfTrust(since, context));
    restartCheck.onTopology(topology);
    if (!hasPassed() && restartCheck.hasPassed()) {
      passedAt = topology.epoch();
    }
    if (hasPassed() || restartCheck.mayElectAsALostLog()) {
      localReplicas.tellOfDoubt(!hasPassed(), context);
      localReplicas.list(topology, _ -> true, context);
    } else if (restartCheck.mayElectOnlyTheDirectory(topology)) {
      localReplicas.list(topology, group -> group == ReplicaGroup.DIRECTORY, context);
    }
    if (sure) {
      localReplicas.evict(topology, context);
    }
  }

  /** A node whose disk hangs keeps silent, so that it is replaced as if it were dead. */
  private void report(Context context) {
    if (context.isDiskHung()) {
      return;
    }
    if (!topology.equals(Topology.NONE) && !topology.isRecovered()) {
      List<Integer> strays =
          setting.tables().stream().filter(id -> topology.group(id).isEmpty()).toList();
      if (!strays.isEmpty()) {
        tell(new DirectoryProtocol.StrayTables(strays), context);
      }
    }
    Optional<Long> unsure = sure ? Optional.empty() : Optional.of(context.incarnation());
    int self = context.self().node();

    List<Integer> kept = localReplicas.kept(topology, self);
    boolean hasMoved =
        topology
            .member(self)
            .filter(it -> it.epoch() == ShardMap.FOUNDING)
            .filter(it -> !it.addresses().equals(setting.addresses()))
            .isPresent();
    tell(
        new DirectoryProtocol.Heartbeat(
            self, setting.addresses(), topology.epoch(), ready, unsure, kept, space, hasMoved),
        context);
  }

  private void reportLoad(Context context) {
    unsentLoad.ifPresent(load -> tell(load, context));
    unsentLoad = Optional.empty();
  }

  /**
   * A removed node may boot from an old disk on which it knows only other removed nodes, and would
   * then take the silence for a power cut. Every node tells it, since it may reach only one.
   */
  private void tellRemovedNodes(Context context) {
    for (int node : topology.removedAtTheirOwnAddress()) {
      if (node != context.self().node()) {
        context.send(DirectoryProtocol.HOST.at(node), hearsay(Topology.NONE.epoch()));
      }
    }
  }

  private void watchDirectoryJoiner(Context context) {
    int self = context.self().node();
    joinerDetector.tick(reportedTo == DirectoryProtocol.HEARSAY, topology, self);
    joinerDetector.suspect().ifPresent(joiner -> askForTopology(joiner, context));
    if (!joinerDetector.deadIn(topology, self).equals(localReplicas.deadDirectoryJoiner())) {
      settle(context);
    }
  }

  private void askAround(Context context) {
    int self = context.self().node();
    int nodes = nodes();
    if (nodes > 1) {
      int other = (self + 1 + context.choose(nodes - 1)) % nodes;
      askForTopology(other, context);
    }
  }

  private void askForTopology(int node, Context context) {
    context.send(
        DirectoryProtocol.HOST.at(node),
        new DirectoryProtocol.TopologyQuery(context.self().node(), topology.epoch()));
  }

  private int nodes() {
    return Math.max(topology.members().size(), setting.seed().members().size());
  }

  private DirectoryProtocol.TopologyUpdate hearsay(long known) {
    return new DirectoryProtocol.TopologyUpdate(
        topology.fingerprint(),
        topology.since(known),
        DirectoryProtocol.HEARSAY,
        Optional.empty(),
        topologyTimelines);
  }

  private List<Integer> directory() {
    Topology best = topology.equals(Topology.NONE) ? setting.seed() : topology;
    return best.group(ReplicaGroup.DIRECTORY).orElseThrow().hosts();
  }

  private void tell(DirectoryProtocol.ToDirectory message, Context context) {
    List<Integer> nodes =
        reportedTo == DirectoryProtocol.HEARSAY ? directory() : List.of(reportedTo);
    nodes.forEach(node -> context.send(DirectoryProtocol.directoryAt(node), message));
  }
}
