package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * Drives the tasks in the topology. Orders come from the committed topology and carry its epochs,
 * so any leader, even a deposed one, gives the same. Reports are held against the draft, so each
 * counts once.
 */
final class ReshardingExecutor {
  private final TopologyStore topologyStore;
  private final NodeLiveness nodeLiveness;
  private final DiskSpaces diskSpaces;
  private final TaskMonitor tasks;
  private final PlacementSettings settings;

  /** The epoch of the move that this leadership has asked of the directory's own log. */
  private long ownMove = ShardMap.FOUNDING;

  ReshardingExecutor(
      TopologyStore topologyStore,
      NodeLiveness nodeLiveness,
      DiskSpaces diskSpaces,
      TaskMonitor tasks,
      PlacementSettings settings) {
    this.topologyStore = topologyStore;
    this.nodeLiveness = nodeLiveness;
    this.diskSpaces = diskSpaces;
    this.tasks = tasks;
    this.settings = settings;
  }

  /** Gives or repeats each task's order. Returns whether there is any task. */
  boolean orderAll(Context context) {
    topologyStore.committed().groups().forEach(replicaGroup -> order(replicaGroup, context));
    return topologyStore.committed().tasks() > 0;
  }

  /** Gives the orders that may have been waiting for a node. */
  void orderFor(int node, Context context) {
    for (ReplicaGroup replicaGroup : topologyStore.committed().groups()) {
      if (replicaGroup.task().isPresent() && replicaGroup.destination().contains(node)) {
        order(replicaGroup, context);
      }
    }
  }

  private void order(ReplicaGroup replicaGroup, Context context) {
    if (replicaGroup.task().isEmpty() || isAimedAtTheRemoved(replicaGroup)) {
      return;
    }
    Ref<Resharding.Report> self = context.self(Resharding.DIRECTOR);
    switch (replicaGroup.task().get()) {
      case ReplicaGroup.Moving moving -> orderMove(replicaGroup, moving.to(), context);
      case ReplicaGroup.Bootstrapping(int parent, _) -> {
        if (replicaGroup.members().stream().anyMatch(nodeLiveness::isDead)) {
          tell(
              topologyStore.committed().group(parent).orElseThrow(),
              new Resharding.CancelSplit(replicaGroup.epoch(), replicaGroup.id(), self),
              context);
        } else if (replicaGroup.members().stream()
            .allMatch(node -> nodeLiveness.isReady(node, replicaGroup.epoch()))) {
          tell(replicaGroup, new Resharding.QuerySize(self), context);
        }
      }
      case ReplicaGroup.Receiving(int id, int at) -> {
        ReplicaGroup parent = topologyStore.committed().group(id).orElseThrow();
        int last = parent.share().orElseThrow().slots().last();
        tell(
            parent,
            nodeLiveness.hasLostANode(replicaGroup)
                ? new Resharding.CancelSplit(replicaGroup.epoch(), replicaGroup.id(), self)
                : new Resharding.Split(replicaGroup.epoch(), at, last, replicaGroup.owner(), self),
            context);
      }
    }
  }

  /** Such a move is about to be aimed anew, and its order would bring back a lost member. */
  private boolean isAimedAtTheRemoved(ReplicaGroup replicaGroup) {
    return replicaGroup.task().orElse(null) instanceof ReplicaGroup.Moving moving
        && moving.to().stream().anyMatch(topologyStore.draft()::isRemoved);
  }

  /**
   * A joiner may still have a replica from an earlier stay, which its host is about to erase. The
   * members that stay must know of it too, or one could make a quorum with old disks of the others.
   */
  private void orderMove(ReplicaGroup replicaGroup, List<Integer> to, Context context) {
    boolean mayBeMissed =
        replicaGroup.members().size() > 1 && !replicaGroup.members().containsAll(to);
    if (!to.stream()
        .filter(node -> mayBeMissed || !replicaGroup.members().contains(node))
        .allMatch(node -> nodeLiveness.isReady(node, replicaGroup.epoch()))) {
      return;
    }
    if (replicaGroup.isCopying()) {
      var catchUp = new DirectoryProtocol.CatchUp(replicaGroup.id(), replicaGroup.epoch());
      replicaGroup.hosts().forEach(node -> context.send(DirectoryProtocol.HOST.at(node), catchUp));
    } else if (replicaGroup.id() != ReplicaGroup.DIRECTORY) {
      var move = new Resharding.Move(replicaGroup.epoch(), to, context.self(Resharding.DIRECTOR));
      tell(replicaGroup, move, context);
    } else if (ownMove != replicaGroup.epoch()) {
      ownMove = replicaGroup.epoch();
      topologyStore.moveTo(to, replicaGroup.epoch(), context);
    }
  }

