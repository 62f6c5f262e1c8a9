package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.rules.Transition;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.DirectoryProtocol;
import dev.piecewise.store.placement.DirectoryRows;
import dev.piecewise.store.placement.NodeAgent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** When a node's agent may found, list and erase its replicas, and call itself ready. */
final class NodeAgentRules implements StepRules {
  private final Set<Integer> leaving = new HashSet<>();

  /** The shards that it has heard to serve on the nodes of their topology. */
  private final Set<Integer> serving = new HashSet<>();

  /** The starts for which it has had news that was proven fresh. */
  private final Set<Long> freshFor = new HashSet<>();

  private long ready = Topology.NONE.epoch();

  @Override
  public void check(Transition step) {
    switch (step.received()) {
      case DirectoryProtocol.TopologyUpdate it -> it.freshFor().ifPresent(freshFor::add);
      case DirectoryProtocol.ShardServing it -> serving.add(it.shard());
      case ReplicaLifecycle.Left it -> {
        leaving.remove(it.group());
        serving.remove(it.group());
      }
      case null, default -> {}
    }
    step.forEachSent(
        (to, message) -> {
          if (message instanceof ReplicaLifecycle.Notice notice) {
            checkNotice(step, ReplicaGroup.idOf(to.name()), notice);
          } else if (message instanceof DirectoryProtocol.Heartbeat it && it.ready() != ready) {
            ready = it.ready();
            step.require(
                ready <= durableTopology(step).epoch(),
                "a node is ready only for a topology that is on its disk",
                it);
          }
        });
  }

  /** Only the sole joiner of the directory's own move may be given up by a host. */
  private static List<Integer> indispensable(ReplicaGroup group) {
    return group.id() == ReplicaGroup.DIRECTORY && group.dispensableJoiners().size() == 1
        ? group.members()
        : group.electors();
  }

  private void checkNotice(Transition step, int id, ReplicaLifecycle.Notice notice) {
    step.require(!leaving.contains(id), "a replica that is leaving is told nothing", id, notice);
    switch (notice) {
      case ReplicaLifecycle.Bootstrap order ->
          step.require(
              ownGroup(step, id)
                  .filter(it -> it.members().equals(order.members()))
                  .flatMap(ReplicaGroup::task)
                  .filter(ReplicaGroup.Bootstrapping.class::isInstance)
                  .isPresent(),
              "only a group that the durable topology shows to be new is founded",
              id);
      case ReplicaLifecycle.ListedInTopology listing ->
          step.require(
              ownGroup(step, id)
                  .filter(it -> it.membersEpoch() == listing.membersEpoch())
                  .filter(it -> it.departures().containsAll(listing.departures()))
                  .filter(
                      it ->
                          listing
                              .hosts()
                              .containsAll(durableTopology(step).remaining(indispensable(it))))
                  .isPresent(),
              "a replica is listed only as the durable topology lists it",
              id,
              listing);
      case ReplicaLifecycle.Leave order -> {
        leaving.add(id);
        step.require(
            order.abandoned() || isSurplus(step, id),
            "a replica is erased only by a fresh topology, once its shard serves elsewhere",
            id);
      }
      default -> {}
    }
  }

  private boolean isSurplus(Transition step, int id) {
    return freshFor.contains(step.machine(NodeAgent.class).status().start())
        && ownGroup(step, id).isEmpty()
        && (serving.contains(id)
            || durableTopology(step).group(id).flatMap(ReplicaGroup::share).isEmpty());
  }

  private static Optional<ReplicaGroup> ownGroup(Transition step, int id) {
    return durableTopology(step).group(id).filter(it -> it.hosts().contains(step.self().node()));
  }

  private static Topology durableTopology(Transition step) {
    var rows = new ArrayList<Disk.Row>();
    step.durableDisk().forEach((key, value) -> rows.add(new Disk.Row(key, value)));
    return DirectoryRows.topologyIn(rows, Topology.NONE);
  }
}
