package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.StateView;
import java.util.Arrays;

/** Shows a {@link PackedState} to predicates. */
public final class PackedView extends StateView {
  private final InternTables internTables;
  private final SuccessorRules successorRules;
  private final BoundCounters boundCounters;
  private PackedState packedState;
  private boolean misled;

  /** The last state seen in each slot. Neighbouring states mostly agree. */
  private LocalState[] recent = new LocalState[16];

  PackedView(
      InternTables internTables, SuccessorRules successorRules, BoundCounters boundCounters) {
    super(internTables.closedSystem);
    this.internTables = internTables;
    this.successorRules = successorRules;
    this.boundCounters = boundCounters;
  }

  PackedView of(PackedState shown) {
    packedState = shown;
    return this;
  }

  /**
   * Whether a predicate has counted messages since the last call, although losses are being left
   * out.
   */
  public boolean takeMisled() {
    boolean was = misled;
    misled = false;
    return was;
  }

  LocalState localState(int slot) {
    int number = packedState.slot(slot);
    if (slot >= recent.length) {
      recent = Arrays.copyOf(recent, 2 * slot);
    }
    LocalState local = recent[slot];
    if (local == null || local.number != number) {
      local = internTables.localState(slot, number);
      recent[slot] = local;
    }
    return local;
  }

  @Override
  protected int localCount() {
    return packedState.slotCount;
  }

  @Override
  protected MachineState localAt(int slot) {
    return localState(slot).specimen();
  }

  @Override
  protected MachineState localOf(AddressOwner home) {
    return localAt(home.slot);
  }

  @Override
  protected Monitors monitors() {
    return internTables.observers(packedState.observers).specimen();
  }

  @Override
  protected MachineState reversedAt(int slot) {
    return localState(slot).reversedSpecimen();
  }

  @Override
  protected Monitors reversedMonitors() {
    return internTables.observers(packedState.observers).reversedSpecimen();
  }

  @Override
  public int inFlight() {
    misled = successorRules.network() == Faults.Network.LOSSY && !successorRules.losesFreely();
    return packedState.letterCount;
  }

  @Override
  public int crashes() {
    boolean counted = !successorRules.calm() && boundCounters.unit(Bounds.Limit.CRASHES) != 0;
    if (!counted && !closedSystem.crashes.isEmpty()) {
      throw new CompositionError(
          "A predicate of the check %s asks for crashes(), which are not counted for finishes(...)"
              + " or without a bound. Count them in a monitor.",
          closedSystem.check.name());
    }
    return boundCounters.used(packedState.spent, Bounds.Limit.CRASHES);
  }
}
