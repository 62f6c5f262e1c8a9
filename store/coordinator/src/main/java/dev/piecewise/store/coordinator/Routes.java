package dev.piecewise.store.coordinator;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** The newest shard map that a coordinator has seen, with a {@link Route} to each shard. */
final class Routes {
  final ResponsiveNodes responsive = new ResponsiveNodes();

  private final Settings settings;
  private final Map<Integer, Route> byShard = new HashMap<>();

  /** The shards whose routes need ticks, so that a tick costs nothing for the healthy ones. */
  private final TreeSet<Integer> troubled = new TreeSet<>();

  private ShardMap map;

  /** For how long leaders have been sought without a word from anyone else. */
  private int deafTicks;

  Routes(ShardMap map, Settings settings) {
    this.settings = settings;
    adopt(map);
  }

  ShardMap map() {
    return map;
  }

  void adopt(ShardMap newMap) {
    map = newMap;
    var former = new HashMap<>(byShard);
    byShard.clear();
    for (ShardMap.Owner owner : map.owners()) {
      Route route = former.getOrDefault(owner.shard(), new Route(owner, settings));
      route.moveTo(owner);
      byShard.put(owner.shard(), route);
    }
    troubled.retainAll(byShard.keySet());
    byShard.values().forEach(this::watch);
  }

  Route of(int slot) {
    return byShard.get(map.ownerOf(slot).shard());
  }

  /** Null if the map has no such shard. */
  Route ofShard(int shard) {
    return byShard.get(shard);
  }

  void noteSilence(int slot, Context context) {
    Route route = of(slot);
    route.noteSilence(context);
    watch(route);
  }

  void aged(int shard, long generation) {
    Route route = byShard.get(shard);
    if (route != null) {
      route.aged(generation);
    }
  }

  void pause(int shard) {
    Route route = byShard.get(shard);
    if (route != null) {
      route.pause();
      watch(route);
    }
  }

  /** Takes a replica's word, and tells whether its shard's requests must be sent again. */
  boolean hear(Shard.Leader hint, Context context) {
    Route route = byShard.get(hint.shard());
    if (route == null) {
      return false;
    }
    if (hint.node() != context.self().node() || hint.leader() == hint.node()) {
      heard();
    }
    boolean resend = route.hear(hint, context);
    watch(route);
    return resend;
  }

  void heard() {
    deafTicks = 0;
  }

  /** Whether most shards are sought in vain. The others are then unlikely to be in reach. */
  boolean isCutOff() {
    return deafTicks > settings.downTicks() && 2 * troubled.size() > byShard.size();
  }

  boolean needTicks() {
    return !troubled.isEmpty();
  }

  void tick(Context context) {
    responsive.tick();
    troubled.forEach(shard -> byShard.get(shard).tick(context));
    troubled.removeIf(shard -> !byShard.get(shard).needsTicks());
    deafTicks = troubled.isEmpty() ? 0 : Math.min(deafTicks, settings.downTicks()) + 1;
  }

  SortedMap<Integer, Integer> leaders() {
    var leaders = new TreeMap<Integer, Integer>();
    for (ShardMap.Owner owner : map.owners()) {
      Route route = byShard.get(owner.shard());
      leaders.put(owner.shard(), route.isSearching() ? Shard.NO_LEADER : route.leaderNode());
    }
    return leaders;
  }

  private void watch(Route route) {
    if (route.needsTicks()) {
      troubled.add(route.shard());
    } else {
      troubled.remove(route.shard());
    }
  }
}
