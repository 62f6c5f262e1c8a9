package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** How many replicas and leaders each node will have once the tasks in a chart are done. */
final class Loads {
  private final Chart chart;
  private final int[] replicas;
  private final int[] leaders;
  private final int groupSize;

  /** The nodes that may take a replica, the emptiest first. */
  private final List<Integer> free;

  /** The directory's group is small and idle, so it weighs nothing. */
  Loads(Chart chart, IntPredicate usable, int wantedReplicas) {
    this.chart = chart;
    int nodes = chart.members().size();
    replicas = new int[nodes];
    leaders = new int[nodes];
    for (Group group : chart.groups()) {
      List<Integer> destination = group.destination();
      if (group.id() != Group.DIRECTORY && !destination.isEmpty()) {
        leaders[destination.getFirst()]++;
        for (int node : destination) {
          replicas[node]++;
        }
      }
    }
    long holders =
        chart.members().stream()
            .map(Member::role)
            .filter(role -> role == Member.Role.HOLDER || role == Member.Role.DRAINED)
            .count();
    groupSize = (int) Math.min(wantedReplicas, holders);
    free =
        chart.members().stream()
            .filter(member -> member.role() == Member.Role.HOLDER && usable.test(member.id()))
            .filter(member -> !member.isAway())
            .map(Member::id)
            .sorted(Comparator.comparing(node -> replicas[node]))
            .toList();
  }

  private Loads(Loads all, IntPredicate usable) {
    chart = all.chart;
    replicas = all.replicas;
    leaders = all.leaders;
    groupSize = all.groupSize;
    free = all.free.stream().filter(usable::test).toList();
  }

  /** The same loads, with fewer nodes free. */
  Loads only(IntPredicate usable) {
    return new Loads(this, usable);
  }

  /** With only those nodes free that may hold this group: see {@link Absences}. */
  Loads forGroup(int id) {
    return id == Group.DIRECTORY
        ? only(node -> chart.member(node).orElseThrow().presence() == Member.Presence.STEADY)
        : this;
  }

  /** How many members each group should have. */
  int groupSize() {
    return groupSize;
  }

  List<Integer> free() {
    return free;
  }

  int replicasOn(int node) {
    return replicas[node];
  }

  int leadersOn(int node) {
    return leaders[node];
  }

  /** The emptiest free node that is not one of these. */
  Optional<Integer> spareBesides(List<Integer> taken) {
    return free.stream().filter(node -> !taken.contains(node)).findFirst();
  }

  /**
   * These members without the removed ones, with a spare in the place of each that may not stay,
   * and then with as many more spares as there are, up to the size of a group. Empty if one that
   * may not stay cannot be replaced, or if no node is left.
   */
  Optional<List<Integer>> mend(List<Integer> listed, IntPredicate mayStay) {
    List<Integer> members = chart.remaining(listed);
    var taken = new ArrayList<>(members);
    var mended = new ArrayList<Integer>();
    for (int place = 0; place < Math.max(groupSize, members.size()); place++) {
      if (place < members.size() && mayStay.test(members.get(place))) {
        mended.add(members.get(place));
        continue;
      }
      Optional<Integer> spare = spareBesides(taken);
      if (spare.isEmpty() && place < members.size()) {
        return Optional.empty();
      }
      spare.ifPresent(taken::add);
      spare.ifPresent(mended::add);
    }
    return mended.isEmpty() ? Optional.empty() : Optional.of(List.copyOf(mended));
  }
}
