package dev.piecewise.cli.bench;

import dev.piecewise.store.admin.ClusterSnapshot;
import dev.piecewise.store.admin.Status;
import dev.piecewise.store.node.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import picocli.CommandLine.Option;

/** The flag that says which nodes the load goes to. */
final class ViaOption {
  /** However few the connections, so many nodes are kept for the audit to fall back on. */
  private static final int FEWEST_KEPT = 32;

  @Option(
      names = "--via",
      split = ",",
      paramLabel = "NODE",
      description =
          "The nodes that clients connect to; or followers, for those that lead nothing, and are"
              + " well and outside the directory if any are. Default: all.")
  private List<String> via;

  /**
   * Connections are dealt to the nodes in order. So where there are too few for all, the choice is
   * random, and favours no zone. The audit uses the same nodes, which have links to every leader.
   */
  List<Address> choose(ClusterSnapshot snapshot, int connections, long seed) {
    var ids = new ArrayList<>(idsIn(snapshot));
    if (ids.isEmpty()) {
      throw new IllegalArgumentException("every node that runs leads something: leave out --via");
    }
    if (ids.size() > connections) {
      Collections.shuffle(ids, new SplittableRandom(seed));
    }
    return ids.stream()
        .limit(Math.max(connections, FEWEST_KEPT))
        .map(id -> snapshot.config().node(id).client())
        .toList();
  }

  private static List<Integer> followersIn(Status status) {
    List<Status.Node> followers =
        status.nodes().stream()
            .filter(node -> node.state() != Status.Life.DOWN && status.ledBy(node.id()) == 0)
            .filter(node -> !Objects.equals(node.id(), status.directoryLeader()))
            .toList();
    List<Status.Node> well =
        followers.stream()
            .filter(node -> node.slow() == null && !status.directoryReplicas().contains(node.id()))
            .toList();
    return (well.isEmpty() ? followers : well).stream().map(Status.Node::id).toList();
  }

  private List<Integer> idsIn(ClusterSnapshot snapshot) {
    if (via == null) {
      return snapshot.config().ids();
    } else if (via.equals(List.of("followers"))) {
      return followersIn(snapshot.status());
    } else if (via.stream().allMatch(it -> it.matches("\\d{1,6}"))) {
      return via.stream().map(Integer::valueOf).toList();
    }
    throw new IllegalArgumentException("--via takes the ids of nodes, or the word followers");
  }
}
