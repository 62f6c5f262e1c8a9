package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.model.AnyOperator;
import dev.piecewise.store.contracts.placement.model.IdentityModel.Witnesses;
import dev.piecewise.store.contracts.placement.model.PlacementPieces;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.contracts.shard.model.ShardPieces;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.contracts.table.model.TablePieces;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.MarkHistory;
import dev.piecewise.store.placement.NodeAgent;
import dev.piecewise.store.placement.PlacementDirectory;
import dev.piecewise.store.placement.PlacementSettings;
import dev.piecewise.store.placement.ReplicaSupervisor;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A small cluster for a check, and the pieces of placement on it.
 *
 * @param founding the cluster as it is founded
 * @param replicas how many a group should have, once there are enough nodes
 * @param spares how many more nodes run, with empty disks, and may join
 */
public record PlacementScenario(Topology founding, int replicas, int spares, Witnesses witnesses) {

  /** The checker fires timers at any time, so their lengths mean nothing here. */
  private static final Duration ANY = Duration.ofSeconds(1);

  /** Two shards of two replicas on three nodes, so that every move leaves one behind. */
  public static final PlacementScenario SMALL =
      of(3, List.of(0, 1), List.of(List.of(0, 1), List.of(1, 2)));

  /** Takes a node for dead after a few ticks, and balances at once. */
  public static final PlacementSettings.Patience RESTLESS =
      new PlacementSettings.Patience(2, 3, Optional.of(0));

  /** Moves only what it is asked to, unless a run is very unfair to a node. */
  public static final PlacementSettings.Patience CALM =
      new PlacementSettings.Patience(12, 12, Optional.empty());

  public PlacementScenario(Topology founding, int replicas, int spares) {
    this(founding, replicas, spares, Witnesses.FALLIBLE);
  }

  public static PlacementScenario of(
      int nodes, List<Integer> directory, List<List<Integer>> shards) {
    List<ClusterMember> members =
        IntStream.range(0, nodes)
            .mapToObj(
                id ->
                    new ClusterMember(
                        id, ShardMap.FOUNDING, addressesOf(id), ClusterMember.Role.HOLDER))
            .toList();
    return new PlacementScenario(
        Topology.founding(members, directory, ShardMap.even(shards)), shards.getFirst().size(), 0);
  }

  /** The same cluster, where each node is in the zone of its letter. */
  public PlacementScenario inZones(String letters) {
    List<ClusterMember> members =
        founding.members().stream()
            .map(
                it ->
                    new ClusterMember(
                        it.id(),
                        it.epoch(),
                        new ClusterMember.Addresses(
                            it.addresses().client(),
                            it.addresses().peer(),
                            Optional.of(letters.substring(it.id(), it.id() + 1))),
                        it.role()))
            .toList();
    return new PlacementScenario(
        founding.with(new Topology(founding.epoch(), members, List.of())),
        replicas,
        spares,
        witnesses);
  }

  PlacementScenario growingTo(int wantedReplicas) {
    return new PlacementScenario(founding, wantedReplicas, 1);
  }

  public PlacementScenario witnessedBy(Witnesses others) {
    return new PlacementScenario(founding, replicas, spares, others);
  }

  /** The model of the witnesses, which placement needs beside it. */
  public Piece witness() {
    return PlacementPieces.witnesses(nodes(), witnesses);
  }

  public static ClusterMember.Addresses addressesOf(int node) {
    return new ClusterMember.Addresses("client " + node, "peer " + node);
  }

  public List<Integer> nodes() {
    return IntStream.range(0, founding.members().size() + spares).boxed().toList();
  }

  /** Real hosts and directories. The table's model does not know who has been created. */
  public Piece placement(PlacementSettings.Patience patience) {
    Piece piece = hosts(patience, _ -> List.of());
    for (int node : nodes()) {
      piece = piece.start(DirectoryProtocol.directoryAt(node));
    }
    return piece;
  }

  /**
   * The same with real supervisors, which create all else. Hosts tell these readers of each map.
   */
  public Piece placementWithTenants(
      PlacementSettings.Patience patience, IntFunction<List<Ref<ShardMap>>> readers) {
    Piece piece = hosts(patience, readers).bind(ReplicaSupervisor.blueprint());
    for (int node : nodes()) {
      piece = piece.reserve(DirectoryProtocol.directoryAt(node), Map.of());
    }
    return piece;
  }

