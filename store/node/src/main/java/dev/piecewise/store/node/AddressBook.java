package dev.piecewise.store.node;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * An adapter that tells the network where nodes listen, as topologies bring news of them. At a
 * start, a description from the operator counts for more than the topology, and one from the node's
 * joining for less. It also says which nodes are not to be heard.
 */
final class AddressBook implements Machine<Topology> {
  /** The rest of the node. Called on any thread. */
  interface Listener {
    /** The address is null if the peer is not to be dialled. */
    void meet(int peer, InetSocketAddress address);

    /** Nothing that these nodes say counts from now on, and they are told only of the topology. */
    void exclude(IntPredicate removed);

    /** This node itself has been removed. */
    void removed();

    void learned(Topology topology);

    /** The topologies that came before the last one were of another history. */
    void abandoned();
  }

  /** A host's name may have to be looked up, which would block an event loop. */
  private final Executor lookups =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("addresses").factory());

  private final int described;
  private final ConfigSource configSource;
  private final Listener listener;
  private final Set<Integer> displaced = new HashSet<>();
  private Topology previous;

  /** The nodes with ids below {@code described} are in the node's own description. */
  AddressBook(int described, ConfigSource configSource, Listener listener) {
    this.described = described;
    this.configSource = configSource;
    this.listener = listener;
  }

  @Override
  public void receive(Topology topology, Context context) {
    if (topology.isRemoved(context.self().node())) {
      listener.removed();
    } else if (previous != null && !topology.descendsFrom(previous)) {
      listener.abandoned();
    }
    listener.learned(topology);
    listener.exclude(topology::isRemoved);
    // A removed node is dialled, so that it can be told, until its address is another's.
    List<Integer> stillTold = topology.removedAtTheirOwnAddress();
    for (ClusterMember clusterMember : topology.members()) {
      boolean news =
          previous == null
              ? overridesDescription(clusterMember)
              : !previous
                  .member(clusterMember.id())
                  .map(ClusterMember::addresses)
                  .equals(Optional.of(clusterMember.addresses()));
      if (topology.isRemoved(clusterMember.id()) && !stillTold.contains(clusterMember.id())) {
        if (displaced.add(clusterMember.id())) {
          lookups.execute(() -> listener.meet(clusterMember.id(), null));
        }
      } else if (displaced.remove(clusterMember.id()) || news) {
        Address address = Address.parse(clusterMember.addresses().peer());
        lookups.execute(() -> listener.meet(clusterMember.id(), address.resolve()));
      }
    }
    previous = topology;
  }

  /** An entry that is as it was at the founding cannot be newer than any description. */
  private boolean overridesDescription(ClusterMember clusterMember) {
    return clusterMember.id() >= described
        || (configSource == ConfigSource.JOIN && clusterMember.epoch() > ShardMap.FOUNDING);
  }
}
