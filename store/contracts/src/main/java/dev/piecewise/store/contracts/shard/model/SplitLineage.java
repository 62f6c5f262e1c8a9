package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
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
final class SplitLineage {
  /** A weight's counts promise nothing. This is as far as a search tries them. */
  private static final int MOST_KEYS = 4;

  final ModelRoutes modelRoutes;

  /** The founder's first slots. They stay within the lineage. */
  final SlotRange slots;

  private final int founder;
  private final NavigableMap<Integer, ModelShard> members = new TreeMap<>();

  SplitLineage(ShardMap founding, int founder, VoteEvaluator voteEvaluator) {
    this.founder = founder;
    modelRoutes = new ModelRoutes(founding);
    slots = founding.rangesOf(founder).getFirst().slots();
    member(founder).spans.add(slots);
    member(founder).voteEvaluator = voteEvaluator;
  }

  void resume(InitialShardState initialShardState) {
    ModelShard modelShard = member(initialShardState.shard());
    modelShard.spans.clear();
    modelShard.spans.add(initialShardState.slots());
    modelShard.gifts.addAll(initialShardState.gifts());
    modelShard.voteEvaluator = initialShardState.judge();
    initialShardState.gifts().forEach(modelRoutes::learn);
  }

  int founder() {
    return founder;
  }

  /** The shard that has a replica at one of the model's addresses. */
  ModelShard at(Ref<?> address) {
    int shard = Integer.parseInt(address.name());
    modelRoutes.learn(shard, List.of(address.node()));
    return member(shard);
  }

  /** The members whose steps are wanted. */
  List<ModelShard> among(Actions actions) {
    Collection<Integer> shards = actions.among(Integer.class, members.keySet());
    return shards.isEmpty() ? List.of() : shards.stream().map(members::get).toList();
  }

  List<Integer> members() {
    return List.copyOf(members.keySet());
  }

  /** A position in the log of any member that has ever owned the slot. */
  LogDependency anyPosition(int slot, Context context) {
    List<Integer> owners =
        members.values().stream()
            .filter(member -> member.spans.stream().anyMatch(span -> span.contains(slot)))
            .map(member -> member.shard)
            .toList();
    return LogDependency.startOf(context.choose(owners));
  }

  /** The members that own slots. */
  List<ModelShard> owners() {
    return members.values().stream().filter(modelShard -> !modelShard.spans.isEmpty()).toList();
  }

  /** The member of this id, if it owns slots. */
  Optional<ModelShard> owner(int shard) {
    return Optional.ofNullable(members.get(shard))
        .filter(modelShard -> !modelShard.spans.isEmpty());
  }

  ModelShard anyOwner(Context context) {
    return members.get(
        context.choose(owners().stream().map(modelShard -> modelShard.shard).toList()));
  }

  ModelShard ownerOf(int slot) {
    return members.values().stream()
        .filter(modelShard -> modelShard.owns(slot))
        .findFirst()
        .orElseThrow();
  }

  /** Every span that has been split. */
  List<SlotRange> bygoneSpans() {
    return owners().stream()
        .flatMap(modelShard -> modelShard.spans.stream().limit(modelShard.spans.size() - 1))
        .toList();
  }

  /** Every span that has ever held the slot. */
  List<SlotRange> spansWith(int slot) {
    return members.values().stream()
        .flatMap(modelShard -> modelShard.spans.stream())
        .filter(slotRange -> slotRange.contains(slot))
        .toList();
  }

  /** Where a member sends those who ask it about a slot that it has handed over. */
  Optional<ShardMap.Range> routeFrom(ModelShard modelShard, int slot) {
    return modelShard.gifts.stream()
        .filter(gift -> gift.slots().contains(slot))
        .map(gift -> routeOf(gift, modelRoutes.newest().ownerOf(gift.first())))
        .findFirst();
  }

  /** Every route that a member might give, with new nodes or old. */
  List<ShardMap.Range> routes() {
    var routes = new ArrayList<ShardMap.Range>();
    for (ModelShard modelShard : members.values()) {
      for (ShardMap.Range gift : modelShard.gifts) {
        modelRoutes.versionsOf(gift.owner().shard()).forEach(it -> routes.add(routeOf(gift, it)));
      }
    }
    return routes;
  }

  /** Every list of nodes that a member has had since the cluster was founded. */
  List<ShardMap.Owner> relocations() {
    return members.keySet().stream()
        .flatMap(shard -> modelRoutes.versionsOf(shard).stream())
        .filter(owner -> owner.epoch() > ShardMap.FOUNDING)
        .toList();
  }

  /** A message from one member to another crosses the network, like any other between shards. */
  <M> void send(Ref<M> to, M message, ModelContext context) {
    boolean within =
        (to.face().equals(PeerShard.SHARD) || to.face().equals(Shard.REPLICA))
            && members.containsKey(Integer.parseInt(to.name()));
    if (within) {
      sendRemotely(to, message, context);
    } else {
      context.send(to, message);
    }
  }

  <M> void sendRemotely(Ref<M> to, M message, ModelContext context) {
    members.keySet().stream()
        .flatMap(shard -> modelRoutes.nodesOf(shard).stream().map(node -> Shard.at(node, shard)))
        .filter(address -> address.node() != to.node())
        .findFirst()
        .map(context::at)
        .orElse(context)
        .send(to, message);
  }

  void take(Resharding.Order order, ModelShard modelShard) {
    switch (order) {
      case Resharding.Move move -> {
        modelRoutes.learn(modelShard.shard, move.members());
        modelShard.take(move);
      }
      case Resharding.Split split -> {
        modelRoutes.learn(split.child());
        modelShard.take(split);
      }
      case Resharding.CancelSplit off -> modelShard.take(off);
      case Resharding.QuerySize querySize -> modelShard.take(querySize);
      case Resharding.ShardMapUpdate(ShardMap map) -> modelRoutes.learn(map);
    }
  }

  void offer(Actions actions) {
    for (ModelShard modelShard : among(actions)) {
      modelShard.offer(
          actions, gift -> inherit(modelShard, gift), context -> weigh(modelShard, context));
    }
  }

  private void inherit(ModelShard parent, ShardMap.Range gift) {
    ModelShard child = member(gift.owner().shard());
    Require.ofSender(child.spans.isEmpty(), "a child is named in one split only");
    child.spans.add(gift.slots());
    child.voteEvaluator = parent.voteEvaluator;
    modelRoutes.learn(gift);
  }

  private Resharding.SizeReport weigh(ModelShard modelShard, Context context) {
    var owned = new ArrayList<Optional<SlotRange>>();
    modelShard.spans.forEach(slotRange -> owned.add(Optional.of(slotRange)));
    if (modelShard.shard != founder) {
      owned.add(Optional.empty());
    }
    return new Resharding.SizeReport(
        modelShard.shard,
        context.choose(modelRoutes.nodesOf(modelShard.shard)),
        context.choose(owned),
        context.chooseCount(MOST_KEYS + 1),
        context.chooseCount(MOST_KEYS + 1));
  }

  private ModelShard member(int shard) {
    return members.computeIfAbsent(shard, ModelShard::new);
  }

  private static ShardMap.Range routeOf(ShardMap.Range gift, ShardMap.Owner child) {
    return new ShardMap.Range(gift.slots(), child, gift.epoch());
  }
}
