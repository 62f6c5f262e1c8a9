package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.StateView;
import java.util.Arrays;

/** Shows a {@link State} to predicates. */
public final class PackedView extends StateView {
  private final Catalog catalog;
  private final Rules rules;
  private final Budget budget;
  private State state;
  private boolean misled;

  /** The last state seen in each slot. Neighbouring states mostly agree. */
  private LocalState[] recent = new LocalState[16];

  PackedView(Catalog catalog, Rules rules, Budget budget) {
    super(catalog.wiring);
    this.catalog = catalog;
    this.rules = rules;
    this.budget = budget;
  }

  PackedView of(State shown) {
    state = shown;
    misled = false;
    return this;
  }

  /** Whether a predicate has counted this state's messages, although losses are being left out. */
  public boolean hasMisled() {
    return misled;
  }

  LocalState localState(int slot) {
    int number = state.slot(slot);
    if (slot >= recent.length) {
      recent = Arrays.copyOf(recent, 2 * slot);
    }
    LocalState local = recent[slot];
    if (local == null || local.number != number) {
      local = catalog.localState(slot, number);
      recent[slot] = local;
    }
    return local;
  }

  @Override
  protected int localCount() {
    return state.slotCount;
  }

  @Override
  protected Local localAt(int slot) {
    return localState(slot).specimen();
  }

  @Override
  protected Local localOf(Route home) {
    return localAt(home.slot);
  }

  @Override
  protected Monitors monitors() {
    return catalog.observers(state.observers).specimen();
  }

  @Override
  public int inFlight() {
    misled = rules.network() == Faults.Network.LOSSY && !rules.losesFreely();
    return state.letterCount;
  }

  @Override
  public int crashes() {
    boolean counted = !rules.calm() && budget.unit(Bounds.Limit.CRASHES) != 0;
    if (!counted && !wiring.crashes.isEmpty()) {
      throw new CompositionError(
          "A predicate of the check %s asks for crashes(), which are not counted for finishes(...)"
              + " or without a bound. Count them in a monitor.",
          wiring.check.name());
    }
    return budget.used(state.spent, Bounds.Limit.CRASHES);
  }
}
