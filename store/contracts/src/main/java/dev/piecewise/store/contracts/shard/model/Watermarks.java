package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * When a modelled shard may forget a vote: only if no shard can still be in doubt about it. A seal
 * takes effect here when it first shows, since refusing is allowed at any time anyway.
 */
final class Watermarks {
  private final ShardMap map;
  private final int shard;

  /** The watermarks that the shard might name: just above a stamp, or what a fellow asked for. */
  private final SortedSet<Long> marks = new TreeSet<>();

  /** For each watermark, who asked about it, and whether they are owed an answer. */
  private final SortedMap<Long, SortedMap<Ref<Fellow.Message>, Boolean>> askers = new TreeMap<>();

  private final SortedMap<Integer, Long> settledBelow = new TreeMap<>();
  private long sealedBelow;

  Watermarks(ShardMap map, int shard) {
    this.map = map;
    this.shard = shard;
  }

  void saw(Attempt attempt) {
    marks.add(attempt.stamp() + 1);
  }

  void asked(Fellow.Seal seal) {
    marks.add(seal.below());
    askers
        .computeIfAbsent(seal.below(), _ -> new TreeMap<>(Ballot.ByName.INSTANCE))
        .put(seal.asker(), true);
  }

  void heard(Fellow.Settled settled) {
    settledBelow.merge(settled.shard(), settled.below(), Math::max);
  }

  Collection<Long> marks() {
    return marks;
  }

  long sealedBelow() {
    return sealedBelow;
  }

  void seal(long below) {
    sealedBelow = Math.max(sealedBelow, below);
  }

  boolean fellowsAreSettledPast(Attempt attempt) {
    return fellows().stream()
        .allMatch(it -> settledBelow.getOrDefault(it.shard(), 0L) > attempt.stamp());
  }

  void offer(Actions actions, List<Integer> nodes, long oldestUndecidedStamp) {
    if (!marks.isEmpty() && map.ranges().size() > 1) {
      actions.mishap("ask for a seal", context -> askForSeal(nodes, context));
    }
    for (long below : actions.among(Long.class, askers.keySet())) {
      if (below <= oldestUndecidedStamp) {
        askers.get(below).forEach((asker, owed) -> offerAnswer(actions, below, asker, owed));
      }
    }
  }

  private void offerAnswer(Actions actions, long below, Ref<Fellow.Message> asker, boolean owed) {
    Consumer<Context> answer =
        context -> {
          seal(below);
          askers.get(below).put(asker, false);
          context.send(asker, new Fellow.Settled(shard, below));
        };
    Steps.willIf(owed, actions, "tell " + asker + " all is settled below " + below, answer);
  }

  private void askForSeal(List<Integer> nodes, Context context) {
    ShardMap.Owner fellow = context.choose(fellows());
    var seal =
        new Fellow.Seal(
            context.choose(List.copyOf(marks)), Fellow.at(context.choose(nodes), shard));
    context.send(Fellow.at(context.choose(fellow.nodes()), fellow.shard()), seal);
  }

  private List<ShardMap.Owner> fellows() {
    return map.owners().stream().filter(owner -> owner.shard() != shard).toList();
  }
}
