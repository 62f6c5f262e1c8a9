package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ChangeOutcome.Reason;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterMember.Role;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Judges operators' requests, and begins the sound ones. */
final class ChangeValidator {
  private sealed interface Ruling {}

  private record Ended(ChangeOutcome outcome) implements Ruling {}

  /** It ends with a group's task or, with none, when its node is drained. */
  private record Begun(Optional<Integer> group) implements Ruling {}

  /** It is dropped without a trace, and its client will ask again. */
  private record Later() implements Ruling {}

  private static final Ruling DONE = new Ended(new ChangeOutcome.Done());

  /** No cluster counts its children up to this id. */
  private static final int FIRST_STAND_IN = 100_000_000;

  private static final int LOTS = 800_000_000;

  private final TopologyStore topologyStore;
  private final NodeLiveness nodeLiveness;
  private final DiskSpaces diskSpaces;
  private final TaskMonitor tasks;
  private final SurplusReplicaHolders surplusReplicaHolders;
  private final PlacementSettings settings;

  ChangeValidator(
      TopologyStore topologyStore,
      NodeLiveness nodeLiveness,
      DiskSpaces diskSpaces,
      TaskMonitor tasks,
      SurplusReplicaHolders surplusReplicaHolders,
      PlacementSettings settings) {
    this.topologyStore = topologyStore;
    this.nodeLiveness = nodeLiveness;
    this.diskSpaces = diskSpaces;
    this.tasks = tasks;
    this.surplusReplicaHolders = surplusReplicaHolders;
    this.settings = settings;
  }

  /** Returns whether the request was new, and changed the topology. */
  boolean take(Placement.Ask ask, Context context) {
    if (topologyStore.repeat(ask) || !topologyStore.hasRoomForReceipt()) {
      return false;
    }
    long before = topology().epoch();
    switch (rule(ask.change(), context)) {
      case Ended(ChangeOutcome changeOutcome) -> {
        if (changeOutcome instanceof ChangeOutcome.Refused it && it.reason() == Reason.NO_ROOM) {
          context.mark("refused for want of room");
        }
        topologyStore.file(ask, Optional.empty(), Optional.of(changeOutcome));
      }
      case Begun(Optional<Integer> group) -> topologyStore.file(ask, group, Optional.empty());
      case Later() -> context.mark("request held up");
    }
    DrainTracker.endFinished(topologyStore);
    return topology().epoch() > before;
  }

  private Ruling rule(TopologyChange topologyChange, Context context) {
    if (topologyChange instanceof TopologyChange.OfShard it) {
      boolean exists =
          topology().group(it.shard()).flatMap(ReplicaGroup::share).isPresent()
              || (it.shard() == ReplicaGroup.DIRECTORY
                  && !(it instanceof TopologyChange.Split
                      || it instanceof TopologyChange.SplitAgain));
      if (!exists) {
        return refusal(Reason.NO_SUCH_SHARD, it.shard());
      } else if (topology().changing().contains(it.shard())) {
        return new Later();
      }
    }
    return switch (topologyChange) {
      case TopologyChange.Split(int shard, Optional<Integer> at) ->
          split(group(shard), at, Optional.empty());
      case TopologyChange.SplitAgain(int shard, int at, int child) ->
          split(group(shard), Optional.of(at), Optional.of(child));
      case TopologyChange.Move(int shard, List<Integer> to) -> move(group(shard), to);
      case TopologyChange.Lead(int shard, int node) -> lead(group(shard), node);
      case TopologyChange.Unpin(int shard) -> pin(group(shard), false);
      case TopologyChange.Drain(int node) -> assign(node, Role.DRAINED);
      case TopologyChange.Undrain(int node) -> assign(node, Role.HOLDER);
      case TopologyChange.Remove(int node) -> remove(node);
      case TopologyChange.DeclareLost(var nodes, boolean regardless) ->
          declareLost(nodes, regardless, context);
      case TopologyChange.Join join -> join(join);
      case TopologyChange.SetUser(String name, List<String> rules) -> setUser(name, rules);
      case TopologyChange.DeleteUsers(List<String> names) -> deleteUsers(names);
      case TopologyChange.SetGuard(String pattern, boolean guarded) -> setGuard(pattern, guarded);
      case TopologyChange.Fenced fenced ->
          objectionTo(fenced)
              .map(it -> refusal(it, 0))
              .orElseGet(() -> rule(fenced.change(), context));
      case TopologyChange.SetWitness _ -> DONE;
    };
  }

