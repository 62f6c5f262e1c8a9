package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.store.CommandResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The origin's side of {@link Forwarding}: it sends requests to delegates, and takes them back. */
final class Forwarder {
  /** A delegate is as slow as its shard, and all who then went round it would swamp the leader. */
  private static final int TRUSTING_PERIODS = 4;

  /** A reminder: the node of a delegate seems to be down. */
  record Suspicion(int node) {}

  private final RequestScheduler scheduler;
  private final AttemptIdGenerator names;
  private final AdmissionControl admission;
  private final HotShards hotShards;
  private final CoordinatorSettings settings;

  /** By the number of the round's name. The scheduler may end a round, but only at a tick. */
  private final Map<Long, RunningRequest> awaited = new LinkedHashMap<>();

  Forwarder(
      RequestScheduler scheduler,
      AttemptIdGenerator names,
      AdmissionControl admission,
      HotShards hotShards,
      CoordinatorSettings settings) {
    this.scheduler = scheduler;
    this.names = names;
    this.admission = admission;
    this.hotShards = hotShards;
    this.settings = settings;
  }

  /** Returns false if the request is to be coordinated here. */
  boolean tryToForward(RunningRequest request, Context context) {
    OpenRequest open = request.open;
    // A deadline that is past or too far off gets its own error only from here.
    if (open.route == null
        || open.deadline.hasPassed(context)
        || request.commandHandler.ask(context) instanceof RoundRequest.Expire) {
      return false;
    }
    context.mark("forwarded");
    AttemptId name = names.next(context);
    request.mayRunElsewhere = open.hasId();
    scheduler.begin(request, new ForwardRound(name), context);
    awaited.put(name.number(), request);
    open.route = hotShards.begin(open.route);
    context.send(
        open.route.delegate(),
        new Forwarding.Request(name, open.request.command(), context.self(Forwarding.COORDINATOR)));
    return true;
  }

  void hear(Forwarding.Reply reply, Context context) {
    RunningRequest request = awaited.get(reply.name().number());
    if (request == null || !request.shardRound.attempt().equals(reply.name())) {
      return;
    }
    int shard = request.open.route.shard();
    stopWaiting(request, context);
    reply
        .advice()
        .ifPresentOrElse(it -> hotShards.take(it, context), () -> hotShards.forget(shard));
    switch (reply.result()) {
      // That is true only of the one copy. An attempt from here needs no such promise.
      case CommandResult.TooFar _ -> scheduler.start(request, context);
      case CommandResult.TryAgain refusal -> {
        context.mark("refused: by a delegate");
        admission.refusedByADelegate();
        if (request.open.hasId()) {
          scheduler.answer(request, refusal, context);
        } else {
          scheduler.start(request, context);
        }
      }
      default -> {
        context.mark("passed on a delegate's answer");
        admission.voted(request.open, shard, request.roundTicks, context);
        scheduler.answer(request, reply.result(), context);
      }
    }
  }

  /** Follows the scheduler's tick. */
  void tick(Context context) {
    if (awaited.isEmpty()) {
      return;
    }
    for (var each = awaited.values().iterator(); each.hasNext(); ) {
      RunningRequest request = each.next();
      if (request.shardRound == null) {
        each.remove();
        hotShards.ended(request.open.route);
        context.cancel(suspicionOf(request));
      }
    }
    int factor = scheduler.patienceFactor();
    for (RunningRequest request : List.copyOf(awaited.values())) {
      if (request.roundTicks >= Math.max(TRUSTING_PERIODS, 2 * factor) * settings.resendTicks()) {
        takeBack(request, context);
      } else if (request.roundTicks
          >= factor * settings.quietTicks() + 2 * admission.delayTicks()) {
        Suspicion suspicion = suspicionOf(request);
        context.onSuspicion(suspicion.node(), suspicion);
      }
    }
  }

  /** Coordinates here all that was forwarded to the suspected node. */
  void giveUpDelegate(Suspicion suspicion, Context context) {
    hotShards.avoid(suspicion.node(), context);
    for (RunningRequest request : List.copyOf(awaited.values())) {
      if (suspicionOf(request).equals(suspicion)) {
        context.mark("gave up a delegate");
        takeBack(request, context);
      }
    }
  }

  private void takeBack(RunningRequest request, Context context) {
    context.mark("took back a forwarded request");
    stopWaiting(request, context);
    request.commandHandler.expectTwin();
    scheduler.start(request, context);
  }

  /** A watched node is pinged. Any other request that still waits for it renews the watch. */
  private void stopWaiting(RunningRequest request, Context context) {
    awaited.remove(scheduler.endRound(request, context).attempt().number());
    hotShards.ended(request.open.route);
    context.cancel(suspicionOf(request));
  }

  private static Suspicion suspicionOf(RunningRequest request) {
    return new Suspicion(request.open.route.delegate().node());
  }
}
