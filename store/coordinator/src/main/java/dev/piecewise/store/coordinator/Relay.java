package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.store.Answer;
import dev.piecewise.store.contracts.store.Command.RunOnce;
import dev.piecewise.store.contracts.store.Store;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Hands a transaction with an id to the coordinator beside the leader of its hottest shard. That shard's
 * messages then stay within a node, and all copies of an id meet in one place.
 *
 * <p>The link may repeat a request, so no refusal can say that it never will take effect.
 */
final class Relay {
  private final Routes routes;
  private final Settings settings;
  private final Map<Long, Handed> handed = new LinkedHashMap<>();
  private final Map<Integer, Long> uses = new HashMap<>();
  private long lastTag;

  private static final class Handed {
    final Store.Request original;
    int ticks;

    Handed(Store.Request original) {
      this.original = original;
    }
  }

  Relay(Routes routes, Settings settings) {
    this.routes = routes;
    this.settings = settings;
  }

  boolean needsTicks() {
    return !handed.isEmpty();
  }

  /** Returns false if the request is to be run here. */
  boolean handOver(Store.Request request, Context context) {
    boolean handedHere = request.client().name().equals(context.self().name());
    if (handedHere || !settings.door().adapts() || !(request.command() instanceof RunOnce once)) {
      return false;
    }
    Route home = homeOf(once);
    if (!home.isOpen() || home.leaderNode() == context.self().node()) {
      return false;
    }
    handed.put(lastTag == 0 ? lastTag = context.incarnation() | 1 : ++lastTag, new Handed(request));
    send(home.leaderNode(), lastTag, request, context);
    return true;
  }

  void hear(Store.Reply reply, Context context) {
    Handed request = handed.remove(reply.tag());
    if (request != null) {
      Answer answer =
          reply.answer() instanceof Answer.TryAgain ? new Answer.InDoubt() : reply.answer();
      context.send(request.original.client(), new Store.Reply(request.original.tag(), answer));
    }
  }

  /** What is not answered in time is run here as well. The id keeps it to one effect. */
  void tick(Context context) {
    for (Map.Entry<Long, Handed> entry : List.copyOf(handed.entrySet())) {
      if (++entry.getValue().ticks == settings.resendTicks()) {
        send(context.self().node(), entry.getKey(), entry.getValue().original, context);
      }
    }
  }

  private Route homeOf(RunOnce once) {
    Route hottest = routes.of(Slots.of(once.id()));
    uses.merge(hottest.shard(), 1L, Long::sum);
    for (Op op : once.ops()) {
      Route route = routes.of(Slots.of(op.key()));
      // Only a clear lead counts, so that all coordinators choose alike.
      if (uses.merge(route.shard(), 1L, Long::sum) > 3 * uses.get(hottest.shard()) / 2) {
        hottest = route;
      }
    }
    return hottest;
  }

  private static void send(int node, long tag, Store.Request request, Context context) {
    context.send(
        context.self(Store.COORDINATOR).on(node),
        new Store.Request(context.self(Store.CLIENT), tag, request.command(), request.patient()));
  }
}
