package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.Optional;

/**
 * Drives the tasks in the chart. Orders come from the committed chart and carry its epochs, so any
 * leader, even a deposed one, gives the same. Reports are held against the draft, so each counts
 * once.
 */
final class Foreman {
  private final Register register;
  private final Roll roll;
  private final TaskMonitor tasks;
  private final PlacementSettings settings;

  /** The epoch of the move that this reign has asked of the directory's own log. */
  private long ownMove = ShardMap.FOUNDING;

  Foreman(Register register, Roll roll, TaskMonitor tasks, PlacementSettings settings) {
    this.register = register;
    this.roll = roll;
    this.tasks = tasks;
    this.settings = settings;
  }

  /** Gives or repeats each task's order. Returns whether there is any task. */
  boolean orderAll(Context context) {
    register.committed().groups().forEach(group -> order(group, context));
    return register.committed().tasks() > 0;
  }

  /** Gives the orders that may have been waiting for a node. */
  void orderFor(int node, Context context) {
    for (Group group : register.committed().groups()) {
      if (group.task().isPresent() && group.destination().contains(node)) {
        order(group, context);
      }
    }
  }

  private void order(Group group, Context context) {
    if (group.task().isEmpty() || isAimedAtTheRemoved(group)) {
      return;
    }
    Ref<Resharding.Report> self = context.self(Resharding.DIRECTOR);
    switch (group.task().get()) {
      case Group.Moving moving -> orderMove(group, moving.to(), context);
      case Group.Founding(int parent, _) -> {
        if (group.members().stream().anyMatch(roll::isDead)) {
          tell(
              register.committed().group(parent).orElseThrow(),
              new Resharding.CallOff(group.epoch(), group.id(), self),
              context);
        } else if (group.members().stream().allMatch(node -> roll.isReady(node, group.epoch()))) {
          tell(group, new Resharding.Weigh(self), context);
        }
      }
      case Group.Receiving(int id, int at) -> {
        Group parent = register.committed().group(id).orElseThrow();
        int last = parent.share().orElseThrow().slots().last();
        tell(
            parent,
            roll.hasLostANode(group)
                ? new Resharding.CallOff(group.epoch(), group.id(), self)
                : new Resharding.Split(group.epoch(), at, last, group.owner(), self),
            context);
      }
    }
  }

  /** Such a move is about to be aimed anew, and its order would bring back a lost member. */
  private boolean isAimedAtTheRemoved(Group group) {
    return group.task().orElse(null) instanceof Group.Moving moving
        && moving.to().stream().anyMatch(register.draft()::isRemoved);
  }

  /**
   * A guest may still have a replica from an earlier stay, which its host is about to erase. The
   * members that stay must know of it too, or one could make a quorum with old disks of the others.
   */
  private void orderMove(Group group, List<Integer> to, Context context) {
    boolean mayBeMissed = group.members().size() > 1 && !group.members().containsAll(to);
    if (!to.stream()
        .filter(node -> mayBeMissed || !group.members().contains(node))
        .allMatch(node -> roll.isReady(node, group.epoch()))) {
      return;
    }
    if (group.id() != Group.DIRECTORY) {
      var move = new Resharding.Move(group.epoch(), to, context.self(Resharding.DIRECTOR));
      tell(group, move, context);
    } else if (ownMove != group.epoch()) {
      ownMove = group.epoch();
      register.moveTo(to, group.epoch(), context);
    }
  }

  private static void tell(Group group, Resharding.Order order, Context context) {
    group.hosts().forEach(node -> context.send(Resharding.at(node, group.id()), order));
  }

  /** Returns whether a task has ended. */
  boolean hear(Resharding.Report report, Context context) {
    int before = register.draft().tasks();
    switch (report) {
      case Resharding.Moved(_, long epoch) ->
          taskOf(epoch).ifPresent(group -> endMove(group, context));
      case Resharding.SplitDone(_, long epoch) ->
          taskOf(epoch).ifPresent(child -> endSplit(child, context));
      case Resharding.SplitOff(_, long epoch) ->
          taskOf(epoch).ifPresent(child -> dropChild(child, context));
      case Resharding.Weight weight ->
          register.draft().group(weight.shard()).ifPresent(this::founded);
    }
    return register.draft().tasks() < before;
  }

