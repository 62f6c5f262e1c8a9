package dev.piecewise.checker.packed;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.StateView;

/** Shows a {@link State} to predicates. */
public final class PackedView extends StateView {
  private final Catalog catalog;
  private final Budget budget;
  private State state;

  PackedView(Catalog catalog, Budget budget) {
    super(catalog.wiring);
    this.catalog = catalog;
    this.budget = budget;
  }

  PackedView of(State shown) {
    state = shown;
    return this;
  }

  @Override
  protected int localCount() {
    return state.slotCount;
  }

  @Override
  protected Local localAt(int slot) {
    return catalog.localState(slot, state.slot(slot)).specimen();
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
    return state.letterCount;
  }

  @Override
  public int crashes() {
    return budget.used(state.spent, Bounds.Limit.CRASHES);
  }
}
