package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.View;
import dev.piecewise.store.contracts.log.model.AnyLogClient;
import dev.piecewise.store.replication.Membership;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The states that searches start from, must reach, or must be able to end in. */
final class RaftStates {
  private RaftStates() {}

  /** The first leader leaderships, all is quiet, and the clients have their whole budget left. */
  static boolean isFounded(View view) {
    return view.inFlight() == 0
        && client(view).asked() == 0
        && statuses(view).stream().noneMatch(each -> each.term() > 1 || each.fetching())
        && isSettled(view);
  }

  static boolean hasAnotherLeader(View view) {
    return any(view, each -> each.leading() && each.node() != 0);
  }

  static boolean hasTwoLeaderships(View view) {
    return client(view).leaders() > 1;
  }

  /** A deposed leader does not know it, and its successor has applied something that it lacks. */
  static boolean hasOvertakenLeader(View view) {
    return hasTwoLeaderships(view)
        && any(view, each -> each.leading() && each.stored() < client(view).highestApplied());
  }

  static boolean isChangingMembers(View view) {
    return any(view, each -> each.members().isChanging());
  }

  /**
   * The log has done all that it was asked to, or else has an excuse: nodes are gone for good, and
   * those that are left are not a trusted majority of the members, or do not know who these are.
   */
  static boolean isSettledOrExcused(View view) {
    return isSettled(view) || lacksQuorum(view) || isLost(view);
  }

  /**
   * Placement balances leaders only by naming them first. A node that is gone may be that one, or
   * may keep a change of members from ending, and nothing is handed back during a change.
   */
  static boolean isLedAsPreferredOrExcused(View view) {
    return client(view).gone() > 0
        || lacksQuorum(view)
        || (isSettled(view)
            && any(view, it -> it.leading() && it.members().voters().getFirst() == it.node()));
  }

  static boolean noLeaderIsAlone(View view) {
    AnyLogClient client = client(view);
    return !any(
        view,
        it -> it.leading() && !it.members().isQuorum(node -> !client.isGone(node), _ -> true));
  }

  /** One leader has served its client, and every running member is trusted and has caught up. */
  static boolean isSettled(View view) {
    AnyLogClient client = client(view);
    ReplicaStatus leader =
        statuses(view).stream().filter(ReplicaStatus::leading).findFirst().orElse(null);
    if (leader == null
        || leader.members().isChanging()
        || !client.isServed(leader.members().assigned())) {
      return false;
    }
    Predicate<ReplicaStatus> caughtUp =
        each ->
            each.trusted()
                && leader.members().includes(each.node())
                && each.leader() == leader.node()
                && each.commitIndex() == leader.lastIndex()
                && client.applied(each.node()) == client.highestApplied();
    return leader.members().assigned().stream()
        .allMatch(
            node ->
                client.isGone(node)
                    || any(view, each -> each.node() == node && caughtUp.test(each)));
  }

  static boolean any(View view, Predicate<ReplicaStatus> holds) {
    for (Replica replica : view.all(Replica.class)) {
      if (replica.hasStarted() && holds.test(replica.status())) {
        return true;
      }
    }
    return false;
  }

  static List<Replica> replicas(View view) {
    var started = new ArrayList<>(view.all(Replica.class));
    started.removeIf(replica -> !replica.hasStarted());
    return started;
  }

  private static boolean lacksQuorum(View view) {
    AnyLogClient client = client(view);
    Predicate<Membership> stalled =
        members ->
            !members.voters().isEmpty()
                && !members.isQuorum(
                    node -> !client.isGone(node),
                    node -> any(view, each -> each.node() == node && each.trusted()));
    // A replica that was removed keeps its old members for ever, and they excuse nothing.
    long committed = statuses(view).stream().mapToLong(ReplicaStatus::commitIndex).max().orElse(0);
    return any(view, each -> each.lastIndex() >= committed && stalled.test(each.members()));
  }

  private static boolean isLost(View view) {
    return client(view).gone() > 1 && !any(view, each -> !each.members().voters().isEmpty());
  }

  static List<ReplicaStatus> statuses(View view) {
    return replicas(view).stream().map(Replica::status).toList();
  }

  static AnyLogClient client(View view) {
    return view.only(AnyLogClient.class);
  }
}
