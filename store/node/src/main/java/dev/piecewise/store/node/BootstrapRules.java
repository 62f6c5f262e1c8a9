package dev.piecewise.store.node;

import dev.piecewise.store.node.ClusterBinding.Bound;
import dev.piecewise.store.node.ClusterBinding.Prepared;
import dev.piecewise.store.node.ClusterBinding.Unbound;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a founder concludes from its prepared folder and from what the other nodes say of theirs.
 *
 * <ul>
 *   <li>The first founder draws the cluster's id once every founder has shown a prepared folder or
 *       is excused, and no node that answers belongs to a cluster. Nobody else ever draws one, so
 *       the founders cannot disagree.
 *   <li>A prepared folder binds itself only to a founding that lists its nonce. So a folder left
 *       from an earlier founding can never take a new cluster over.
 * </ul>
 *
 * @param nodes the id of every node that has not been removed
 * @param founders those that were given shards at the founding
 * @param excused those of them that the {@link FounderCensus} no longer waits for
 */
record BootstrapRules(
    int self, List<Integer> nodes, List<Integer> founders, List<Integer> excused) {
  /** Up to this many founders all ask each other while they wait. */
  static final int FAN_OUT = 32;

  BootstrapRules(int self, List<Integer> nodes, List<Integer> founders) {
    this(self, nodes, founders, List.of());
  }

  sealed interface Decision {}

  /**
   * The folder is to be bound like this.
   *
   * @param isNew whether this node has just drawn the founding's id
   */
  record Accept(Bound bound, boolean isNew) implements Decision {
    Accept(Bound bound) {
      this(bound, false);
    }
  }

  /** Nothing can be concluded yet. */
  record Undecided(String reason) implements Decision {}

  /** The folder's founding cannot be that of most nodes. */
  record Refuse(String reason) implements Decision {}

  /** {@code answers} has each node that answered, and always this one. */
  Decision decide(Map<Integer, ClusterBinding> answers) {
    return found((Prepared) answers.get(self), answers);
  }

  /**
   * The few nodes from which a waiting founder of a large cluster hears of the founding: its parent
   * in a tree whose root is the first founder, and a random one in case that has died. It is empty
   * for a node that must ask all.
   */
  List<Integer> informants(RandomGenerator random) {
    int place = founders.indexOf(self);
    if (founders.size() <= FAN_OUT || place <= 0) {
      return List.of();
    }
    int other = (place + random.nextInt(1, founders.size())) % founders.size();
    return Stream.of((place - 1) / FAN_OUT, other).distinct().map(founders::get).toList();
  }

  private Decision found(Prepared own, Map<Integer, ClusterBinding> answers) {
    for (Bound candidate : boundAmong(answers)) {
      if (candidate.includes(own)) {
        return new Accept(candidate);
      }
    }
    // A node that has lost its list of nonces says nothing about this folder.
    List<Integer> foreign =
        those(answers, other -> other instanceof Bound bound && !bound.nonces().isEmpty());
    if (isAtLeastHalf(foreign)) {
      return new Refuse(
          ("was prepared by --found, but nodes %s belong to a cluster that was founded without it."
                  + " To make this node a member of that cluster, start it on an empty folder")
              .formatted(foreign));
    }
    List<Integer> needed = founders.stream().filter(node -> !excused.contains(node)).toList();
    List<Integer> missing =
        needed.stream().filter(node -> !(answers.get(node) instanceof Prepared)).toList();
    if (!missing.isEmpty()) {
      return new Undecided(
          ("a new cluster needs all its founders, each on a folder that --found has just prepared."
                  + " Nodes %s are silent, nodes %s were not prepared, and nodes %s have folders"
                  + " from another founding")
              .formatted(
                  missing.stream().filter(node -> !answers.containsKey(node)).toList(),
                  missing.stream().filter(node -> answers.get(node) instanceof Unbound).toList(),
                  missing.stream().filter(node -> answers.get(node) instanceof Bound).toList()));
    }
    List<ClusterIdentity> proposals =
        needed.stream().map(node -> ((Prepared) answers.get(node)).proposal()).toList();
    List<Integer> retentions = proposals.stream().map(ClusterIdentity::retentionSeconds).toList();
    if (retentions.stream().distinct().count() > 1) {
      return new Undecided(
          ("the founders %s were prepared with the retention times %s. Erase their folders, and"
                  + " run --found with the same settings on each")
              .formatted(needed, retentions));
    }
    if (proposals.stream().map(ClusterIdentity::zones).distinct().count() > 1) {
      return new Undecided(
          "the founders were prepared from descriptions with different zones. Erase their folders,"
              + " and run --found with the same description on each");
    }
    if (proposals.stream().map(ClusterIdentity::copysets).distinct().count() > 1) {
      return new Undecided(
          "the founders were prepared with different --replicas, or by different releases. Erase"
              + " their folders, and run --found with the same settings on each");
    }
    List<String> keys = needed.stream().map(node -> ((Prepared) answers.get(node)).keys()).toList();
    if (keys.stream().distinct().count() > 1) {
      return new Undecided(
          ("the founders %s were prepared from different backups, %s. Erase their folders, and run"
                  + " --found with the same --restore on each")
              .formatted(needed, keys.stream().map(it -> it.isEmpty() ? "none" : it).toList()));
    }
    List<Integer> members = those(answers, Bound.class::isInstance);
    if (!members.isEmpty()) {
      return new Undecided(
          ("nodes %s belong to a cluster that was founded without it. To make this node a member of"
                  + " that cluster, start it on an empty folder. To give that cluster up, erase"
                  + " their folders")
              .formatted(members));
    }
    if (self != founders.getFirst()) {
      return new Undecided("node " + founders.getFirst() + " has yet to draw the cluster's id");
    }
    return new Accept(
        new Bound(own.proposal().redrawn(), proposals.stream().map(ClusterIdentity::id).toList()),
        true);
  }

  /** Those that know their nonces come first, so that the list is passed on. */
  private static List<Bound> boundAmong(Map<Integer, ClusterBinding> answers) {
    return answers.values().stream()
        .filter(Bound.class::isInstance)
        .map(Bound.class::cast)
        .distinct()
        .sorted(Comparator.comparing(bound -> bound.nonces().isEmpty()))
        .toList();
  }

  private static List<Integer> those(
      Map<Integer, ClusterBinding> answers, Predicate<ClusterBinding> condition) {
    return answers.keySet().stream()
        .filter(node -> condition.test(answers.get(node)))
        .sorted()
        .toList();
  }

  private boolean isAtLeastHalf(List<Integer> some) {
    return 2 * some.size() >= nodes.size();
  }
}
