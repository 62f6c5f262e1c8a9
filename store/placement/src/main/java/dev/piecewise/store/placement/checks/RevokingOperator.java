package dev.piecewise.store.placement.checks;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.placement.UserProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Grants a right, perhaps gives up on that, and revokes it. Copies of the grant keep coming, as
 * they do from a node that was paused. No read after the revocation may show the right.
 */
final class RevokingOperator implements Machine<Object> {
  enum Right {
    TO_LOG_IN,
    TO_WRITE_PLAINLY;

    private static final String USER = "loans";
    private static final String KEYS = "ledger:*";

    TopologyChange.OfUsers change(boolean grants) {
      if (this == TO_WRITE_PLAINLY) {
        return new TopologyChange.SetGuard(KEYS, !grants);
      }
      return grants
          ? new TopologyChange.SetUser(USER, List.of("on"))
          : new TopologyChange.DeleteUsers(List.of(USER));
    }

    boolean isIn(UserList users) {
      return this == TO_LOG_IN ? users.find(USER).isPresent() : !users.guards().contains(KEYS);
    }
  }

  private record Tick() {}

  private final Right right;
  private Placement.Ask grant;
  private Placement.Ask revocation;
  private boolean isRevoked;

  /** Rises whenever earlier reads become useless. It numbers reads and requests. */
  private long step;

  RevokingOperator(Right right) {
    this.right = right;
  }

  boolean isRevoked() {
    return isRevoked;
  }

  @Override
  public void start(Context context) {
    context.send(
        UserProtocol.replicaAt(context.self().node()),
        new UserProtocol.Enable(context.self(UserProtocol.CLIENT)));
    if (context.self().node() == 0) {
      remind(new Tick(), context);
    }
  }

  @Override
  public void remind(Object tick, Context context) {
    var desk = Placement.DESK.at(0);
    if (grant != null && context.chooseBoolean()) {
      context.send(desk, grant);
    }
    if (revocation != null) {
      context.send(desk, revocation);
    }
    context.send(
        UserProtocol.replicaAt(0),
        new UserProtocol.Read(step, Optional.ofNullable(revocation).map(Placement.Ask::id)));
    context.setTimer(tick, Duration.ofSeconds(1));
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case UserProtocol.ReadReply reply when reply.number() == step -> hear(reply, context);
      case Placement.Answer(long id, var outcome)
          when revocation != null && id == revocation.id() ->
          end(outcome);
      case Placement.Answer(long id, ChangeOutcome.Refused _) when id == grant.id() ->
          context.mark("late grant refused");
      default -> {}
    }
  }

  private void hear(UserProtocol.ReadReply reply, Context context) {
    if (isRevoked) {
      Require.ofSender(!right.isIn(reply.users()), "a revoked right stays revoked");
    } else if (grant == null) {
      grant = ask(right.change(true), reply.fence(), context);
    } else if (revocation == null) {
      revocation = ask(right.change(false), reply.fence(), context);
    } else {
      reply.unwitnessed().ifPresent(this::end);
    }
  }

  private Placement.Ask ask(TopologyChange.OfUsers change, long fence, Context context) {
    return new Placement.Ask(
        step++, new TopologyChange.Fenced(fence, change), context.self(Placement.CLIENT));
  }

  private void end(ChangeOutcome outcome) {
    isRevoked = !(outcome instanceof ChangeOutcome.Refused);
    revocation = null;
    step++;
  }
}
