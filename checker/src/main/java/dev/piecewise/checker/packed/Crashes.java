package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.step.Input;
import dev.piecewise.machine.Crash;
import java.util.BitSet;
import java.util.List;

/** The part of {@link Successors} that crashes nodes, with every way their disks can come back. */
final class Crashes {
  private final Catalog catalog;
  private final Rules rules;
  private final Budget budget;
  private final Move move;
  private final Arrivals arrivals;
  private final List<Input.CrashNode> all;
  private final State before = new State();
  private final State after = new State();

  /** The indexes of the crashes that the state being expanded allows. */
  private final BitSet possible = new BitSet();

  private Input.CrashNode only;

  Crashes(Catalog catalog, Rules rules, Budget budget, Move move, Arrivals arrivals) {
    this.catalog = catalog;
    this.rules = rules;
    this.budget = budget;
    this.move = move;
    this.arrivals = arrivals;
    all = catalog.wiring.crashes;
  }

  void allowOnly(Input.CrashNode crash) {
    only = crash;
  }

  void prepare(State state, PackedView view) {
    possible.clear();
    if (all.isEmpty() || rules.calm()) {
      return;
    }
    if (catalog.wiring.explaining) {
      if (all.contains(only)) {
        possible.set(all.indexOf(only));
      }
    } else if (budget.allows(state.spent, Limit.CRASHES)) {
      for (int index = 0; index < all.size(); index++) {
        possible.set(
            index,
            (state.gone & catalog.goneBit(index)) == 0
                && (!all.get(index).crash().damagesDisk() || mayDamage(state, view)));
      }
    } else {
      catalog.coverage.cutBy(Limit.CRASHES);
    }
  }

  private boolean mayDamage(State state, PackedView view) {
    if (!budget.allows(state.spent, Limit.DAMAGED_DISKS)) {
      catalog.coverage.cutBy(Limit.DAMAGED_DISKS);
      return false;
    }
    Condition guard = view.firstFalse(catalog.wiring.check.damageGuards());
    if (guard != null) {
      catalog.coverage.cutBy(guard.name());
    }
    return guard == null;
  }

  boolean arePossible() {
    return !possible.isEmpty();
  }

  void ofAnyNode(State state) {
    for (int index = possible.nextSetBit(0); index >= 0; index = possible.nextSetBit(index + 1)) {
      crash(index, state, catalog.nothingSeen);
    }
  }

  void of(int node, State state, Observation seen) {
    for (int index = possible.nextSetBit(0); index >= 0; index = possible.nextSetBit(index + 1)) {
      if (all.get(index).node() == node) {
        crash(index, state, seen);
      }
    }
  }

  private void crash(int index, State state, Observation seen) {
    Input.CrashNode crash = all.get(index);
    before.copyFrom(state);
    before.spent +=
        budget.unit(Limit.CRASHES)
            + (crash.crash().damagesDisk() ? budget.unit(Limit.DAMAGED_DISKS) : 0);
    before.gone |= crash.crash() == Crash.FOR_GOOD ? catalog.goneBit(index) : 0;
    for (int at = before.localLetterCount(catalog) - 1; at >= 0; at--) {
      if (catalog.letter(before.letters[at]).envelope().to().node() == crash.node()) {
        before.remove(at);
      }
    }
    move.crash = crash;
    chooseRemains(index, 0, catalog.thenCrash(seen, index));
    move.crash = null;
  }

  private void chooseRemains(int index, int slot, Observation seen) {
    // An empty address is left alone, unless its machine has stopped and starts again at boot.
    int roots = catalog.wiring.roots.size();
    if (slot == Math.max(before.slotCount, roots)) {
      offer(seen);
      return;
    }
    LocalState local = catalog.localState(slot, before.slot(slot));
    if ((local.number == 0 && slot >= roots) || !local.home.isOn(all.get(index).node())) {
      chooseRemains(index, slot + 1, seen);
      return;
    }
    for (LocalState.Remains remains : local.afterCrash(index)) {
      move.remains.add(remains);
      chooseRemains(index, slot + 1, seen);
      move.remains.removeLast();
    }
  }

  private void offer(Observation seen) {
    after.copyFrom(before);
    move.remains.forEach(
        remains -> after.setSlot(remains.state().home.slot, remains.state().number));
    boolean lastChance =
        !budget.allows(after.spent, Limit.CRASHES)
            || !budget.allows(after.spent, Limit.DAMAGED_DISKS);
    if (lastChance && rules.reductions()) {
      for (int slot = 0; slot < after.slotCount; slot++) {
        after.setSlot(slot, catalog.localState(slot, after.slots[slot]).withoutBackup().number);
      }
    }
    arrivals.offer(after, seen);
  }
}
