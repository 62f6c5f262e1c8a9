package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.PeerShard;
import dev.piecewise.store.contracts.shard.RecoveryPointCheck;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The pieces that checks of shards, and of their coordinators, are put together from. */
public final class ShardPieces {
  /**
   * What a shard's model is made from, and so the real shard that it stands for.
   *
   * @param asksPeers whether it may ask other shards for their recovery points. Only a check with a
   *     real shard can tell
   */
  public record Recipe(
      ShardMap map,
      int shard,
      List<ShardMap.Owner> descendants,
      Map<Bytes, VersionedValue> cells,
      ShardModel.Aging aging,
      boolean asksPeers)
      implements Supplier<ShardModel> {
    public Recipe(
        ShardMap map,
        int shard,
        List<ShardMap.Owner> descendants,
        Map<Bytes, VersionedValue> cells,
        ShardModel.Aging aging) {
      this(map, shard, descendants, cells, aging, false);
    }

    @Override
    public ShardModel get() {
      var model = new ShardModel(map, shard, cells, aging);
      if (asksPeers) {
        model.askForRecoveryPoints();
      }
      return model;
    }

    /** The compiler's would print the cells in the JVM's order. */
    @Override
    public String toString() {
      return "Recipe" + List.of(map, shard, descendants, new TreeMap<>(cells), aging, asksPeers);
    }
  }

  private ShardPieces() {}

  /** Stands in for one shard, which starts with those of the {@code cells} that are its own. */
  public static Piece model(
      ShardMap map, int shard, Map<Bytes, VersionedValue> cells, ShardModel.Aging aging) {
    return model(map, shard, List.of(), cells, aging);
  }

  /** Stands in for a shard and for those that may be split off from it, or from them. */
  public static Piece model(
      ShardMap map,
      int shard,
      List<ShardMap.Owner> descendants,
      Map<Bytes, VersionedValue> cells,
      ShardModel.Aging aging) {
    return model(new Recipe(map, shard, descendants, cells, aging));
  }

  public static Piece model(Recipe recipe) {
    var members = new ArrayList<>(recipe.descendants());
    members.addFirst(recipe.map().rangesOf(recipe.shard()).getFirst().owner());
    var addresses = new ArrayList<Ref<?>>();
    for (ShardMap.Owner member : members) {
      for (int node : member.nodes()) {
        addresses.add(Shard.at(node, member.shard()));
        addresses.add(PeerShard.at(node, member.shard()));
        addresses.add(Resharding.at(node, member.shard()));
        addresses.add(RecoveryPointCheck.at(node, member.shard()));
        addresses.add(RecoveryPointCheck.FETCHER.at(node, member.name()));
      }
    }
    return Piece.model("shard model").share(recipe, addresses);
  }

  /** Stands in for every shard of a map, while time stands still. */
  public static Piece models(ShardMap map, Map<Bytes, VersionedValue> cells) {
    return map.owners().stream()
        .map(owner -> model(map, owner.shard(), cells, ShardModel.Aging.NONE))
        .reduce(Piece::and)
        .orElseThrow();
  }

  /** Stands in for all coordinators. Its node must hold no shard, and never crash. */
  public static Piece anyCoordinator(
      int node, ShardMap map, List<ShardWorkItem> errands, AnyCoordinator.Habits habits) {
    Ref<Shard.Reply> address = Shard.CLIENT.at(node);
    return Piece.model("any coordinator")
        .bind(_ -> new AnyCoordinator(address, map, errands, habits), Shard.CLIENT)
        .start(address);
  }

  /** Stands in for placement. Its node must hold no shard, and never crash. */
  public static Piece anyDirector(
      int node,
      ShardMap founding,
      List<AnyDirectory.Change> changes,
      AnyDirectory.Habits habits,
      List<Ref<ShardMap>> readers) {
    return Piece.model("any director")
        .bind(_ -> new AnyDirectory(founding, changes, habits, readers), Resharding.DIRECTOR)
        .start(Resharding.DIRECTOR.at(node));
  }

  /** All the shards of a map, real or model, held to their promises. */
  public static Piece promising(Piece shards, Map<Bytes, VersionedValue> cells) {
    return shards
        .watchedBy("one vote", VoteAgreementMonitor::new)
        .watchedBy("each id once", ExactlyOnceMonitor::new)
        .watchedBy("fresh reads", () -> new FreshReadMonitor(cells));
  }
}
