package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.rules.Transition;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.IncarnationRecord;
import dev.piecewise.store.replication.Membership;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import dev.piecewise.store.replication.checks.ReplicaRules.Standing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** What a leader may send and conclude in its term: part of {@link ReplicaRules}. */
final class LeaderRules {
  /** What the incarnation of a follower that answered last has said in all. */
  private record Answers(long incarnation, long epoch, long matched, long round) {
    static final Answers NONE = new Answers(0, 0, 0, 0);

    Answers and(Raft.Reply reply) {
      Answers known = reply.from().incarnation() == incarnation ? this : NONE;
      Raft.AppendAccepted accepted = reply instanceof Raft.AppendAccepted it ? it : null;
      return new Answers(
          reply.from().incarnation(),
          Math.max(known.epoch, reply.from().epoch()),
          Math.max(known.matched, accepted == null ? 0 : accepted.matched()),
          Math.max(known.round, accepted == null ? 0 : accepted.round()));
    }
  }

  private final Map<Integer, Answers> answers = new TreeMap<>();

  /** The followers that have declined the lead since the last reminder, which may be a beat. */
  private final Set<Integer> unfit = new TreeSet<>();

  /** That of the entry which opened the term, or last changed the members. */
  private long membersIndex;

  LeaderRules(long openingIndex) {
    membersIndex = openingIndex;
  }

  static boolean isOnlyForLeaders(Object message) {
    return message instanceof Raft.AppendEntries
        || message instanceof Raft.InstallSnapshot
        || message instanceof Raft.TimeoutNow
        || message instanceof Log.BecameLeader
        || message instanceof Log.LeadershipConfirmed
        || message instanceof Log.MembersChanged;
  }

  void check(Transition step, Standing before, Standing after) {
    if (step.received() instanceof Raft.Reply reply && reply.term() == after.term()) {
      answers.put(reply.from().node(), answersOf(reply.from().node()).and(reply));
    }
    step.require(
        step.machine(Replica.class).holds(before.last()), "a leader only appends to its log");
    if (after.committed().index() > before.committed().index()) {
      checkCommit(step, before.status(), after);
    }

    step.forEachSent((_, message) -> checkSent(step, message, before.status(), after));
    checkMembers(step, before.status().members(), after.status());
    checkHandOver(step, before.status());
  }

  /** A leader that stops, has been removed or is making a copy takes whom it can get. */
  private void checkHandOver(Transition step, ReplicaStatus then) {
    if (step.received() instanceof Raft.FitnessReport report && report.term() == then.term()) {
      if (report.isFit()) {
        unfit.remove(report.node());
      } else {
        unfit.add(report.node());
      }
    } else if (step.received() == null && !unfit.isEmpty()) {
      boolean mustLeave = then.fetching() || !then.members().voters().contains(then.node());
      step.forEachSent(
          (to, message) ->
              step.require(
                  mustLeave || !(message instanceof Raft.TimeoutNow) || !unfit.contains(to.node()),
                  "a leader that could stay hands no lead to a member that is not fit",
                  to));
      unfit.clear();
    }
  }

  /** An entry that commits may clear a suspect, whose answers then count for the later ones. */
  private void checkCommit(Transition step, ReplicaStatus then, Standing after) {
    ReplicaStatus now = after.status();
    step.require(
        after.committed().term() == now.term(),
        "a leader counts replicas only for entries of its own term",
        after.committed());
    long justified = then.commitIndex();
    for (long index = justified + 1; index <= now.commitIndex(); index++) {
      long wanted = index;
      IntPredicate holds =
          node -> (node == now.node() ? now.durableIndex() : answersOf(node).matched()) >= wanted;
      justified = isQuorum(holds, then, now, justified) ? index : justified;
    }
    step.require(
        justified == now.commitIndex(),
        "an entry commits once it is durable on a trusted majority, or on all members",
        after.committed(),
        then.members(),
        Map.copyOf(answers));
  }

  private boolean isQuorum(
      IntPredicate agrees, ReplicaStatus then, ReplicaStatus now, long committed) {
    return ElectionRules.isQuorum(
        then.members(),
        agrees,
        node ->
            node == now.node()
                ? then.trusted() || now.trusted()
                : isTrusted(node, then, committed) || isTrusted(node, now, committed));
  }

  private boolean isTrusted(int node, ReplicaStatus leader, long committed) {
    Answers said = answersOf(node);
    for (IncarnationRecord registered : leader.registrations()) {
      if (registered.node() == node) {
        return said.epoch() >= registered.epoch()
            || (said.incarnation() == registered.incarnation()
                && Math.min(said.matched(), committed) >= registered.epoch());
      }
    }
    return said.epoch() > 0;
  }

  private Answers answersOf(int node) {
    return answers.getOrDefault(node, Answers.NONE);
  }

  private void requireEarned(Transition step, IncarnationRecord cleared, ReplicaStatus leader) {
    Answers said = answersOf(cleared.node());
    step.require(
        said.incarnation() == cleared.incarnation()
            && Math.min(said.matched(), leader.commitIndex()) >= cleared.epoch(),
        "a suspect is cleared only once it holds its registration, and that has committed",
        cleared,
        said);
  }

  private void checkMembers(Transition step, Membership then, ReplicaStatus status) {
    Membership now = status.members();
    if (areSame(now.voters(), then.voters()) && areSame(now.outgoing(), then.outgoing())) {
      return;
    }
    step.require(
        then.outgoing().isEmpty()
            ? areSame(now.outgoing(), then.voters())
            : areSame(now.voters(), then.voters()) && now.outgoing().isEmpty(),
        "members change only through a joint configuration",
        then,
        now);
    step.require(
        status.commitIndex() >= membersIndex,
        "members change only once the last change, and an entry of this term, have committed",
        now);
    membersIndex = status.lastIndex();
  }

  /** Their order only says who should lead. */
  private static boolean areSame(List<Integer> nodes, List<Integer> others) {
    return nodes.size() == others.size() && nodes.containsAll(others);
  }

  private void checkSent(Transition step, Object message, ReplicaStatus then, Standing after) {
    ReplicaStatus now = after.status();
    switch (message) {
      case Raft.AppendEntries append -> {
        Replica replica = step.machine(Replica.class);
        step.require(
            append.term() == now.term()
                && replica.holds(append.previous())
                && replica.holds(FollowerRules.endOf(append)),
            "a leader sends the entries of its own log",
            append);
        step.require(
            append.commit() <= now.commitIndex() && append.forgettable() <= now.commitIndex(),
            "a leader announces only what has committed",
            append);
        append.cleared().ifPresent(it -> requireEarned(step, it, now));
      }
      case Log.BecameLeader _ ->
          step.require(
              after.committed().term() == now.term() && now.applied() == now.stored(),
              "a leadership begins once all earlier entries are committed and applied");
      case Log.LeadershipConfirmed confirmed ->
          step.require(
              isQuorum(
                  node -> node == now.node() || answersOf(node).round() >= confirmed.id(),
                  then,
                  now,
                  now.commitIndex()),
              "leadership is confirmed by a quorum that has answered since the request",
              confirmed,
              Map.copyOf(answers));
      case Log.MembersChanged changed ->
          step.require(
              areSame(then.members().assigned(), changed.members())
                  && then.members().outgoing().isEmpty()
                  && now.commitIndex() >= membersIndex,
              "a change of members is answered once its final configuration has committed",
              changed);
      default -> {}
    }
  }
}
