package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The advice by which a coordinator forwards. In a small cluster there is none. */
final class HotShards {
  /** Advice lapses unless it is renewed, which a leader does each second. */
  static final long LEASE_MILLIS = 5_000;

  /**
   * If more than one shard in so many seems hot, forwarding would only add hops to all the load.
   */
  private static final int SHARDS_FOR_A_HOT_ONE = 16;

  /** A delegate with so many more unanswered requests than the second choice is passed over. */
  private static final int FAR_BEHIND = 2;

  /** A hot shard, and two of its delegates. They are the same if there is no other. */
  record Route(int shard, Ref<Forwarding.Message> delegate, Ref<Forwarding.Message> second) {
    Route bySecond() {
      return new Route(shard, second, second);
    }
  }

  private record Lease(Forwarding.HotShard advice, long untilMillis) {}

  private final RoutingTable routingTable;
  private final Map<Integer, Lease> leases = new TreeMap<>();

  /** By node, until when a delegate that fell silent is passed over. */
  private final Map<Integer, Long> avoidedUntilMillis = new TreeMap<>();

  /** By node, how many forwarded requests wait for it. Absent for none. */
  private final Map<Integer, Integer> unanswered = new TreeMap<>();

  HotShards(RoutingTable routingTable) {
    this.routingTable = routingTable;
  }

  void take(Forwarding.HotShard advice, Context context) {
    long nowMillis = context.elapsedMillis();
    if (leases.put(advice.shard(), new Lease(advice, nowMillis + LEASE_MILLIS)) != null) {
      return;
    }
    leases.values().removeIf(lease -> lease.untilMillis() <= nowMillis);
    if (leases.size() > Math.ceilDiv(routingTable.map().ranges().size(), SHARDS_FOR_A_HOT_ONE)) {
      Lease coolest =
          Collections.min(
              leases.values(), Comparator.comparingInt(it -> it.advice().requestsPerSecond()));
      forget(coolest.advice().shard());
    }
  }

  void forget(int shard) {
    leases.remove(shard);
  }

  void avoid(int node, Context context) {
    avoidedUntilMillis.put(node, context.elapsedMillis() + LEASE_MILLIS / 2);
  }

  /** The advice on the hottest shard among a request's keys, or null if there is none. */
  Forwarding.HotShard adviceFor(OpenRequest open, Context context) {
    if (leases.isEmpty() || !open.isSafeToRepeat()) {
      return null;
    }
    Forwarding.HotShard hottest = null;
    for (Op op : open.ops()) {
      Lease lease = leases.get(routingTable.of(Slots.of(op.key())).shard());
      if (lease == null) {
        continue;
      }
      if (lease.untilMillis() <= context.elapsedMillis()) {
        forget(lease.advice().shard());
      } else if (hottest == null
          || lease.advice().requestsPerSecond() > hottest.requestsPerSecond()) {
        hottest = lease.advice();
      }
    }
    return hottest;
  }

  /**
   * Where a request is to go, or null if it is coordinated here. A node keeps to one delegate for a
   * shard, so that its requests share packets, and has a second for when that one falls behind.
   */
  Route routeFor(OpenRequest open, Context context) {
    Forwarding.HotShard advice = adviceFor(open, context);
    int self = context.self().node();
    if (advice == null || advice.delegates().stream().anyMatch(it -> it.node() == self)) {
      return null;
    }
    List<Ref<Forwarding.Message>> chosen =
        advice.delegates().stream()
            .filter(it -> !isAvoided(it.node(), context))
            .sorted(Comparator.comparingLong(it -> -Rendezvous.rank(self, it.node())))
            .limit(2)
            .toList();
    return chosen.isEmpty() ? null : new Route(advice.shard(), chosen.getFirst(), chosen.getLast());
  }

  /** Counts a request as unanswered until {@link #ended}, and returns the route that it takes. */
  Route begin(Route route) {
    int behind = unansweredBy(route.delegate()) - unansweredBy(route.second());
    Route taken = behind >= FAR_BEHIND ? route.bySecond() : route;
    unanswered.merge(taken.delegate().node(), 1, Integer::sum);
    return taken;
  }

  void ended(Route route) {
    unanswered.computeIfPresent(route.delegate().node(), (_, it) -> it > 1 ? it - 1 : null);
  }

  private int unansweredBy(Ref<Forwarding.Message> delegate) {
    return unanswered.getOrDefault(delegate.node(), 0);
  }

  private boolean isAvoided(int node, Context context) {
    Long untilMillis = avoidedUntilMillis.get(node);
    return untilMillis != null && context.elapsedMillis() < untilMillis;
  }
}
