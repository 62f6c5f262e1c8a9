package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.shard.Resharding;
import java.util.List;
import java.util.TreeMap;

/**
 * Tells the tasks that are making progress from those whose shard has no quorum. Only the first
 * kind counts towards the limits on concurrent tasks. A stalled task copies nothing, and it cannot
 * be dropped, since the shard may have begun it. If it counted, a few would block all other
 * repairs.
 *
 * <p>It also finds the newcomers that a shard's leader cannot reach, although the directory can.
 */
final class TaskMonitor {
  /** For this many repair times, a node that a leader could not reach is a last resort. */
  private static final int SHUNNED_FOR = 10;

  private final TopologyStore topologyStore;
  private final NodeLiveness nodeLiveness;
  private final int patienceTicks;
  private final int repairTicks;

  /** By a task's epoch, the ticks since its shard last had a leader. Absent for none. */
  private final TreeMap<Long, Integer> silence = new TreeMap<>();

  /** By a split's epoch, the ticks for which its parent has been told to call it off. */
  private final TreeMap<Long, Integer> calledOff = new TreeMap<>();

  /** By a move's epoch and then by newcomer, the echoes that were sent since one came back. */
  private final TreeMap<Long, TreeMap<Integer, Integer>> unechoed = new TreeMap<>();

  /** By node, the ticks for which it is still shunned. */
  private final TreeMap<Integer, Long> shunned = new TreeMap<>();

  TaskMonitor(
      TopologyStore topologyStore, NodeLiveness nodeLiveness, PlacementSettings.Patience patience) {
    this.topologyStore = topologyStore;
    this.nodeLiveness = nodeLiveness;
    patienceTicks = patience.down();
    repairTicks = patience.dead();
  }

  /** The groups of the draft that have a task which is not stalled. */
  List<ReplicaGroup> active() {
    return tasks().stream().filter(task -> !isStalled(task)).toList();
  }

  /**
   * The shards that gave slots up too early to call their splits off, and wait for the children.
   */
  List<Integer> waitingParents() {
    return tasks().stream()
        .filter(this::isTooLateToCallOff)
        .map(this::shardOf)
        .filter(parent -> parent.task().isEmpty())
        .map(ReplicaGroup::id)
        .toList();
  }

  /** Whether the leader of this move's shard has not reached a newcomer for the repair time. */
  boolean hasAnUnreachedNewcomer(ReplicaGroup move) {
    return unechoed.containsKey(move.epoch())
        && unechoed.get(move.epoch()).values().stream().anyMatch(count -> count > repairTicks);
  }

  boolean isShunned(int node) {
    return shunned.containsKey(node);
  }

  private boolean isStalled(ReplicaGroup task) {
    return silenceOf(task) > patienceTicks || isTooLateToCallOff(task);
  }

  private boolean isTooLateToCallOff(ReplicaGroup task) {
    return calledOff.getOrDefault(task.epoch(), 0) > patienceTicks;
  }

  /** Probes the shard of each task that has lasted a whole tick. Only a leader answers. */
  void tick(Context context) {
    List<ReplicaGroup> tasks = tasks();
    silence.keySet().retainAll(tasks.stream().map(ReplicaGroup::epoch).toList());
    calledOff.keySet().retainAll(silence.keySet());
    unechoed.keySet().retainAll(silence.keySet());
    shunned.replaceAll((_, ticks) -> ticks - 1);
    shunned.values().removeIf(ticks -> ticks <= 0);
    for (ReplicaGroup task : tasks) {
      if (task.task().orElseThrow() instanceof ReplicaGroup.Receiving
          && nodeLiveness.hasLostANode(task)) {
        calledOff.merge(task.epoch(), 1, (ticks, _) -> Math.min(ticks, patienceTicks) + 1);
      }
      ReplicaGroup shard = shardOf(task);
      // An answer from a child that is being founded would mean that its founding is over.
      if (silence.containsKey(task.epoch()) && shard.share().isPresent()) {
        var probe = new Resharding.QuerySize(context.self(Resharding.DIRECTOR));
        shard.hosts().forEach(node -> context.send(Resharding.at(node, shard.id()), probe));
      }
      silence.put(task.epoch(), Math.min(silenceOf(task), patienceTicks) + 1);
    }
  }

  /** A leader whose followers' disks hang still answers, so their nodes must seem well too. */
  void hear(Resharding.SizeReport answer, Context context) {
    for (ReplicaGroup task : tasks()) {
      ReplicaGroup shard = shardOf(task);
      if (shard.id() == answer.shard() && nodeLiveness.mayAgree(shard.members())) {
        silence.replace(task.epoch(), 0);
        task.newcomers().forEach(node -> probe(task.epoch(), answer.leader(), node, context));
      }
    }
  }

  void hear(DirectoryProtocol.ReachabilityProbe reachabilityProbe) {
    if (unechoed.containsKey(reachabilityProbe.move())) {
      unechoed.get(reachabilityProbe.move()).remove(reachabilityProbe.newcomer());
    }
  }

  private void probe(long move, int leader, int newcomer, Context context) {
    var counts = unechoed.computeIfAbsent(move, _ -> new TreeMap<>());
    if (counts.merge(newcomer, 1, (count, _) -> Math.min(count, repairTicks) + 1) > repairTicks
        && nodeLiveness.isUp(newcomer)) {
      shunned.put(newcomer, (long) SHUNNED_FOR * repairTicks);
    }
    context.send(
        DirectoryProtocol.HOST.at(leader),
        new DirectoryProtocol.ReachabilityProbe(move, newcomer, List.of(newcomer, leader)));
  }

  private List<ReplicaGroup> tasks() {
    return topologyStore.draft().groups().stream()
        .filter(replicaGroup -> replicaGroup.task().isPresent())
        .toList();
  }

  /** The group that has to do a task's work. */
  private ReplicaGroup shardOf(ReplicaGroup task) {
    return task.task().orElseThrow() instanceof ReplicaGroup.Receiving split
        ? topologyStore.draft().group(split.parent()).orElseThrow()
        : task;
  }

  private int silenceOf(ReplicaGroup task) {
    return silence.getOrDefault(task.epoch(), 0);
  }
}
