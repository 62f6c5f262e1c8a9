package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.View;
import dev.piecewise.store.replication.Point;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Why Raft is safe. A bug breaks these many steps before any client could tell. */
final class Invariants {
  private Invariants() {}

  static Check addTo(Check check) {
    return check
        .invariant("a term has one leader", Invariants::leadersDifferInTerm)
        .invariant("committed entries agree", forEachPair(Invariants::agreeOnCommitted))
        .invariant("a leader has what was committed before", forEachPair(Invariants::inherits))
        .invariant(
            "no quorum would elect a log that lacks a commit", Invariants::commitsCannotBeLost);
  }

  private static boolean leadersDifferInTerm(View view) {
    var terms = new BitSet();
    for (Replica replica : States.replicas(view)) {
      ReplicaStatus status = replica.status();
      if (status.elected()) {
        if (terms.get((int) status.term())) {
          return false;
        }
        terms.set((int) status.term());
      }
    }
    return true;
  }

  private static boolean agreeOnCommitted(Replica one, Replica other) {
    return one.committed().index() > other.committed().index() || other.holds(one.committed());
  }

  private static boolean inherits(Replica one, Replica leader) {
    return leader.holds(one.committed())
        || !leader.status().elected()
        || leader.status().term() < one.status().term();
  }

  private static boolean commitsCannotBeLost(View view) {
    List<Replica> replicas = States.replicas(view);
    Point committed = new Point(0, 0);
    for (Replica replica : replicas) {
      committed = replica.committed().index() > committed.index() ? replica.committed() : committed;
    }
    for (Replica candidate : replicas) {
      if (!candidate.holds(committed) && couldWin(candidate, replicas)) {
        return false;
      }
    }
    return true;
  }

  /** Voters are judged by what is durable, so an entry that commits before its sync shows here. */
  private static boolean couldWin(Replica candidate, List<Replica> replicas) {
    var inFavour = new BitSet();
    var trusted = new BitSet();
    for (Replica voter : replicas) {
      ReplicaStatus status = voter.status();
      inFavour.set(status.node(), voter.lastDurable().compareTo(candidate.last()) <= 0);
      trusted.set(status.node(), status.trusted());
    }
    return candidate.status().members().isQuorum(inFavour::get, trusted::get);
  }

  private static Predicate<View> forEachPair(BiPredicate<Replica, Replica> holds) {
    return view -> {
      List<Replica> replicas = States.replicas(view);
      for (Replica one : replicas) {
        for (Replica other : replicas) {
          if (!holds.test(one, other)) {
            return false;
          }
        }
      }
      return true;
    };
  }
}