  private Piece hosts(
      PlacementSettings.Patience patience, IntFunction<List<Ref<ShardMap>>> readers) {
    var settings = new PlacementSettings(ANY, ANY, patience, replicas(), 4, 64, Optional.empty());

    Piece piece =
        Piece.real("placement")
            .bind(NodeAgent.blueprint(node -> setting(node, readers.apply(node)), settings))
            .obeying(NodeAgentRules::new)
            .bind(PlacementDirectory.blueprint(founding, settings))
            .obeying(() -> new DirectoryRules(founding));
    for (int node : nodes()) {
      piece =
          founding.member(node).isPresent()
              ? piece.startOn(
                  DirectoryProtocol.HOST.at(node), NodeAgent.foundingRows(founding, node))
              : piece.start(DirectoryProtocol.HOST.at(node));
    }
    return piece;
  }

  private NodeAgent.Setting setting(int node, List<Ref<ShardMap>> readers) {
    return new NodeAgent.Setting(
        founding,
        node,
        founding.member(node).map(ClusterMember::addresses).orElse(addressesOf(node)),
        readers,
        List.of(Placement.WATCHER.at(node)),
        List.of(),
        MarkHistory.End.STOPPED);
  }

  public static Piece anyTenant() {
    return Piece.model("any tenant")
        .bind(_ -> new AnyReplicaSupervisor(), ReplicaLifecycle.TENANT)
        .bind(_ -> new AnyReplicaSupervisor(), Placement.WATCHER);
  }

  /** Nothing runs at these addresses. It is the sending of topologies that monitors judge. */
  public static Piece nobodyWatching() {
    return Piece.model("nobody").bind(_ -> new AnyReplicaSupervisor(), Placement.WATCHER);
  }

  /** Placement on models of all that it uses, held to its promises, with only its desks showing. */
  Piece onModels(PlacementSettings.Patience patience, int splits) {
    return showingOnly(Placement.DESK, withModels(patience, splits, nodes()));
  }

  /** The same with nothing hidden, where only these nodes, if any, ever lead the directory. */
  Piece withModels(PlacementSettings.Patience patience, int splits, List<Integer> directory) {
    return withModels(patience, splits, directory, Set.of());
  }

  /** The same where some shards never have a quorum. */
  Piece withModels(
      PlacementSettings.Patience patience,
      int splits,
      List<Integer> directory,
      Set<Integer> unavailable) {
    Piece all = placement(patience).and(witness()).and(anyTenant());
    if (!directory.isEmpty()) {
      all =
          all.and(
              TablePieces.model(
                  ReplicaGroup.nameOf(ReplicaGroup.DIRECTORY), directory, TableContents.EMPTY));
    }
    int founders = founding.shards().size();
    ShardMap anywhere = ShardMap.even(Collections.nCopies(founders, nodes()));
    for (ReplicaGroup shard : founding.shards()) {
      if (unavailable.contains(shard.id())) {
        all = all.and(UnavailableShard.on(nodes(), shard.id()));
        continue;
      }
      List<ShardMap.Owner> children =
          IntStream.rangeClosed(1, splits)
              .mapToObj(n -> new ShardMap.Owner(shard.id() + n * founders, nodes(), 0))
              .toList();
      all =
          all.and(
              ShardPieces.model(anywhere, shard.id(), children, Map.of(), ShardModel.Aging.NONE));
    }
    return PlacementPieces.promising(all, founding)
        .watchedBy("honest hosts", NodeReadinessMonitor::new);
  }

  public static Piece showingOnly(Interface<?> face, Piece piece) {
    return piece.hide(
        piece.composition().exported().stream()
            .filter(other -> !other.equals(face))
            .toArray(Interface<?>[]::new));
  }

  /** Whether every change has its answer, no task is left, and each node runs just its replicas. */
  public boolean isSettled(View view) {
    Topology topology = view.only(TopologyAgreementMonitor.class).latest();
    return view.only(AnyOperator.class).unanswered() == 0
        && topology.tasks() == 0
        && topology.members().stream()
            .allMatch(clusterMember -> runsItsReplicas(clusterMember.id(), topology, view))
        && !topology.equals(Topology.NONE);
  }

  /** A node that is removed or not running should have none. */
  private static boolean runsItsReplicas(int node, Topology topology, View view) {
    List<Integer> wanted =
        topology.groups().stream()
            .filter(it -> it.members().contains(node))
            .map(ReplicaGroup::id)
            .toList();
    NodeAgent running = view.at(DirectoryProtocol.HOST.at(node), NodeAgent.class);
    if (running == null || topology.isRemoved(node)) {
      return wanted.isEmpty();
    }
    NodeAgent.Status host = running.status();
    return host.informed() && host.topology().equals(topology) && host.groups().equals(wanted);
  }
}
