package dev.piecewise.store.contracts.table.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Once a leadership has had any answer, no earlier leadership gets a new write or confirmation
 * acknowledged. It watches one table.
 */
public final class SingleLeaderMonitor implements Monitor {
  private static final class Claim {
    final int node;
    final long leadership;
    boolean superseded;

    /** The last write and confirmation that were asked before it was superseded. */
    long timelyWrite;

    long timelyConfirm;

    Claim(int node, long leadership) {
      this.node = node;
      this.leadership = leadership;
    }
  }

  /** The leaderships that have not ended, oldest first. */
  private final List<Claim> claims = new ArrayList<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Delivered(var to, Table.Request request) -> asked(claimOf(to.node()), request);
      case Event.Sent(var to, Table.Reply reply, var _) -> replied(to.node(), reply);
      case Event.Crashed(int node, var _) -> claims.remove(claimOf(node));
      default -> {}
    }
  }

  private static void asked(Claim claim, Table.Request request) {
    if (claim != null && claim.leadership == request.leadership() && !claim.superseded) {
      switch (request) {
        case Table.Write write -> claim.timelyWrite = write.number();
        case Table.ConfirmLeadership confirmLeadership ->
            claim.timelyConfirm = confirmLeadership.number();
        case Table.Query _, Table.ChangeMembers _, Table.KeepLeadership _, Table.Closed _ -> {}
      }
    }
  }

  private void replied(int node, Table.Reply reply) {
    Claim claim = claimOf(node);
    switch (reply) {
      case Table.BecameLeader becameLeader -> {
        Require.that(claim == null, "a leadership ends before the replica's next begins");
        claims.add(new Claim(node, becameLeader.leadership()));
      }
      case Table.BecameFollower _ -> claims.remove(claim);
      case Table.Written written -> {
        answered(claim, written.leadership());
        Require.that(written.number() <= claim.timelyWrite, "a superseded leadership cannot write");
      }
      case Table.LeadershipConfirmed leadershipConfirmed -> {
        answered(claim, leadershipConfirmed.leadership());
        Require.that(
            leadershipConfirmed.number() <= claim.timelyConfirm,
            "a superseded leadership is not confirmed");
      }
      case Table.Rows rows -> answered(claim, rows.leadership());
      case Table.MembersChanged _, Table.Torn _, Table.Closing _ -> {}
    }
  }

  private void answered(Claim claim, long leadership) {
    Require.that(
        claim != null && claim.leadership == leadership,
        "answers come only during their leadership");
    claims.subList(0, claims.indexOf(claim)).forEach(earlier -> earlier.superseded = true);
  }

  private Claim claimOf(int node) {
    return claims.stream().filter(claim -> claim.node == node).findFirst().orElse(null);
  }
}