  private Ruling split(
      ReplicaGroup parent, Optional<Integer> asked, Optional<Integer> formerChild) {
    for (ReplicaGroup shard : topology().shards()) {
      ReplicaGroup.OwnedSlots ownedSlots = shard.share().orElseThrow();
      if (ownedSlots.parent() == parent.id()
          && asked.equals(Optional.of(ownedSlots.slots().first()))) {
        return new Ended(new ChangeOutcome.Split(shard.id(), ownedSlots.slots().first()));
      }
    }
    SlotRange slots = parent.share().orElseThrow().slots();
    int at = asked.orElse(AutoSplitter.middleOf(slots));
    if (!slots.canSplitAt(at)) {
      return refusal(Reason.BAD_SLOT, at);
    } else if (!nodeLiveness.mayAgree(parent.members())) {
      return refusal(Reason.SHARD_DOWN, parent.id());
    }
    NodeLoads nodeLoads = loads();
    Optional<List<Integer>> founders = nodeLoads.mend(parent.members(), nodeLoads.free()::contains);
    if (founders.isEmpty() || founders.get().size() < nodeLoads.groupSize()) {
      return refusal(Reason.TOO_FEW_NODES, nodeLoads.groupSize());
    }
    if (!founders.get().stream().allMatch(nodeLiveness::isUp)) {
      // One that this leader has yet to hear may have the table of a forgotten child.
      return new Later();
    }
    // A shard is split because it is busy, so the halves get different leaders.
    var members = new ArrayList<>(founders.get());
    Collections.rotate(members, -1);
    members.sort(Comparator.comparing(nodeLoads::leadersOn));
    int child =
        formerChild
            .filter(id -> topology().isFreeForChildOf(parent.id(), id))
            .orElseGet(() -> newChildOf(parent.id(), formerChild.isPresent()));
    var unborn =
        ReplicaGroup.unborn(child, members, new ReplicaGroup.Bootstrapping(parent.id(), at));
    // A recovery has to repeat a lost split, and its rows were on these disks before.
    return formerChild.isPresent() ? begin(unborn) : beginIfItFits(unborn, members, parent);
  }

  /**
   * The child of a lost split may have left a table that nobody remembers. So may one from after an
   * earlier recovery that is itself forgotten, and so ids are then drawn by lot.
   */
  private int newChildOf(int parent, boolean standsIn) {
    int counted = topology().nextChildOf(parent);
    if (!topologyStore.mayHaveLostSplits() && !nodeLiveness.hasStrayTableOf(counted)) {
      return counted;
    }
    long lot =
        ((topologyStore.draftEras().name() + topology().epoch()) * 0x9E3779B97F4A7C15L) >>> 32;
    int first = standsIn ? FIRST_STAND_IN : Resharding.FIRST_UNRELATED_CHILD;
    return topology().nextChildOf(parent, first + (int) (lot % LOTS));
  }

  private Ruling move(ReplicaGroup replicaGroup, List<Integer> to) {
    for (int node : to) {
      Role role = topology().member(node).map(ClusterMember::role).orElse(null);
      if (role == null) {
        return refusal(Reason.NO_SUCH_NODE, node);
      } else if (role == Role.REMOVED) {
        return refusal(Reason.NODE_REMOVED, node);
      } else if (role != Role.HOLDER) {
        return refusal(role == Role.DRAINED ? Reason.NODE_DRAINED : Reason.HOLDS_NO_SHARDS, node);
      }
    }
    int size = loads().groupSize();
    if (to.size() != size || to.stream().distinct().count() != size) {
      return refusal(Reason.WRONG_COUNT, size);
    } else if (replicaGroup.members().containsAll(to)) {
      return pin(replicaGroup, true);
    }
    for (int node : to) {
      if (replicaGroup.members().contains(node)
          ? nodeLiveness.isDead(node)
          : nodeLiveness.isDown(node)) {
        return refusal(Reason.NODE_DOWN, node);
      }
    }
    return nodeLiveness.mayAgree(replicaGroup.members())
        ? beginIfItFits(
            replicaGroup.aimedAt(to), replicaGroup.aimedAt(to).newcomers(), replicaGroup)
        : refusal(Reason.SHARD_DOWN, replicaGroup.id());
  }

