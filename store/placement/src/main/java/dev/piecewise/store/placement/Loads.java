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
  private final int[] replicas;
  private final int[] leaders;
  private final int[] arriving;
  private final int groupSize;

  /** The nodes that may take a replica, the emptiest first. */
  private final List<Integer> free;

  /** The directory's group is small and idle, so it weighs nothing. */
  Loads(Chart chart, IntPredicate usable, int wantedReplicas) {
    int nodes = chart.members().size();
    replicas = new int[nodes];
    leaders = new int[nodes];
    arriving = new int[nodes];
    for (Group group : chart.groups()) {
      List<Integer> destination = group.destination();
      if (group.id() != Group.DIRECTORY && !destination.isEmpty()) {
        leaders[destination.getFirst()]++;
        for (int node : destination) {
          replicas[node]++;
          arriving[node] += group.members().contains(node) ? 0 : 1;
        }
      }
    }
    long holders =
        chart.members().stream().filter(it -> it.role() != Member.Role.COORDINATOR_ONLY).count();
    groupSize = (int) Math.min(wantedReplicas, holders);
    free =
        chart.members().stream()
            .filter(member -> member.role() == Member.Role.HOLDER && usable.test(member.id()))
            .map(Member::id)
            .sorted(Comparator.comparing(node -> replicas[node]))
            .toList();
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

  /** How many replicas are being copied to a node. */
  int arrivingAt(int node) {
    return arriving[node];
  }

  /** The emptiest free node that is not one of these. */
  Optional<Integer> spareBesides(List<Integer> taken) {
    return free.stream().filter(node -> !taken.contains(node)).findFirst();
  }

  /**
   * A full set of members: these, with a spare in the place of each that may not stay. Empty if
   * there are too few spares.
   */
  Optional<List<Integer>> mend(List<Integer> members, IntPredicate mayStay) {
    var taken = new ArrayList<>(members);
    var mended = new ArrayList<Integer>();
    for (int place = 0; place < Math.max(groupSize, members.size()); place++) {
      if (place < members.size() && mayStay.test(members.get(place))) {
        mended.add(members.get(place));
        continue;
      }
      Optional<Integer> spare = spareBesides(taken);
      if (spare.isEmpty()) {
        return Optional.empty();
      }
      taken.add(spare.get());
      mended.add(spare.get());
    }
    return Optional.of(List.copyOf(mended));
  }
}
