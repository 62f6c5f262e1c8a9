package dev.piecewise.store.server.node;

import dev.piecewise.store.server.node.ClusterBinding.Bound;
import dev.piecewise.store.server.node.ClusterBinding.Prepared;
import dev.piecewise.store.server.node.ClusterBinding.Unbound;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a node concludes from its own folder and from what the other nodes say of theirs.
 *
 * <ul>
 *   <li>The first founder draws the cluster's id once every founder has shown a prepared folder,
 *       and no node that answers belongs to a cluster. Nobody else ever draws one, so the founders
 *       cannot disagree.
 *   <li>A prepared folder binds itself only to a founding that lists its nonce. So a folder left
 *       from an earlier founding can never take a new cluster over.
 *   <li>An unbound folder binds itself to the founding that most nodes belong to, once the nodes
 *       that are silent could not change that.
 *   <li>A node stops if half of the nodes or more belong to something else. This only makes the
 *       mistake plain: it is the handshake that keeps two foundings apart.
 *   <li>A node does not begin to serve while half of those that answer, itself included, belong to
 *       something else. Silent nodes hold it up only if its machine does not remember the founding.
 * </ul>
 *
 * @param nodes the id of every node that has not been removed
 * @param founders those that were given shards at the founding
 */
record BootstrapRules(int self, List<Integer> nodes, List<Integer> founders) {
  /** Up to this many founders all ask each other while they wait. */
  static final int FAN_OUT = 32;

  sealed interface Decision {}

  /**
   * The folder is to be bound like this. For one that is bound already, most nodes agree.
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

  /** The folder's founding is not that of most nodes that answer. The silent ones may yet agree. */
  record Contested(String reason) implements Decision {}

  /** The folder's founding cannot be that of most nodes. */
  record Refuse(String reason) implements Decision {}

  /** {@code answers} has each node that answered, and always this one. */
  Decision decide(Map<Integer, ClusterBinding> answers) {
    return switch (answers.get(self)) {
      case Unbound _ -> adopt(answers);
      case Prepared own -> found(own, answers);
      case Bound own -> confirm(own, answers);
    };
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

  private Decision adopt(Map<Integer, ClusterBinding> answers) {
    List<Integer> silent = nodes.stream().filter(node -> !answers.containsKey(node)).toList();
    for (Bound candidate : boundAmong(answers)) {
      List<Integer> rivals = those(answers, other -> isRival(candidate, other));
      if (members(candidate, answers).size() > rivals.size() + silent.size()) {
        return new Accept(candidate);
      }
    }
    if (boundAmong(answers).isEmpty()) {
      return new Undecided(
          "its folder has no cluster's data, and no node that answers belongs to a founded"
              + " cluster. If the cluster has nodes that this description lacks, start this node"
              + " once with --join and the address of one");
    }
    Bound first = boundAmong(answers).getFirst();
    return new Undecided(
        ("its folder has no cluster's data, and it cannot tell which cluster to copy: nodes %s"
                + " belong to founding %s, nodes %s do not, and nodes %s are silent. To name the"
                + " cluster, start this node once with --join and the address of a member")
            .formatted(
                members(first, answers),
                first.founding().id(),
                those(answers, other -> isRival(first, other)),
                silent));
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
    List<Integer> missing =
        founders.stream().filter(node -> !(answers.get(node) instanceof Prepared)).toList();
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
        founders.stream().map(node -> ((Prepared) answers.get(node)).proposal()).toList();
    List<Integer> retentions = proposals.stream().map(ClusterIdentity::retentionSeconds).toList();
    if (retentions.stream().distinct().count() > 1) {
      return new Undecided(
          ("the founders %s were prepared with the retention times %s. Erase their folders, and"
                  + " run --found with the same settings on each")
              .formatted(founders, retentions));
    }
    if (proposals.stream().map(ClusterIdentity::zones).distinct().count() > 1) {
      return new Undecided(
          "the founders were prepared from descriptions with different zones. Erase their folders,"
              + " and run --found with the same description on each");
    }
    List<String> witnesses =
        founders.stream().map(node -> ((Prepared) answers.get(node)).witness()).toList();
    if (witnesses.stream().distinct().count() > 1) {
      return new Undecided(
          ("the founders %s were prepared with the witnesses %s. Erase their folders, and run"
                  + " --found with the same witness on each")
              .formatted(
                  founders, witnesses.stream().map(it -> it.isEmpty() ? "none" : it).toList()));
    }
    List<String> keys =
        founders.stream().map(node -> ((Prepared) answers.get(node)).keys()).toList();
    if (keys.stream().distinct().count() > 1) {
      return new Undecided(
          ("the founders %s were prepared from different backups, %s. Erase their folders, and run"
                  + " --found with the same --restore on each")
              .formatted(founders, keys.stream().map(it -> it.isEmpty() ? "none" : it).toList()));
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

  private Decision confirm(Bound own, Map<Integer, ClusterBinding> answers) {
    List<Integer> rivals = those(answers, other -> isRival(own, other));
    if (isAtLeastHalf(rivals)) {
      return new Refuse(
          ("is from another founding of this cluster (%s) than the folders of nodes %s. Give this"
                  + " node its own folder or an empty one. If this folder is the right one, replace"
                  + " theirs instead")
              .formatted(own.founding().id(), rivals));
    }
    List<Integer> members = members(own, answers);
    if (rivals.size() >= members.size()) {
      return new Contested(
          ("nodes %s have folders of another founding, and only nodes %s confirm its own (%s)."
                  + " Start more nodes, or stop those whose folders are wrong")
              .formatted(rivals, members, own.founding().id()));
    }
    return 2 * members.size() > nodes.size()
        ? new Accept(own)
        : new Undecided("too few nodes have confirmed its founding");
  }

  /** Whether another folder belongs to a different founding, or is waiting for one. */
  private static boolean isRival(Bound bound, ClusterBinding other) {
    return switch (other) {
      case Unbound _ -> false;
      case Prepared prepared -> !bound.nonces().isEmpty() && !bound.includes(prepared);
      case Bound peer -> !peer.founding().equals(bound.founding());
    };
  }

  private static List<Integer> members(Bound bound, Map<Integer, ClusterBinding> answers) {
    return those(
        answers, other -> other instanceof Bound peer && peer.founding().equals(bound.founding()));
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
