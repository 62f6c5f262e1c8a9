package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.Departure;
import dev.piecewise.store.contracts.log.Log;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Whom restarted replicas must hear before they go on: the nodes that can have had a vote in some
 * membership that their disks may have forgotten. See docs/replication.md.
 */
final class Electors {
  private Electors() {}

  /**
   * The nodes that one replica names. If it has forgotten an order, it has restarted since, and so
   * has been listed with that order or a later one. So if its log is past a listed departure, that
   * node has had no vote since.
   */
  static List<Integer> of(Membership members, Log.ListedInTopology listing) {
    List<Integer> departed =
        listing.departures().stream()
            .filter(departure -> members.epoch() >= departure.epoch())
            .map(Departure::node)
            .filter(node -> !members.voters().contains(node))
            .toList();
    return listing.hosts().stream()
        .filter(node -> !departed.contains(node) && !members.isDemoted(node))
        .toList();
  }

  /**
   * The nodes that a candidate must hear. A voter that lags or has lost its log names one that the
   * candidate knows to be left out. To bring that node back takes a majority, all of which would
   * since have forgotten it, and would name it too.
   */
  static List<Integer> namedBy(
      Collection<ReplicaIncarnation> voters, ReplicaState candidate, Membership members) {
    List<Integer> own = candidate.electors();
    return voters.stream()
        .flatMap(voter -> voter.hosts().stream())
        .distinct()
        .filter(
            node ->
                own.contains(node)
                    || !candidate.hosts().contains(node)
                    || members.hasMajority(member -> mayName(member, node, voters)))
        .toList();
  }

  /** A member that has not voted may be one of that majority. */
  private static boolean mayName(int member, int node, Collection<ReplicaIncarnation> voters) {
    return voters.stream()
        .filter(voter -> voter.node() == member)
        .allMatch(voter -> voter.hosts().contains(node));
  }

  /** Whether all that some replica names agree, but for one that these members have demoted. */
  static boolean allAgree(List<Integer> named, Membership members, IntPredicate agrees) {
    return named.stream().allMatch(node -> agrees.test(node) || members.isDemoted(node));
  }

  /**
   * The demoted members that other logs need not hear, on this replica's word. Nothing commits
   * without it, not even their promotion, and it has forgotten nothing.
   */
  static List<Integer> excusedBy(ReplicaState self, Membership members) {
    boolean hasEveryCommit =
        self.isTrusted()
            && !members.isChanging()
            && !members.isQuorum(node -> node != self.node(), _ -> true);
    return hasEveryCommit
        ? members.requested().stream().filter(members::isDemoted).toList()
        : List.of();
  }
}
