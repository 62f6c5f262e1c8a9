package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A founding shard and all that are split off from it: which of them owns what. A hand-over is one
 * step here, and moves nothing but the name of the owner. That is the whole promise of a split.
 */
final class Lineage {
  /** A weight's counts promise nothing. This is as far as a search tries them. */
  private static final int MOST_KEYS = 4;

  final Atlas atlas;

  /** The founder's first slots. They stay within the lineage. */
  final Span slots;

  private final int founder;
  private final NavigableMap<Integer, Member> members = new TreeMap<>();

  Lineage(ShardMap founding, int founder, Judge judge) {
    this.founder = founder;
    atlas = new Atlas(founding);
    slots = founding.rangesOf(founder).getFirst().slots();
    member(founder).spans.add(slots);
    member(founder).judge = judge;
  }

  void resume(Past past) {
    Member member = member(past.shard());
    member.spans.clear();
    member.spans.add(past.slots());
    member.gifts.addAll(past.gifts());
    member.judge = past.judge();
    past.gifts().forEach(atlas::learn);
  }

  int founder() {
    return founder;
  }

  /** The shard that has a replica at one of the model's addresses. */
  Member at(Ref<?> address) {
    int shard = Integer.parseInt(address.name());
    atlas.learn(shard, List.of(address.node()));
    return member(shard);
  }

  /** The members whose steps are wanted. */
  List<Member> among(Actions actions) {
    Collection<Integer> shards = actions.among(Integer.class, members.keySet());
    return shards.isEmpty() ? List.of() : shards.stream().map(members::get).toList();
  }

  /** The members that own slots. */
  List<Member> owners() {
    return members.values().stream().filter(member -> !member.spans.isEmpty()).toList();
  }

  /** The member of this id, if it owns slots. */
  Optional<Member> owner(int shard) {
    return Optional.ofNullable(members.get(shard)).filter(member -> !member.spans.isEmpty());
  }

  Member anyOwner(Context context) {
    return members.get(context.choose(owners().stream().map(member -> member.shard).toList()));
  }

  Member ownerOf(int slot) {
    return members.values().stream().filter(member -> member.owns(slot)).findFirst().orElseThrow();
  }

  /** Every span that has been split. */
  List<Span> bygoneSpans() {
    return owners().stream()
        .flatMap(member -> member.spans.stream().limit(member.spans.size() - 1))
        .toList();
  }

  /** Every span that has ever held the slot. */
  List<Span> spansWith(int slot) {
    return members.values().stream()
        .flatMap(member -> member.spans.stream())
        .filter(span -> span.contains(slot))
        .toList();
  }

  /** Where a member sends those who ask it about a slot that it has handed over. */
  Optional<ShardMap.Range> routeFrom(Member member, int slot) {
    return member.gifts.stream()
        .filter(gift -> gift.slots().contains(slot))
        .map(gift -> routeOf(gift, atlas.newest().ownerOf(gift.first())))
        .findFirst();
  }

  /** Every route that a member might give, with new nodes or old. */
  List<ShardMap.Range> routes() {
    var routes = new ArrayList<ShardMap.Range>();
    for (Member member : members.values()) {
      for (ShardMap.Range gift : member.gifts) {
        atlas.versionsOf(gift.owner().shard()).forEach(it -> routes.add(routeOf(gift, it)));
      }
    }
    return routes;
  }

  /** Every list of nodes that a member has had since the cluster was founded. */
  List<ShardMap.Owner> relocations() {
    return members.keySet().stream()
        .flatMap(shard -> atlas.versionsOf(shard).stream())
        .filter(owner -> owner.epoch() > ShardMap.FOUNDING)
        .toList();
  }

  /** A message from one member to another crosses the network, like any other between shards. */
  <M> void send(Ref<M> to, M message, ModelContext context) {
    boolean within =
        to.face().equals(Fellow.SHARD) && members.containsKey(Integer.parseInt(to.name()));
    if (!within) {
      context.send(to, message);
      return;
    }
    members.keySet().stream()
        .flatMap(shard -> atlas.nodesOf(shard).stream().map(node -> Shard.at(node, shard)))
        .filter(address -> address.node() != to.node())
        .findFirst()
        .map(context::at)
        .orElse(context)
        .send(to, message);
  }

  void take(Resharding.Order order, Member member) {
    switch (order) {
      case Resharding.Move move -> {
        atlas.learn(member.shard, move.members());
        member.take(move);
      }
      case Resharding.Split split -> {
        atlas.learn(split.child());
        member.take(split);
      }
      case Resharding.CallOff off -> member.take(off);
      case Resharding.Weigh weigh -> member.take(weigh);
      case Resharding.Chart(ShardMap map) -> atlas.learn(map);
    }
  }

  void offer(Actions actions) {
    for (Member member : among(actions)) {
      member.offer(actions, gift -> inherit(member, gift), context -> weigh(member, context));
    }
  }

  private void inherit(Member parent, ShardMap.Range gift) {
    Member child = member(gift.owner().shard());
    Require.ofSender(child.spans.isEmpty(), "a child is named in one split only");
    child.spans.add(gift.slots());
    child.judge = parent.judge;
    atlas.learn(gift);
  }

  private Resharding.Weight weigh(Member member, Context context) {
    var owned = new ArrayList<Optional<Span>>();
    member.spans.forEach(span -> owned.add(Optional.of(span)));
    if (member.shard != founder) {
      owned.add(Optional.empty());
    }
    return new Resharding.Weight(
        member.shard,
        context.choose(atlas.nodesOf(member.shard)),
        context.choose(owned),
        context.chooseCount(MOST_KEYS + 1),
        context.chooseCount(MOST_KEYS + 1));
  }

  private Member member(int shard) {
    return members.computeIfAbsent(shard, Member::new);
  }

  private static ShardMap.Range routeOf(ShardMap.Range gift, ShardMap.Owner child) {
    return new ShardMap.Range(gift.slots(), child, gift.epoch());
  }
}
