package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Member.Presence;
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
  private final Chart seed;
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
  TopologySync(Chart seed, int self, int leastTicks, boolean foundingConfirmed) {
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

  void askAll(Chart chart, Context context) {
    awaited(chart).forEach(node -> ask(node, younger.contains(node) ? Chart.NONE : chart, context));
  }

  /** A node that asks has probably just started, and so missed the question. */
  void askBack(int node, Chart chart, Context context) {
    if (!done.contains(node) && askedBack.add(node)) {
      ask(node, chart, context);
    }
  }

  static void ask(int node, Chart chart, Context context) {
    var query = new Post.Query(context.self().node(), chart.epoch(), context.incarnation());
    context.send(Post.HOST.at(node), query);
  }

  void stopWaitingFor(int node) {
    done.add(node);
  }

  boolean isComplete(Chart chart) {
    int mayBeSilent = isASoleMember(chart) ? 0 : 1;
    return ticksLeft == 0
        && !chart.equals(Chart.NONE)
        && !mayBeForeign(chart)
        && awaited(chart).size() <= mayBeSilent;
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
        && seed.groups().stream().allMatch(group -> group.members().size() == nodes);
  }

  private boolean mayBeForeign(Chart chart) {
    List<Integer> nodes = chart.remaining(seed.members().stream().map(Member::id).toList());
    return !foundingConfirmed && 2 * nodes.stream().filter(done::contains).count() < nodes.size();
  }

  /** The directory's nodes speak for the absent, if no other is silent: see {@link Absences}. */
  private boolean mayDoWithout(List<Integer> silent, Chart chart) {
    return !mayBeForeign(chart)
        && !isASoleMember(chart)
        && silent.stream()
            .map(chart::member)
            .allMatch(node -> node.filter(it -> it.presence() == Presence.ABSENT).isPresent());
  }

  private boolean isASoleMember(Chart chart) {
    return chart.groups().stream()
        .anyMatch(group -> chart.remaining(group.members()).equals(List.of(self)));
  }

  List<Integer> awaited(Chart chart) {
    List<Integer> silent = silent(chart);
    return mayDoWithout(silent, chart) ? List.of() : silent;
  }

  private List<Integer> silent(Chart chart) {
    return Stream.concat(
            chart.members().stream(), seed.members().stream().skip(chart.members().size()))
        .filter(node -> node.role() != Member.Role.COORDINATOR_ONLY || mayBeForeign(chart))
        .filter(node -> node.role() != Member.Role.REMOVED)
        .map(Member::id)
        .filter(node -> !done.contains(node))
        .toList();
  }
}
