package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.store.replication.LogId;
import dev.piecewise.store.replication.Membership;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.ReplicaIncarnation;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.checks.ReplicaRules.Standing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** When a replica may vote, stand and lead: part of {@link ReplicaRules}. */
final class ElectionRules {
  /** A request that brought the replica into its term, and whether its log was good enough then. */
  private record Ballot(Raft.VoteRequest request, boolean upToDate) {}

  /** By term, until the vote is sent. */
  private final Map<Long, Ballot> ballots = new HashMap<>();

  private final Set<Integer> supporters = new HashSet<>();
  private final Map<Integer, ReplicaIncarnation> voters = new HashMap<>();

  /** Its request in this term, or null. */
  private Raft.VoteRequest candidacy;

  private boolean standing;
  private boolean everTrusted;

  /** The term that a message proves to have begun, or 0. */
  static long termOf(Object message) {
    return switch (message) {
      case Raft.AppendEntries it -> it.term();
      case Raft.InstallSnapshot it -> it.term();
      case Raft.VoteRequest it -> it.term();
      case Raft.StaleTerm it -> it.term();
      case null, default -> 0;
    };
  }

  void check(Transition step, Standing before, Standing after) {
    everTrusted |= before.status().trusted();
    noteInput(step.received(), before);
    if (after.term() > before.term()) {
      enterTerm(step, before, after);
    }
    step.forEachSent((to, message) -> checkSent(step, to.node(), message, before));
    if (after.status().elected() && (!before.status().elected() || after.term() > before.term())) {
      checkVictory(step, before.status());
    }
  }

  /** A sole member stands in the very step that ends its forced restart. */
  void noteForcedRestart() {
    standing = true;
  }

  private void noteInput(Object message, Standing before) {
    switch (message) {
      case Raft.VoteRequest request when request.term() > before.term() ->
          ballots.put(request.term(), new Ballot(request, isUpToDate(request.last(), before)));
      case Raft.PreVote support when support.term() == before.term() + 1 ->
          supporters.add(support.from().node());
      case Raft.Vote vote
          when candidacy != null
              && vote.term() == candidacy.term()
              && vote.candidateIncarnation() == candidacy.incarnation() ->
          voters.merge(vote.from().node(), vote.from(), ElectionRules::weightier);
      case null, default -> {}
    }
  }

  /** A vote stands, though its node may restart and repeat it as a suspect. */
  private static ReplicaIncarnation weightier(ReplicaIncarnation one, ReplicaIncarnation other) {
    return one.epoch() >= other.epoch() ? one : other;
  }

  /** A learner cannot stand, so it holds a candidate only to what it knows to be committed. */
  private static boolean isUpToDate(LogId offered, Standing own) {
    LogId least = own.isMember() ? own.last() : own.committed();
    return offered.term() > least.term()
        || (offered.term() == least.term() && offered.index() >= least.index());
  }

  private void enterTerm(Transition step, Standing before, Standing after) {
    standing = after.term() > termOf(step.received());
    if (standing) {
      supporters.add(before.status().node());
      boolean handedOver =
          step.received() instanceof Raft.TimeoutNow order && order.term() == before.term();
      step.require(
          handedOver || isMajority(before.status().members(), supporters::contains),
          "a replica stands only after a pre-vote, or at its leader's word",
          Set.copyOf(supporters));
    }
    supporters.clear();
    voters.clear();
    candidacy = null;
  }

  private void checkSent(Transition step, int to, Object message, Standing before) {
    switch (message) {
      case Raft.VoteRequest request -> {
        step.require(
            standing && request.term() == before.term() && request.last().equals(before.last()),
            "a candidate asks for votes in its own term, with the true end of its log",
            request);
        requireDurable(step, request.term(), request);
        candidacy = request;
      }
      case Raft.Vote vote -> {
        Ballot ballot = ballots.remove(vote.term());
        step.require(
            ballot != null
                && ballot.request().candidate() == to
                && ballot.request().incarnation() == vote.candidateIncarnation(),
            "a replica votes once in a term, for the request that brought it there",
            vote);
        step.require(
            ballot.upToDate() || vote.from().refilling(),
            "a replica votes only for a log that is as up to date as its own",
            ballot.request());
        requireDurable(step, vote.term(), vote);
      }
      default -> {}
    }
  }

  private static void requireDurable(Transition step, long term, Object message) {
    step.require(
        Replication.termIn(step.durableDisk()) >= term,
        "a term is durable before a vote is cast in it",
        message);
  }

  private void checkVictory(Transition step, ReplicaStatus status) {
    int self = status.node();
    IntPredicate voted = node -> node == self || voters.containsKey(node);
    IntPredicate trusted = node -> node == self ? everTrusted : voters.get(node).epoch() > 0;
    step.require(
        standing && isQuorum(status.members(), voted, trusted),
        "a leader has the votes of a trusted majority, or of all members",
        status.members(),
        Map.copyOf(voters));
    requireDurable(step, status.term(), status.term());
  }

  /** Stated afresh, so that a mistake in {@link Membership} does not excuse itself. */
  static boolean isQuorum(Membership members, IntPredicate agrees, IntPredicate trusted) {
    return isQuorum(members.voters(), agrees, trusted)
        && (members.outgoing().isEmpty() || isQuorum(members.outgoing(), agrees, trusted));
  }

  private static boolean isMajority(Membership members, IntPredicate agrees) {
    return isQuorum(members, agrees, _ -> true);
  }

  private static boolean isQuorum(List<Integer> nodes, IntPredicate agrees, IntPredicate trusted) {
    int agreeing = 0;
    int counting = 0;
    for (int node : nodes) {
      if (agrees.test(node)) {
        agreeing++;
        counting += trusted.test(node) ? 1 : 0;
      }
    }
    return 2 * counting > nodes.size() || (agreeing > 0 && agreeing == nodes.size());
  }
}