  private Ruling lead(ReplicaGroup group, int node) {
    if (topology().member(node).isEmpty()) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (!group.members().contains(node)) {
      return refusal(Reason.NOT_A_MEMBER, node);
    } else if (nodeLiveness.isDown(node)) {
      return refusal(Reason.NODE_DOWN, node);
    } else if (group.members().getFirst() == node) {
      return pin(group, true);
    }
    return nodeLiveness.mayAgree(group.members())
        ? begin(Balancer.handOver(group, node))
        : refusal(Reason.SHARD_DOWN, group.id());
  }

  private Ruling beginIfItFits(
      ReplicaGroup withTask, List<Integer> receivers, ReplicaGroup source) {
    if (!diskSpaces.knows(receivers) || !diskSpaces.knows(source.members())) {
      return new Later();
    }
    DiskSpaces.Forecast forecast = diskSpaces.after(topology());
    for (int node : receivers) {
      if (!forecast.fits(node, withTask)) {
        return refusal(Reason.NO_ROOM, node);
      }
    }
    return begin(withTask);
  }

  private Ruling begin(ReplicaGroup withTask) {
    if (tasks.active().size() >= settings.mostPlannedTasks(topology()) + settings.mostTasks() / 2) {
      return new Later();
    }
    topologyStore.putTask(withTask);
    return new Begun(Optional.of(withTask.id()));
  }

  private Ruling pin(ReplicaGroup replicaGroup, boolean pinned) {
    if (replicaGroup.pinned() != pinned) {
      topologyStore.put(replicaGroup.settledOn(replicaGroup.members(), pinned));
    }
    return DONE;
  }

  private Ruling assign(int node, Role role) {
    ClusterMember clusterMember = topology().member(node).orElse(null);
    if (clusterMember == null) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (clusterMember.role() == Role.REMOVED && role == Role.HOLDER) {
      return refusal(Reason.NODE_REMOVED, node);
    } else if (clusterMember.role() == Role.REMOVED
        || clusterMember.role() == Role.COORDINATOR_ONLY) {
      return DONE;
    }
    if (clusterMember.role() != role) {
      NodeLoads nodeLoads = loads();
      long others = nodeLoads.free().stream().filter(other -> other != node).count();
      if (role == Role.DRAINED && others < nodeLoads.groupSize()) {
        return refusal(Reason.TOO_FEW_NODES, nodeLoads.groupSize());
      }
      topologyStore.putMember(node, clusterMember.addresses(), role);
    }
    return role == Role.DRAINED ? new Begun(Optional.empty()) : DONE;
  }

  private Ruling remove(int node) {
    ClusterMember clusterMember = topology().member(node).orElse(null);
    if (clusterMember == null) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (clusterMember.role() == Role.REMOVED) {
      return DONE;
    } else if (clusterMember.role() == Role.HOLDER || topology().hasReplicasOn(node)) {
      return refusal(Reason.NOT_DRAINED, node);
    }
    topologyStore.putMember(node, clusterMember.addresses(), Role.REMOVED);
    return DONE;
  }

