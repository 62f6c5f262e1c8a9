package dev.piecewise.store.contracts.table.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Once a reign has had any answer, no earlier reign gets a new write or confirmation acknowledged.
 * It watches one table.
 */
public final class SingleLeaderMonitor implements Monitor {
  private static final class Claim {
    final int node;
    final long reign;
    boolean superseded;

    /** The last write and confirmation that were asked before it was superseded. */
    long timelyWrite;

    long timelyConfirm;

    Claim(int node, long reign) {
      this.node = node;
      this.reign = reign;
    }
  }

  /** The reigns that have not ended, oldest first. */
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
    if (claim != null && claim.reign == request.reign() && !claim.superseded) {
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
        Require.that(claim == null, "a reign ends before the replica's next begins");
        claims.add(new Claim(node, becameLeader.reign()));
      }
      case Table.BecameFollower _ -> claims.remove(claim);
      case Table.Written written -> {
        answered(claim, written.reign());
        Require.that(written.number() <= claim.timelyWrite, "a superseded reign cannot write");
      }
      case Table.LeadershipConfirmed leadershipConfirmed -> {
        answered(claim, leadershipConfirmed.reign());
        Require.that(
            leadershipConfirmed.number() <= claim.timelyConfirm,
            "a superseded reign is not confirmed");
      }
      case Table.Rows rows -> answered(claim, rows.reign());
      case Table.MembersChanged _, Table.Torn _, Table.Closing _ -> {}
    }
  }

  private void answered(Claim claim, long reign) {
    Require.that(claim != null && claim.reign == reign, "answers come only during their reign");
    claims.subList(0, claims.indexOf(claim)).forEach(earlier -> earlier.superseded = true);
  }

  private Claim claimOf(int node) {
    return claims.stream().filter(claim -> claim.node == node).findFirst().orElse(null);
  }
}
