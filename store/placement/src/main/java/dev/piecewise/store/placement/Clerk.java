package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Member.Role;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.Outcome.Reason;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Judges operators' requests, and begins the sound ones. */
final class Clerk {
  private sealed interface Ruling {}

  private record Ended(Outcome outcome) implements Ruling {}

  /** It ends with a group's task or, with none, when its node is drained. */
  private record Begun(Optional<Integer> group) implements Ruling {}

  /** It is dropped without a trace, and its client will ask again. */
  private record Later() implements Ruling {}

  private static final Ruling DONE = new Ended(new Outcome.Done());

  /** No cluster counts its children up to this id. */
  private static final int FIRST_STAND_IN = 100_000_000;

  private static final int LOTS = 800_000_000;

  private final Register register;
  private final Roll roll;
  private final TaskMonitor tasks;
  private final Keepers keepers;
  private final PlacementSettings settings;

  Clerk(
      Register register,
      Roll roll,
      TaskMonitor tasks,
      Keepers keepers,
      PlacementSettings settings) {
    this.register = register;
    this.roll = roll;
    this.tasks = tasks;
    this.keepers = keepers;
    this.settings = settings;
  }

  /** Returns whether the request was new, and changed the chart. */
  boolean take(Placement.Ask ask, Context context) {
    if (register.repeat(ask) || !register.hasRoomForReceipt()) {
      return false;
    }
    long before = chart().epoch();
    switch (rule(ask.change(), context)) {
      case Ended(Outcome outcome) -> register.file(ask, Optional.empty(), Optional.of(outcome));
      case Begun(Optional<Integer> group) -> register.file(ask, group, Optional.empty());
      case Later() -> context.mark("request held up");
    }
    Drains.endFinished(register);
    return chart().epoch() > before;
  }

  private Ruling rule(Change change, Context context) {
    if (change instanceof Change.OfShard it) {
      boolean exists =
          chart().group(it.shard()).flatMap(Group::share).isPresent()
              || (it.shard() == Group.DIRECTORY
                  && !(it instanceof Change.Split || it instanceof Change.SplitAgain));
      if (!exists) {
        return refusal(Reason.NO_SUCH_SHARD, it.shard());
      } else if (chart().changing().contains(it.shard())) {
        return new Later();
      }
    }
    return switch (change) {
      case Change.Split(int shard, Optional<Integer> at) ->
          split(group(shard), at, Optional.empty());
      case Change.SplitAgain(int shard, int at, int child) ->
          split(group(shard), Optional.of(at), Optional.of(child));
      case Change.Move(int shard, List<Integer> to) -> move(group(shard), to);
      case Change.Unpin(int shard) -> pin(group(shard), false);
      case Change.Drain(int node) -> assign(node, Role.DRAINED);
      case Change.Undrain(int node) -> assign(node, Role.HOLDER);
      case Change.Remove(int node) -> remove(node);
      case Change.DeclareLost(var nodes, boolean regardless) ->
          declareLost(nodes, regardless, context);
      case Change.Join join -> join(join);
    };
  }

  private Ruling split(Group parent, Optional<Integer> asked, Optional<Integer> formerChild) {
    for (Group shard : chart().shards()) {
      Group.Share share = shard.share().orElseThrow();
      if (share.parent() == parent.id() && asked.equals(Optional.of(share.slots().first()))) {
        return new Ended(new Outcome.Split(shard.id(), share.slots().first()));
      }
    }
    Span slots = parent.share().orElseThrow().slots();
    int at = asked.orElse(Splitter.middleOf(slots));
    if (!slots.canSplitAt(at)) {
      return refusal(Reason.BAD_SLOT, at);
    } else if (!roll.mayAgree(parent.members())) {
      return refusal(Reason.SHARD_DOWN, parent.id());
    }
    Loads loads = loads();
    Optional<List<Integer>> founders = loads.mend(parent.members(), loads.free()::contains);
    if (founders.isEmpty() || founders.get().size() < loads.groupSize()) {
      return refusal(Reason.TOO_FEW_NODES, loads.groupSize());
    }
    if (!founders.get().stream().allMatch(roll::isUp)) {
      // One that this leader has yet to hear may have the table of a forgotten child.
      return new Later();
    }
    // A shard is split because it is busy, so the halves get different leaders.
    var members = new ArrayList<>(founders.get());
    Collections.rotate(members, -1);
    members.sort(Comparator.comparing(loads::leadersOn));
    int child =
        formerChild
            .filter(id -> chart().isFreeForChildOf(parent.id(), id))
            .orElseGet(() -> newChildOf(parent.id(), formerChild.isPresent()));
    return begin(Group.unborn(child, members, new Group.Founding(parent.id(), at)));
  }

