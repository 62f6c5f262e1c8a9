package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.machine.Crash;
import java.util.BitSet;
import java.util.List;

/** The part of {@link Successors} that crashes nodes, with every way their disks can come back. */
final class CrashSuccessors {
  private final InternTables internTables;
  private final SuccessorRules successorRules;
  private final BoundCounters boundCounters;
  private final PackedTransition packedTransition;
  private final StepCompletion stepCompletion;
  private final List<StepInput.CrashNode> all;
  private final PackedState before = new PackedState();
  private final PackedState after = new PackedState();

  /** The indexes of the crashes that the state being expanded allows. */
  private final BitSet possible = new BitSet();

  private StepInput.CrashNode only;

  CrashSuccessors(
      InternTables internTables,
      SuccessorRules successorRules,
      BoundCounters boundCounters,
      PackedTransition packedTransition,
      StepCompletion stepCompletion) {
    this.internTables = internTables;
    this.successorRules = successorRules;
    this.boundCounters = boundCounters;
    this.packedTransition = packedTransition;
    this.stepCompletion = stepCompletion;
    all = internTables.closedSystem.crashes;
  }

  void allowOnly(StepInput.CrashNode crash) {
    only = crash;
  }

  void prepare(PackedState packedState, PackedView view) {
    possible.clear();
    if (all.isEmpty() || successorRules.calm()) {
      return;
    }
    if (internTables.closedSystem.explaining) {
      if (all.contains(only)) {
        possible.set(all.indexOf(only));
      }
    } else if (boundCounters.allows(packedState.spent, Limit.CRASHES)) {
      for (int index = 0; index < all.size(); index++) {
        possible.set(
            index,
            !internTables.isGone(packedState, all.get(index).node())
                && (!all.get(index).crash().damagesDisk() || mayDamage(packedState, view)));
      }
    } else {
      internTables.coverage.cutBy(Limit.CRASHES);
    }
  }

  private boolean mayDamage(PackedState packedState, PackedView view) {
    if (!boundCounters.allows(packedState.spent, Limit.DAMAGED_DISKS)) {
      internTables.coverage.cutBy(Limit.DAMAGED_DISKS);
      return false;
    }
    Condition guard = view.firstFalse(internTables.closedSystem.check.damageGuards());
    if (guard != null) {
      internTables.coverage.cutBy(guard.name());
    }
    return guard == null;
  }

  boolean arePossible() {
    return !possible.isEmpty();
  }

  /** Whether one of the possible crashes damages a disk. */
  boolean includeDamage() {
    for (int index = possible.nextSetBit(0); index >= 0; index = possible.nextSetBit(index + 1)) {
      if (all.get(index).crash().damagesDisk()) {
        return true;
      }
    }
    return false;
  }

  void ofAnyNode(PackedState packedState) {
    for (int index = possible.nextSetBit(0); index >= 0; index = possible.nextSetBit(index + 1)) {
      crash(index, packedState, internTables.nothingSeen);
    }
  }

  void of(int node, PackedState packedState, Observation seen) {
    for (int index = possible.nextSetBit(0); index >= 0; index = possible.nextSetBit(index + 1)) {
      if (all.get(index).node() == node) {
        crash(index, packedState, seen);
      }
    }
  }

  private void crash(int index, PackedState packedState, Observation seen) {
    StepInput.CrashNode crash = all.get(index);
    before.copyFrom(packedState);
    before.spent +=
        boundCounters.unit(Limit.CRASHES)
            + (crash.crash().damagesDisk() ? boundCounters.unit(Limit.DAMAGED_DISKS) : 0);
    if (crash.crash() == Crash.FOR_GOOD) {
      internTables.loseForGood(before, crash.node());
    }
    for (int at = before.localLetterCount(internTables) - 1; at >= 0; at--) {
      if (internTables.letter(before.letters[at]).envelope().to().node() == crash.node()) {
        before.remove(at);
      }
    }
    packedTransition.crash = crash;
    chooseRemains(index, 0, internTables.thenCrash(seen, index));
    packedTransition.crash = null;
  }

  private void chooseRemains(int index, int slot, Observation seen) {
    // An empty address is left alone, unless its machine has stopped and starts again at boot.
    int roots = internTables.closedSystem.roots.size();
    if (slot == Math.max(before.slotCount, roots)) {
      offer(seen);
      return;
    }
    LocalState local = internTables.localState(slot, before.slot(slot));
    if ((local.number == 0 && slot >= roots) || !local.home.isOn(all.get(index).node())) {
      chooseRemains(index, slot + 1, seen);
      return;
    }
    for (LocalState.Remains remains : local.afterCrash(index)) {
      packedTransition.remains.add(remains);
      chooseRemains(index, slot + 1, seen);
      packedTransition.remains.removeLast();
    }
  }

  private void offer(Observation seen) {
    after.copyFrom(before);
    packedTransition.remains.forEach(
        remains -> after.setSlot(remains.state().home.slot, remains.state().number));
    boolean lastChance =
        !boundCounters.allows(after.spent, Limit.CRASHES)
            || !boundCounters.allows(after.spent, Limit.DAMAGED_DISKS);
    if (lastChance && successorRules.reductions()) {
      for (int slot = 0; slot < after.slotCount; slot++) {
        after.setSlot(
            slot, internTables.localState(slot, after.slots[slot]).withoutBackup().number);
      }
    }
    stepCompletion.offer(after, seen);
  }
}
