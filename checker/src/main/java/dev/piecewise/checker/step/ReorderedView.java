package dev.piecewise.checker.step;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;

/**
 * A state in which the hash sets and maps of one machine, or of the monitors, iterate backwards.
 */
final class ReorderedView extends StateView {
  private final StateView state;
  private final Monitors monitors;

  // Both are null if it is the monitors that differ.
  private final MachineState original;
  private final MachineState reversed;

  private ReorderedView(
      StateView state, Monitors monitors, MachineState original, MachineState reversed) {
    super(state.closedSystem);
    this.state = state;
    this.monitors = monitors;
    this.original = original;
    this.reversed = reversed;
  }

  /** One at a time: equal sets need not have one order, but would if all were reversed together. */
  static List<View> allOf(StateView state) {
    var views = new ArrayList<View>();
    for (int index = 0; index < state.localCount(); index++) {
      MachineState reversed = state.reversedAt(index);
      if (reversed != null) {
        views.add(new ReorderedView(state, state.monitors(), state.localAt(index), reversed));
      }
    }
    Monitors monitors = state.reversedMonitors();
    if (monitors != null) {
      views.add(new ReorderedView(state, monitors, null, null));
    }
    return views;
  }

  private MachineState shown(MachineState machineState) {
    return machineState == original ? reversed : machineState;
  }

  @Override
  protected int localCount() {
    return state.localCount();
  }

  @Override
  protected MachineState localAt(int index) {
    return shown(state.localAt(index));
  }

  @Override
  protected MachineState localOf(AddressOwner home) {
    return shown(state.localOf(home));
  }

  @Override
  protected Monitors monitors() {
    return monitors;
  }

  @Override
  protected MachineState reversedAt(int index) {
    return null;
  }

  @Override
  protected Monitors reversedMonitors() {
    return null;
  }

  @Override
  public List<Ref<?>> changed() {
    return state.changed();
  }

  @Override
  public int inFlight() {
    return state.inFlight();
  }

  @Override
  public int crashes() {
    return state.crashes();
  }
}