  private static void tell(ReplicaGroup replicaGroup, Resharding.Order order, Context context) {
    replicaGroup
        .hosts()
        .forEach(node -> context.send(Resharding.at(node, replicaGroup.id()), order));
  }

  /** Returns whether a task has ended. */
  boolean hear(Resharding.Report report, Context context) {
    int before = topologyStore.draft().tasks();
    switch (report) {
      case Resharding.Moved(_, long epoch) ->
          taskOf(epoch).ifPresent(replicaGroup -> endMove(replicaGroup, context));
      case Resharding.SplitDone(_, long epoch) ->
          taskOf(epoch).ifPresent(child -> endSplit(child, context));
      case Resharding.SplitCancelled(_, long epoch) ->
          taskOf(epoch).ifPresent(child -> dropChild(child, context));
      case Resharding.SizeReport sizeReport ->
          topologyStore.draft().group(sizeReport.shard()).ifPresent(this::founded);
    }
    return topologyStore.draft().tasks() < before;
  }

  void endCopy(long epoch, Context context) {
    taskOf(epoch)
        .filter(ReplicaGroup::isCopying)
        .ifPresent(
            move -> {
              topologyStore.put(move.orderedFrom(topologyStore.draft().epoch() + 1));
              context.mark("newcomers caught up");
            });
  }

  void directoryMoved(long epoch, Context context) {
    taskOf(epoch).ifPresent(replicaGroup -> endMove(replicaGroup, context));
  }

  private Optional<ReplicaGroup> taskOf(long epoch) {
    return topologyStore.draft().groups().stream()
        .filter(replicaGroup -> replicaGroup.epoch() == epoch && replicaGroup.task().isPresent())
        .findFirst();
  }

  /** Only a leader tells its weight, so the child needs founding no more. */
  private void founded(ReplicaGroup child) {
    if (child.task().orElse(null) instanceof ReplicaGroup.Bootstrapping(int parent, int at)) {
      topologyStore.put(
          ReplicaGroup.unborn(child.id(), child.members(), new ReplicaGroup.Receiving(parent, at)));
    }
  }

  private void endMove(ReplicaGroup replicaGroup, Context context) {
    List<Integer> to = replicaGroup.destination();
    boolean asAsked =
        receiptFor(replicaGroup)
            .filter(
                receipt ->
                    receipt.change() instanceof TopologyChange.Lead(_, int node)
                        ? to.getFirst() == node
                        : ((TopologyChange.Move) receipt.change()).to().containsAll(to))
            .isPresent();
    topologyStore.put(replicaGroup.moved(replicaGroup.pinned() || asAsked));
    end(replicaGroup, asAsked ? new ChangeOutcome.Done() : new ChangeOutcome.RolledBack());
    context.mark(replicaGroup.id() == ReplicaGroup.DIRECTORY ? "directory moved" : "shard moved");
  }

  private void endSplit(ReplicaGroup child, Context context) {
    var split = (ReplicaGroup.Birth) child.task().orElseThrow();
    ReplicaGroup parent = topologyStore.draft().group(split.parent()).orElseThrow();
    ReplicaGroup.OwnedSlots whole = parent.share().orElseThrow();
    SlotRange slots = whole.slots();
    topologyStore.put(
        parent.owning(
            new ReplicaGroup.OwnedSlots(slots.below(split.at()), whole.parent(), whole.since())));
    topologyStore.put(
        child.owning(
            new ReplicaGroup.OwnedSlots(slots.from(split.at()), parent.id(), child.epoch())));
    end(child, new ChangeOutcome.Split(child.id(), split.at()));
    context.mark("shard split");
  }

