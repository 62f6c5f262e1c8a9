package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Placement;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Asks for some changes in order, each at any desk and as often as it takes. With a window above 1
 * it does not wait for one to end before it asks for the next. Each change is any of a list.
 */
public final class AnyOperator implements SharedModel<Placement.Answer> {
  private final List<Integer> nodes;
  private final List<List<TopologyChange>> menus;
  private final List<TopologyChange> changes = new ArrayList<>();
  private final int window;
  private final TreeMap<Long, ChangeOutcome> outcomes = new TreeMap<>();

  /**
   * The ids whose timers have fired. Asking without a pause would starve everyone else's timers.
   */
  private final TreeSet<Long> overdue = new TreeSet<>();

  public AnyOperator(List<Integer> nodes, List<List<TopologyChange>> menus, int window) {
    this.nodes = List.copyOf(nodes);
    this.menus = menus.stream().map(List::copyOf).toList();
    this.window = window;
  }

  /** Those that are known so far, in the order of their changes. */
  public List<ChangeOutcome> outcomes() {
    return List.copyOf(outcomes.values());
  }

  /** Those that it has asked for. */
  public List<TopologyChange> changes() {
    return List.copyOf(changes);
  }

  public int unanswered() {
    return changes.size() - outcomes.size();
  }

  @Override
  public void receive(Placement.Answer answer, Context context) {
    Require.ofSender(answer.id() < changes.size(), "only what was asked is answered");
    ChangeOutcome before = outcomes.put(answer.id(), answer.outcome());
    Require.ofSender(before == null || before.equals(answer.outcome()), "an id has one outcome");
    context.cancel(answer.id());
    overdue.remove(answer.id());
  }

  @Override
  public void remind(Object id, Context context) {
    overdue.add((Long) id);
  }

  @Override
  public void crashed(int node, Crash crash) {}

  @Override
  public void offer(Actions actions) {
    if (changes.size() < menus.size() && unanswered() < window) {
      actions.may("ask for the next change", this::askForNext);
    }
    overdue.forEach(id -> actions.will("ask again for " + id, step -> ask(id, step)));
  }

  private void askForNext(ModelContext step) {
    List<TopologyChange> menu = menus.get(changes.size());
    changes.add(menu.size() == 1 ? menu.getFirst() : step.choose(menu));
    ask(changes.size() - 1, step);
  }

  private void ask(long id, ModelContext step) {
    overdue.remove(id);
    step.setTimer(id, Duration.ofSeconds(1));
    Ref<Placement.Answer> self = Placement.CLIENT.at(step.choose(nodes));
    step.at(self).send(self.as(Placement.DESK), new Placement.Ask(id, changes.get((int) id), self));
  }
}