  /**
   * The child of a lost split may have left a table that nobody remembers. So may one from after an
   * earlier recovery that is itself forgotten, and so ids are then drawn by lot.
   */
  private int newChildOf(int parent, boolean standsIn) {
    int counted = chart().nextChildOf(parent);
    if (!register.mayHaveLostSplits() && !roll.hasStrayTableOf(counted)) {
      return counted;
    }
    long lot = ((register.draftEras().name() + chart().epoch()) * 0x9E3779B97F4A7C15L) >>> 32;
    int first = standsIn ? FIRST_STAND_IN : Resharding.FIRST_UNRELATED_CHILD;
    return chart().nextChildOf(parent, first + (int) (lot % LOTS));
  }

  private Ruling move(Group group, List<Integer> to) {
    for (int node : to) {
      Role role = chart().member(node).map(Member::role).orElse(null);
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
    } else if (group.members().containsAll(to)) {
      return pin(group, true);
    }
    for (int node : to) {
      Member member = chart().member(node).orElseThrow();
      if (group.id() == Group.DIRECTORY && member.presence() != Member.Presence.STEADY) {
        return refusal(Reason.WAS_ABSENT, node);
      } else if (member.isAway()
          || (group.members().contains(node) ? roll.isDead(node) : roll.isDown(node))) {
        return refusal(Reason.NODE_DOWN, node);
      }
    }
    return roll.mayAgree(group.members())
        ? begin(group.aimedAt(to))
        : refusal(Reason.SHARD_DOWN, group.id());
  }

  private Ruling begin(Group withTask) {
    if (tasks.active().size() >= settings.mostTasks()) {
      return new Later();
    }
    register.put(withTask);
    return new Begun(Optional.of(withTask.id()));
  }

  private Ruling pin(Group group, boolean pinned) {
    if (group.pinned() != pinned) {
      register.put(group.settledOn(group.members(), pinned));
    }
    return DONE;
  }

  private Ruling assign(int node, Role role) {
    Member member = chart().member(node).orElse(null);
    if (member == null) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (member.role() == Role.REMOVED && role == Role.HOLDER) {
      return refusal(Reason.NODE_REMOVED, node);
    } else if (member.role() == Role.REMOVED || member.role() == Role.COORDINATOR_ONLY) {
      return DONE;
    }
    if (member.role() != role) {
      boolean holdsDirectory = group(Group.DIRECTORY).hosts().contains(node);
      Loads loads = holdsDirectory ? loads().forGroup(Group.DIRECTORY) : loads();
      long others = loads.free().stream().filter(other -> other != node).count();
      if (role == Role.DRAINED && others < loads.groupSize()) {
        return refusal(Reason.TOO_FEW_NODES, loads.groupSize());
      }
      register.putMember(node, member.addresses(), role);
    }
    return role == Role.DRAINED ? new Begun(Optional.empty()) : DONE;
  }

  private Ruling remove(int node) {
    Member member = chart().member(node).orElse(null);
    if (member == null) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (member.role() == Role.REMOVED) {
      return DONE;
    } else if (member.role() == Role.HOLDER || chart().hasReplicasOn(node)) {
      return refusal(Reason.NOT_DRAINED, node);
    }
    register.putMember(node, member.addresses(), Role.REMOVED);
    return DONE;
  }

  private Ruling declareLost(List<Integer> nodes, boolean regardless, Context context) {
    for (int node : nodes) {
      if (chart().member(node).isEmpty()) {
        return refusal(Reason.NO_SUCH_NODE, node);
      }
    }
    // A node that has just died is still taken for up, so the request waits and is not refused.
    if (!regardless && !nodes.stream().allMatch(roll::isDown)) {
      return new Later();
    }
    // A survivor that has yet to report may keep the last copy of a shard.
    if (chart().members().stream()
        .map(Member::id)
        .anyMatch(node -> !nodes.contains(node) && !roll.isUp(node) && !roll.isDown(node))) {
      return new Later();
    }
    register.skipEpochs();
    for (int node : chart().remaining(nodes)) {
      register.putMember(node, chart().member(node).orElseThrow().addresses(), Role.REMOVED);
    }
    keepers.recall(roll::isUp, context);
    Group directory = group(Group.DIRECTORY);
    if (regardless && nodes.isEmpty() && directory.task().isEmpty()) {
      register.put(directory.aimedAt(chart().remaining(directory.members())));
    }
    return DONE;
  }

  private Ruling join(Change.Join join) {
    for (Member member : chart().members()) {
      if (member.role() != Role.REMOVED
          && member.addresses().peer().equals(join.addresses().peer())) {
        return new Ended(new Outcome.Joined(member.id()));
      }
    }
    int id = chart().members().size();
    Role role = join.holdsShards() ? Role.HOLDER : Role.COORDINATOR_ONLY;
    register.putMember(id, join.addresses(), role);
    return new Ended(new Outcome.Joined(id));
  }

  private Loads loads() {
    return new Loads(chart(), node -> !roll.isDown(node), settings.replicas());
  }

  private Group group(int id) {
    return chart().group(id).orElseThrow();
  }

  private Chart chart() {
    return register.draft();
  }

  private static Ruling refusal(Reason reason, int subject) {
    return new Ended(new Outcome.Refused(reason, subject));
  }
}