  private Ruling declareLost(List<Integer> nodes, boolean regardless, Context context) {
    for (int node : nodes) {
      if (topology().member(node).isEmpty()) {
        return refusal(Reason.NO_SUCH_NODE, node);
      }
    }
    // A node that has just died is still taken for up, so the request waits and is not refused.
    if (!regardless && !nodes.stream().allMatch(nodeLiveness::wasSeenDown)) {
      return new Later();
    }
    // A survivor that has yet to report may keep the last copy of a shard.
    if (topology().members().stream()
        .map(ClusterMember::id)
        .anyMatch(
            node ->
                !nodes.contains(node)
                    && !nodeLiveness.isUp(node)
                    && !nodeLiveness.wasSeenDown(node))) {
      return new Later();
    }
    topologyStore.skipEpochs();
    for (int node : topology().remaining(nodes)) {
      topologyStore.putMember(
          node, topology().member(node).orElseThrow().addresses(), Role.REMOVED);
    }
    surplusReplicaHolders.recall(nodeLiveness::isUp, context);
    ReplicaGroup directory = group(ReplicaGroup.DIRECTORY);
    if (regardless && nodes.isEmpty() && directory.task().isEmpty()) {
      topologyStore.put(directory.aimedAt(topology().remaining(directory.members())));
    }
    return DONE;
  }

  private Ruling join(TopologyChange.Join join) {
    for (ClusterMember clusterMember : topology().members()) {
      if (clusterMember.role() != Role.REMOVED
          && clusterMember.addresses().peer().equals(join.addresses().peer())) {
        return new Ended(new ChangeOutcome.Joined(clusterMember.id()));
      }
    }
    int id = topology().members().size();
    Role role = join.holdsShards() ? Role.HOLDER : Role.COORDINATOR_ONLY;
    topologyStore.putMember(id, join.addresses(), role);
    return new Ended(new ChangeOutcome.Joined(id));
  }

  /** A request that changed nothing counts too, such as the deletion of a user not yet made. */
  private Optional<Reason> objectionTo(TopologyChange.Fenced late) {
    Optional<List<TopologyChange>> since = topologyStore.grantedSince(late.fence());
    if (since.isEmpty()) {
      return Optional.of(Reason.FENCE_TOO_OLD);
    }
    var names = new TreeSet<>(late.change().names());
    boolean isOvertaken =
        since.get().stream()
            .map(it -> it instanceof TopologyChange.Fenced fenced ? fenced.change() : it)
            .anyMatch(
                it ->
                    it instanceof TopologyChange.OfUsers other
                        && !Collections.disjoint(names, other.names()));
    return isOvertaken ? Optional.of(Reason.OVERTAKEN) : Optional.empty();
  }

  private Ruling setUser(String name, List<String> rules) {
    UserList after = users().with(name, rules, topology().epoch() + 1);
    if (after.isTooLarge()) {
      return refusal(Reason.TOO_MANY_USERS, UserList.MOST_BYTES);
    } else if (!after.users().equals(users().users())) {
      topologyStore.putUsers(after);
    }
    return DONE;
  }

  private Ruling deleteUsers(List<String> names) {
    UserList after = users().without(names, topology().epoch() + 1);
    int count = users().users().size() - after.users().size();
    if (count > 0) {
      topologyStore.putUsers(after);
    }
    return new Ended(new ChangeOutcome.UsersDeleted(count));
  }

  private Ruling setGuard(String pattern, boolean guarded) {
    var patterns = new TreeSet<>(users().guards());
    boolean changes = guarded ? patterns.add(pattern) : patterns.remove(pattern);
    if (patterns.size() > UserList.MOST_GUARDS) {
      return refusal(Reason.TOO_MANY_GUARDS, UserList.MOST_GUARDS);
    } else if (changes) {
      topologyStore.putUsers(users().withGuards(List.copyOf(patterns), topology().epoch() + 1));
    }
    return DONE;
  }

  private UserList users() {
    return topology().users().orElse(UserList.NONE);
  }

  private NodeLoads loads() {
    return new NodeLoads(topology(), node -> !nodeLiveness.isDown(node), settings.replicas());
  }

  private ReplicaGroup group(int id) {
    return topology().group(id).orElseThrow();
  }

  private Topology topology() {
    return topologyStore.draft();
  }

  private static Ruling refusal(Reason reason, int subject) {
    return new Ended(new ChangeOutcome.Refused(reason, subject));
  }
}
