package dev.piecewise.store.placement.checks;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.placement.UserProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Grants a user, perhaps gives up on that, and deletes the user. Copies of the grant keep coming,
 * as they do from a node that was paused. No read after the deletion may show the user.
 */
final class RevokingOperator implements Machine<Object> {
  static final String USER = "loans";

  private record Tick() {}

  private Placement.Ask grant;
  private Placement.Ask deletion;
  private boolean isDeleted;

  /** Rises whenever earlier reads become useless. It numbers reads and requests. */
  private long step;

  boolean isDeleted() {
    return isDeleted;
  }

  @Override
  public void start(Context context) {
    context.send(
        UserProtocol.replicaAt(context.self().node()),
        new UserProtocol.Enable(context.self(UserProtocol.CLIENT), true));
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
    if (deletion != null) {
      context.send(desk, deletion);
    }
    context.send(
        UserProtocol.replicaAt(0),
        new UserProtocol.Read(step, Optional.ofNullable(deletion).map(Placement.Ask::id)));
    context.setTimer(tick, Duration.ofSeconds(1));
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case UserProtocol.ReadReply reply when reply.number() == step -> hear(reply, context);
      case Placement.Answer(long id, var outcome) when deletion != null && id == deletion.id() ->
          end(outcome);
      case Placement.Answer(long id, ChangeOutcome.Refused _) when id == grant.id() ->
          context.mark("late grant refused");
      default -> {}
    }
  }

  private void hear(UserProtocol.ReadReply reply, Context context) {
    if (isDeleted) {
      Require.ofSender(reply.users().find(USER).isEmpty(), "a deleted user stays deleted");
    } else if (grant == null) {
      grant = ask(new TopologyChange.SetUser(USER, List.of("on")), reply.fence(), context);
    } else if (deletion == null) {
      deletion = ask(new TopologyChange.DeleteUsers(List.of(USER)), reply.fence(), context);
    } else {
      reply.unwitnessed().ifPresent(this::end);
    }
  }

  private Placement.Ask ask(TopologyChange.OfUsers change, long fence, Context context) {
    return new Placement.Ask(
        step++, new TopologyChange.Fenced(fence, change), context.self(Placement.CLIENT));
  }

  private void end(ChangeOutcome outcome) {
    isDeleted = outcome instanceof ChangeOutcome.UsersDeleted;
    deletion = null;
    step++;
  }
}
