package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Begins the moves that nobody asks for: off dead and drained nodes first, and then towards an even
 * spread. Each is an ordinary change of members, so a wrong guess about a node wastes a copy and
 * endangers nothing.
 */
final class Planner {
  /** A node that is being filled still has to serve. */
  private static final int MOST_ARRIVING = 2;

  private final Register register;
  private final Roll roll;
  private final TaskMonitor tasks;
  private final PlacementSettings settings;

  /** The ticks for which the balancer must still keep out of an operator's way. */
  private int calm;

  Planner(Register register, Roll roll, TaskMonitor tasks, PlacementSettings settings) {
    this.register = register;
    this.roll = roll;
    this.tasks = tasks;
    this.settings = settings;
    keepCalm();
    // Otherwise each election would keep a node that has just joined waiting for its share.
    register.granted().forEach(this::heed);
  }

  void tick() {
    calm = Math.max(0, calm - 1);
  }

  void heed(Change change) {
    switch (change) {
      case Change.Split _, Change.SplitAgain _, Change.Move _ -> keepCalm();
      case Change.Join _, Change.Undrain _, Change.Unpin _ -> calm = 0;
      case Change.Drain _, Change.Remove _, Change.DeclareLost _ -> {}
    }
  }

  private void keepCalm() {
    calm = settings.patience().calm().orElse(0);
  }

  void plan(Context context) {
    while (2 * tasks.active().size() < settings.mostTasks()) {
      Optional<Group> next = next(register.draft(), context);
      if (next.isEmpty()) {
        return;
      }
      register.put(next.get());
    }
  }

  private Optional<Group> next(Chart chart, Context context) {
    var all = new Loads(chart, roll::isUp, settings.replicas());
    Loads loads = all.only(node -> !tasks.isShunned(node));
    List<Integer> arriving = arriving();
    // A repair does not wait for the emptiest node. It takes a shunned one only if there is no
    // other.
    Loads withRoom = loads.only(node -> Collections.frequency(arriving, node) < MOST_ARRIVING);
    Set<Integer> changing = chart.changing();
    List<Group> idle =
        chart.groups().stream()
            .filter(group -> !changing.contains(group.id()) && roll.mayAgree(group.members()))
            .toList();
    List<Group> waiting =
        tasks.waitingParents().stream()
            .map(id -> chart.group(id).orElseThrow())
            .filter(parent -> roll.mayAgree(parent.members()))
            .toList();
    List<Group> repairable = Stream.concat(idle.stream(), waiting.stream()).toList();
    IntPredicate alive = node -> !roll.isDead(node);
    IntPredicate welcome = node -> chart.member(node).orElseThrow().role() == Member.Role.HOLDER;
    return dropRemoved(idle, chart)
        .map(marked("removed member dropped", context))
        .or(() -> mend(repairable, withRoom, alive).map(marked("repair begun", context)))
        .or(
            () ->
                mend(withoutASpare(repairable, loads), all, alive)
                    .map(marked("repair begun", context)))
        .or(() -> mend(idle, loads, welcome).map(marked("drain move begun", context)))
        .or(() -> balance(idle, loads).map(marked("balancing move begun", context)));
  }

  private static List<Group> withoutASpare(List<Group> groups, Loads loads) {
    return groups.stream()
        .filter(group -> loads.forGroup(group.id()).spareBesides(group.members()).isEmpty())
        .toList();
  }

  private static UnaryOperator<Group> marked(String name, Context context) {
    return group -> {
      context.mark(name);
      return group;
    };
  }

  /**
   * A log that still names a removed node would wait for it after a restart. Dropping it needs no
   * spare and no copy, so it comes before the repair.
   */
  private static Optional<Group> dropRemoved(List<Group> idle, Chart chart) {
    return idle.stream()
        .filter(group -> group.members().stream().anyMatch(chart::isRemoved))
        .map(group -> group.aimedAt(chart.remaining(group.members())))
        .findFirst();
  }

  /** Also fills up a group that has too few members. */
  private Optional<Group> mend(List<Group> idle, Loads loads, IntPredicate mayStay) {
    return idle.stream()
        .flatMap(
            group ->
                loads
                    .forGroup(group.id())
                    .mend(group.members(), mayStay)
                    .filter(
                        to -> !to.equals(group.members()) && to.stream().noneMatch(roll::isDead))
                    .map(group::aimedAt)
                    .stream())
        .filter(this::fits)
        .findFirst();
  }

  private Optional<Group> balance(List<Group> idle, Loads loads) {
    if (calm > 0 || settings.patience().calm().isEmpty()) {
      return Optional.empty();
    }
    var free = new TreeSet<>(loads.free());
    List<Group> movable =
        idle.stream()
            .filter(group -> group.share().isPresent() && !group.pinned())
            .filter(group -> free.containsAll(group.members()))
            .toList();
    Optional<Group> move = Balance.replicas(movable, loads);
    return move.isPresent() ? move.filter(this::fits) : Balance.leaders(movable, loads);
  }

  private boolean fits(Group move) {
    List<Integer> arriving = arriving();
    return move.newcomers().stream()
        .allMatch(node -> Collections.frequency(arriving, node) < MOST_ARRIVING);
  }

  /** Each node, once for each replica that it is being sent. */
  private List<Integer> arriving() {
    return tasks.active().stream()
        .filter(group -> group.id() != Group.DIRECTORY)
        .flatMap(group -> group.newcomers().stream())
        .toList();
  }
}
