package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.View;
import dev.piecewise.store.replication.LogId;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** Why Raft is safe. A bug breaks these many steps before any client could tell. */
public final class RaftInvariants {
  private RaftInvariants() {}

  static Check addTo(Check check) {
    return addTo(check, view -> List.of(RaftStates.replicas(view)));
  }

  /** The same for several logs, each given as those of its replicas that have started. */
  public static Check addTo(Check check, Function<View, List<List<Replica>>> logs) {
    return addAgreement(check, logs)
        .invariant(
            "no quorum would elect a log that lacks a commit",
            view -> logs.apply(view).stream().allMatch(RaftInvariants::commitsCannotBeLost));
  }

  /** Those that count no quorum, and so need not know which process stands for a node. */
  static Check addAgreement(Check check, Function<View, List<List<Replica>>> logs) {
    Function<Predicate<List<Replica>>, Predicate<View>> ofEach =
        holds -> view -> logs.apply(view).stream().allMatch(holds);
    return check
        .invariant("a term has one leader", ofEach.apply(RaftInvariants::leadersDifferInTerm))
        .invariant(
            "committed entries agree", ofEach.apply(forEachPair(RaftInvariants::agreeOnCommitted)))
        .invariant(
            "a leader has what was committed before",
            ofEach.apply(forEachPair(RaftInvariants::inherits)));
  }

  private static boolean leadersDifferInTerm(List<Replica> replicas) {
    var terms = new BitSet();
    for (Replica replica : replicas) {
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

  private static boolean commitsCannotBeLost(List<Replica> replicas) {
    LogId committed = new LogId(0, 0);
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

  private static Predicate<List<Replica>> forEachPair(BiPredicate<Replica, Replica> holds) {
    return replicas -> {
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
