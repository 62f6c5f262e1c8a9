package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All that any replica of a modelled lineage has heard about where shards are. A replica acts on
 * some of it, so messages may go by old news as well as by the newest.
 */
final class ModelRoutes {
  private final SortedMap<Integer, Entry> shards = new TreeMap<>();
  private ShardMap newest;

  private static final class Entry {
    final SortedSet<Integer> nodes = new TreeSet<>();
    final SortedMap<Long, ShardMap.Owner> byEpoch = new TreeMap<>();

    /** Covers every slot that the shard was ever said to own; null if there is none. */
    SlotRange reach;
  }

  ModelRoutes(ShardMap founding) {
    newest = founding;
    founding.ranges().forEach(this::note);
  }

  ShardMap newest() {
    return newest;
  }

  void learn(ShardMap map) {
    newest = newest.with(map);
    map.ranges().forEach(this::note);
  }

  void learn(ShardMap.Range range) {
    newest = newest.with(range);
    note(range);
  }

  void learn(ShardMap.Owner owner) {
    newest = newest.with(owner);
    note(owner);
  }

  void learn(int shard, List<Integer> nodes) {
    entry(shard).nodes.addAll(nodes);
  }

  List<Integer> shards() {
    return List.copyOf(shards.keySet());
  }

  List<Integer> nodesOf(int shard) {
    return List.copyOf(shards.get(shard).nodes);
  }

  List<ShardMap.Owner> versionsOf(int shard) {
    return List.copyOf(shards.get(shard).byEpoch.values());
  }

  /** Any replica of the shard. */
  Ref<PeerShard.Message> replica(int shard, Context context) {
    return PeerShard.at(context.choose(nodesOf(shard)), shard);
  }

  /** Any replica of the slot's owner, by the newest news. */
  Ref<PeerShard.Message> owner(int slot, Context context) {
    ShardMap.Owner owner = newest.ownerOf(slot);
    return PeerShard.at(context.choose(owner.nodes()), owner.shard());
  }

  /** Any replica of any shard that was ever said to own one of the slots. */
  Ref<PeerShard.Message> anyOwner(List<Integer> slots, Context context) {
    var owners = new ArrayList<Integer>();
    shards.forEach(
        (shard, entry) -> {
          if (entry.reach != null && slots.stream().anyMatch(entry.reach::contains)) {
            owners.add(shard);
          }
        });
    return replica(context.choose(owners), context);
  }

  private void note(ShardMap.Range range) {
    Entry entry = note(range.owner());
    SlotRange old = entry.reach == null ? range.slots() : entry.reach;
    entry.reach =
        new SlotRange(Math.min(old.first(), range.first()), Math.max(old.last(), range.last()));
  }

  private Entry note(ShardMap.Owner owner) {
    Entry entry = entry(owner.shard());
    entry.nodes.addAll(owner.nodes());
    entry.byEpoch.put(owner.epoch(), owner);
    return entry;
  }

  private Entry entry(int shard) {
    return shards.computeIfAbsent(shard, _ -> new Entry());
  }
}