  void directoryMoved(long epoch, Context context) {
    taskOf(epoch).ifPresent(group -> endMove(group, context));
  }

  private Optional<Group> taskOf(long epoch) {
    return register.draft().groups().stream()
        .filter(group -> group.epoch() == epoch && group.task().isPresent())
        .findFirst();
  }

  /** Only a leader tells its weight, so the child needs founding no more. */
  private void founded(Group child) {
    if (child.task().orElse(null) instanceof Group.Founding(int parent, int at)) {
      register.put(Group.unborn(child.id(), child.members(), new Group.Receiving(parent, at)));
    }
  }

  private void endMove(Group group, Context context) {
    List<Integer> to = group.destination();
    boolean asAsked =
        receiptFor(group)
            .filter(receipt -> ((Change.Move) receipt.change()).to().containsAll(to))
            .isPresent();
    register.put(group.moved(group.pinned() || asAsked));
    end(group, asAsked ? new Outcome.Done() : new Outcome.RolledBack());
    context.mark(group.id() == Group.DIRECTORY ? "directory moved" : "shard moved");
  }

  private void endSplit(Group child, Context context) {
    var split = (Group.Birth) child.task().orElseThrow();
    Group parent = register.draft().group(split.parent()).orElseThrow();
    Group.Share whole = parent.share().orElseThrow();
    Span slots = whole.slots();
    register.put(
        parent.owning(new Group.Share(slots.below(split.at()), whole.parent(), whole.since())));
    register.put(child.owning(new Group.Share(slots.from(split.at()), parent.id(), child.epoch())));
    end(child, new Outcome.Split(child.id(), split.at()));
    context.mark("shard split");
  }

  private void dropChild(Group child, Context context) {
    register.put(child.settledOn(List.of(), false));
    end(child, new Outcome.RolledBack());
    context.mark("split rolled back");
  }

  private void end(Group group, Outcome outcome) {
    receiptFor(group).ifPresent(receipt -> register.end(receipt, outcome));
    Drains.endFinished(register);
  }

  /**
   * With no replica left there is nobody to agree to a move, and nothing to copy. A split goes on
   * to a new child, since its parent may have given the slots up or be unable to say.
   */
  private void replaceLostShards(Context context) {
    for (Group shard : register.draft().groups()) {
      Optional<Group.Receiving> split =
          shard.task().filter(Group.Receiving.class::isInstance).map(Group.Receiving.class::cast);
      if ((shard.share().isPresent() || split.isPresent())
          && register.draft().remaining(shard.hosts()).isEmpty()) {
        new Loads(register.draft(), roll::isUp, settings.replicas())
            .mend(List.of(), _ -> true)
            .ifPresent(
                nodes -> {
                  if (split.isPresent()) {
                    register.put(Group.unborn(shard.id(), nodes, split.get()));
                  } else {
                    register.put(shard.settledOn(nodes, false));
                    end(shard, new Outcome.RolledBack());
                  }
                  context.mark("lost shard replaced");
                });
      }
    }
  }

  private Optional<Receipt> receiptFor(Group group) {
    return register.open().stream()
        .filter(receipt -> receipt.group().equals(Optional.of(group.id())))
        .findFirst();
  }

  /**
   * A move cannot simply be dropped, since the shard may have made it. It is aimed anew: at the old
   * members, as far as they live. The same goes for a move whose newcomer is out of reach. Nor can
   * a founding be dropped: after a recovery, only its parent knows how far the split had come.
   */
  void giveUpOnTheDead(Context context) {
    replaceLostShards(context);
    for (Group group : register.draft().groups()) {
      boolean aimedAtTheDead = group.destination().stream().anyMatch(roll::isDead);
      if (group.task().orElse(null) instanceof Group.Moving
          && (aimedAtTheDead || tasks.hasAnUnreachedNewcomer(group))) {
        new Loads(register.draft(), roll::isUp, settings.replicas())
            .forGroup(group.id())
            .only(node -> aimedAtTheDead || !tasks.isShunned(node))
            .mend(group.members(), node -> !roll.isDead(node))
            .ifPresent(
                to -> {
                  register.put(group.aimedAt(to));
                  context.mark("move aimed anew");
                });
      }
    }
  }
}
