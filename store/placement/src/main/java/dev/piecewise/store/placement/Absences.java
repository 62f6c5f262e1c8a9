package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Member.Presence;
import java.util.List;

/**
 * Takes dead nodes that hold nothing out of those that a {@link TopologySync} waits for, and puts
 * them back when they return.
 *
 * <p>An old disk may still call a node absent to which its shard has moved since. So a node that
 * returns gets no replica until every node of the directory has stored its return, and the
 * directory stays on nodes that were never absent. The old disk waits for all of those that it
 * knows. One may have joined since, and one may have forgotten, but the third tells of the return.
 */
final class Absences {
  private Absences() {}

  static void review(Register register, Roll roll, PlacementSettings settings, Context context) {
    Chart chart = register.draft();
    List<Integer> witnesses = chart.remaining(chart.group(Group.DIRECTORY).orElseThrow().hosts());
    List<Member> holders =
        chart.members().stream()
            .filter(it -> it.role() == Member.Role.HOLDER || it.role() == Member.Role.DRAINED)
            .toList();
    for (Member member : holders) {
      if (member.presence() == Presence.ABSENT && roll.isUp(member.id())) {
        register.putPresence(member, Presence.RETURNING);
      } else if (member.presence() == Presence.RETURNING
          && witnesses.stream().allMatch(node -> roll.isReady(node, member.epoch()))) {
        register.putPresence(member, Presence.RETURNED);
        context.mark("absent node returned");
      }
    }
    List<Member> dead =
        holders.stream()
            .filter(it -> roll.isDead(it.id()) && !chart.hasReplicasOn(it.id()))
            .toList();
    // One silent node stops nobody, and each absence leaves the directory one node fewer to use.
    if (dead.size() < 2) {
      return;
    }
    int steady =
        new Loads(chart, roll::isUp, settings.replicas()).forGroup(Group.DIRECTORY).free().size();
    for (Member member : dead) {
      boolean isSpared = member.presence() != Presence.STEADY || steady >= 2 * settings.replicas();
      if (member.presence() != Presence.ABSENT && isSpared) {
        register.putPresence(member, Presence.ABSENT);
        context.mark("dead node taken for absent");
      }
    }
  }
}
