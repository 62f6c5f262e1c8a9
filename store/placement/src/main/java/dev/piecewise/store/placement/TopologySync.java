package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterMember.Presence;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Shows without the directory that a restarted node's topology is recent, by fetching that of every
 * node which may hold replicas. The directory cannot do this for its own replicas.
 *
 * <p>One node may stay silent. Every member that a move keeps has stored that move. So former
 * replicas can form a quorum that knows nothing of it only if their group has since gained two
 * other nodes, not counting one whose disk is damaged, and one of those two answers. A sole member
 * is the exception, since one new node is enough to replace it. Its host waits for all.
 *
 * <p>That holds only for the nodes that it knows of. So it also waits a little, for a directory
 * that has moved to newer nodes to get in touch.
 *
 * <p>If nothing has yet shown that its folder is of this cluster's founding, half of all nodes must
 * answer too. Only nodes of the same founding can.
 */
final class TopologySync {
  private final Topology seed;
  private final int self;
  private final boolean foundingConfirmed;

  /** Those whose topology this start has seen, and those that an operator has declared lost. */
  private final TreeSet<Integer> done = new TreeSet<>();

  /** Those that were asked back since the last tick. */
  private final TreeSet<Integer> askedBack = new TreeSet<>();

  /** Those that had no topology when they answered. */
  private final TreeSet<Integer> blank = new TreeSet<>();

  /** Those that have answered with a younger history, which this host's chart is no part of. */
  private final TreeSet<Integer> younger = new TreeSet<>();

  /** Those whose last answer was of an era that this host's history lacks. */
  private final TreeSet<Integer> strangers = new TreeSet<>();

  private int ticksLeft;

  /** The seed may name nodes that joined after the stored topology was written. */
  TopologySync(Topology seed, int self, int leastTicks, boolean foundingConfirmed) {
    this.foundingConfirmed = foundingConfirmed;
    ticksLeft = leastTicks;
    this.seed = seed;
    this.self = self;
    done.add(self);
  }

  void tick() {
    ticksLeft = Math.max(0, ticksLeft - 1);
    askedBack.clear();
  }

  void askAll(Topology topology, Context context) {
    awaited(topology)
        .forEach(node -> ask(node, younger.contains(node) ? Topology.NONE : topology, context));
  }

  /** A node that asks has probably just started, and so missed the question. */
  void askBack(int node, Topology topology, Context context) {
    if (!done.contains(node) && askedBack.add(node)) {
      ask(node, topology, context);
    }
  }

  static void ask(int node, Topology topology, Context context) {
    var topologyQuery =
        new DirectoryProtocol.TopologyQuery(
            context.self().node(), topology.epoch(), context.incarnation());
    context.send(DirectoryProtocol.HOST.at(node), topologyQuery);
  }

  void stopWaitingFor(int node) {
    done.add(node);
  }

  boolean isComplete(Topology topology) {
    int mayBeSilent = isASoleMember(topology) ? 0 : 1;
    return ticksLeft == 0
        && !topology.equals(Topology.NONE)
        && !mayBeForeign(topology)
        && awaited(topology).size() <= mayBeSilent;
  }

  /**
   * Returns whether the host should give its own history up. The directory may be waiting for this
   * node's replica, and so cannot say. One node is not enough, since its clock may have been wrong.
   */
  boolean noteYounger(int node) {
    younger.add(node);
    return younger.size() > 1;
  }

  void noteEra(int node, boolean isKnown) {
    if (isKnown) {
      strangers.remove(node);
    } else {
      strangers.add(node);
    }
  }

  List<Integer> strangers() {
    return List.copyOf(strangers);
  }

  void noteBlank(int node) {
    blank.add(node);
  }

  /**
   * Whether a host without a topology may go back to the seed, since no other has one either. Each
   * group must be on every node, or the seed could list replicas that their groups have left.
   */
  boolean mayTakeTheSeed() {
    int nodes = seed.members().size();
    return ticksLeft == 0
        && nodes > 1
        && seed.members().stream().allMatch(node -> node.id() == self || blank.contains(node.id()))
        && seed.groups().stream().allMatch(replicaGroup -> replicaGroup.members().size() == nodes);
  }

  private boolean mayBeForeign(Topology topology) {
    List<Integer> nodes =
        topology.remaining(seed.members().stream().map(ClusterMember::id).toList());
    return !foundingConfirmed && 2 * nodes.stream().filter(done::contains).count() < nodes.size();
  }

  /**
   * The directory's nodes speak for the absent, if no other is silent: see {@link
   * AbsentNodeTracker}.
   */
  private boolean mayDoWithout(List<Integer> silent, Topology topology) {
    return !mayBeForeign(topology)
        && !isASoleMember(topology)
        && silent.stream()
            .map(topology::member)
            .allMatch(node -> node.filter(it -> it.presence() == Presence.ABSENT).isPresent());
  }

  private boolean isASoleMember(Topology topology) {
    return topology.groups().stream()
        .anyMatch(replicaGroup -> topology.remaining(replicaGroup.members()).equals(List.of(self)));
  }

  List<Integer> awaited(Topology topology) {
    List<Integer> silent = silent(topology);
    return mayDoWithout(silent, topology) ? List.of() : silent;
  }

  private List<Integer> silent(Topology topology) {
    return Stream.concat(
            topology.members().stream(), seed.members().stream().skip(topology.members().size()))
        .filter(
            node -> node.role() != ClusterMember.Role.COORDINATOR_ONLY || mayBeForeign(topology))
        .filter(node -> node.role() != ClusterMember.Role.REMOVED)
        .map(ClusterMember::id)
        .filter(node -> !done.contains(node))
        .toList();
  }
}
