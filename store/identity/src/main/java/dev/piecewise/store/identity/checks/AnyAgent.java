package dev.piecewise.store.identity.checks;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** A node's agent and directory, doing whatever {@link Identity} allows. */
final class AnyAgent implements Machine<Object>, Spontaneous {
  static final Bytes ORIGIN = Bytes.of("origin");
  private static final int POSITIONS = 3;

  private boolean isJudged;
  private boolean isReading;
  private boolean hasClaimed;

  @Override
  public void start(Context context) {
    Identity.Origin origin =
        context.disk().get(ORIGIN) instanceof Identity.Origin it ? it : Identity.Origin.EMPTY;
    send(new Identity.Open(context.self(Identity.AGENT), origin, Optional.empty()), context);
  }

  @Override
  public void receive(Object message, Context context) {
    switch (message) {
      case Identity.Judged judged -> {
        isJudged = true;
        context.mark("agent told " + judged.verdict().name().toLowerCase(Locale.ROOT));
        context.disk().put(ORIGIN, Identity.Origin.JUDGED);
        context.disk().sync(new Identity.VerdictStored());
      }
      case Identity.TrustSince _ -> {}
      case Identity.Latest _ -> isReading = false;
      case Identity.Written _ -> context.mark("record written");
      default -> context.mark("record superseded");
    }
  }

  @Override
  public void remind(Object reminder, Context context) {
    send((Identity.VerdictStored) reminder, context);
  }

  @Override
  public void offer(Actions actions) {
    if (!hasClaimed) {
      actions.may(
          "claim",
          step -> {
            hasClaimed = true;
            send(new Identity.Claim(), step);
          });
    }
    if (isJudged && !isReading) {
      actions.may(
          "get",
          step -> {
            isReading = true;
            send(new Identity.Get(), step);
          });
    }
    actions.mishap("put", AnyAgent::put);
  }

  /** As two leaders would, each node has a topology of its own for each position. */
  private static void put(Context step) {
    int position = 1 + step.choose(POSITIONS);
    var topology = new Topology(2L * position + step.self().node(), List.of(), List.of());
    send(
        new Identity.Put(new TopologyRecord(position, topology), step.self(Identity.WRITER)), step);
  }

  private static void send(Identity.Request request, Context context) {
    context.send(Identity.NODE.at(context.self().node()), request);
  }
}