  private void dropChild(ReplicaGroup child, Context context) {
    topologyStore.put(child.settledOn(List.of(), false));
    end(child, new ChangeOutcome.RolledBack());
    context.mark("split rolled back");
  }

  private void end(ReplicaGroup replicaGroup, ChangeOutcome changeOutcome) {
    receiptFor(replicaGroup)
        .ifPresent(changeRecord -> topologyStore.end(changeRecord, changeOutcome));
    DrainTracker.endFinished(topologyStore);
  }

  /**
   * With no replica left there is nobody to agree to a move, and nothing to copy. A split goes on
   * to a new child, since its parent may have given the slots up or be unable to say.
   */
  private void replaceLostShards(Context context) {
    for (ReplicaGroup shard : topologyStore.draft().groups()) {
      Optional<ReplicaGroup.Receiving> split =
          shard
              .task()
              .filter(ReplicaGroup.Receiving.class::isInstance)
              .map(ReplicaGroup.Receiving.class::cast);
      if ((shard.share().isPresent() || split.isPresent())
          && topologyStore.draft().remaining(shard.hosts()).isEmpty()) {
        new NodeLoads(topologyStore.draft(), nodeLiveness::isUp, settings.replicas())
            .mend(List.of(), _ -> true)
            .ifPresent(
                nodes -> {
                  if (split.isPresent()) {
                    topologyStore.put(ReplicaGroup.unborn(shard.id(), nodes, split.get()));
                  } else {
                    topologyStore.put(shard.settledOn(nodes, false));
                    end(shard, new ChangeOutcome.RolledBack());
                  }
                  context.mark("lost shard replaced");
                });
      }
    }
  }

  private Optional<ChangeRecord> receiptFor(ReplicaGroup replicaGroup) {
    return topologyStore.open().stream()
        .filter(changeRecord -> changeRecord.group().equals(Optional.of(replicaGroup.id())))
        .findFirst();
  }

  /**
   * A move cannot simply be dropped, since the shard may have made it. It is aimed anew: at the old
   * members, as far as they live. The same goes for a move whose newcomer is out of reach. Nor can
   * a founding be dropped: after a recovery, only its parent knows how far the split had come.
   */
  void giveUpOnTheDead(Context context) {
    replaceLostShards(context);
    for (ReplicaGroup replicaGroup : topologyStore.draft().groups()) {
      boolean aimedAtTheDead = replicaGroup.destination().stream().anyMatch(nodeLiveness::isDead);
      if (replicaGroup.task().orElse(null) instanceof ReplicaGroup.Moving
          && (aimedAtTheDead || tasks.hasAnUnreachedNewcomer(replicaGroup))) {
        new NodeLoads(topologyStore.draft(), nodeLiveness::isUp, settings.replicas())
            .only(node -> aimedAtTheDead || !tasks.isShunned(node))
            .fitting(diskSpaces.after(topologyStore.draft())::fits)
            .forReplicaOf(replicaGroup)
            .mend(replicaGroup.members(), node -> !nodeLiveness.isDead(node))
            .or(() -> wayBackOf(replicaGroup))
            .ifPresent(
                to -> {
                  topologyStore.putTask(replicaGroup.aimedAt(to, deadJoinerOf(replicaGroup)));
                  context.mark("move aimed anew");
                });
      }
    }
  }

  /** With no spare, a dead member keeps its place, so that the move ends and drops its joiners. */
  private Optional<List<Integer>> wayBackOf(ReplicaGroup move) {
    return move.newcomers().stream().anyMatch(nodeLiveness::isDead)
            && nodeLiveness.mayAgree(move.members())
        ? Optional.of(topologyStore.draft().remaining(move.members()))
        : Optional.empty();
  }

  private Optional<Integer> deadJoinerOf(ReplicaGroup move) {
    return topologyStore.draft().remaining(move.dispensableJoiners()).stream()
        .filter(nodeLiveness::isDead)
        .findFirst();
  }
}
