package dev.piecewise.checker.step;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.GroupedMonitor;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.checker.Violation;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A {@link View} of either representation of a state. */
public abstract class StateView implements View {
  protected final ClosedSystem closedSystem;

  protected StateView(ClosedSystem closedSystem) {
    this.closedSystem = closedSystem;
  }

  protected abstract int localCount();

  protected abstract MachineState localAt(int index);

  /** Null if nothing was ever there. */
  protected abstract MachineState localOf(AddressOwner home);

  protected abstract Monitors monitors();

  /** A copy whose hash sets and maps iterate backwards. Null if it has none, or is not audited. */
  protected abstract MachineState reversedAt(int index);

  /** The same for the monitors. */
  protected abstract Monitors reversedMonitors();

  @Override
  public <T> List<T> all(Class<T> type) {
    var found = new ArrayList<T>();
    for (int index = 0, count = mayBeMachine(type) ? localCount() : 0; index < count; index++) {
      Object machine = localAt(index).machine;
      if (type.isInstance(machine)) {
        found.add(type.cast(machine));
      }
    }
    for (Monitor monitor : monitors().all()) {
      addInstances(monitor, type, found);
    }
    return found;
  }

  /** Adds the monitor, or those of its groups, if it is of a class. Returns whether it is. */
  protected static <T> boolean addInstances(Monitor monitor, Class<T> type, List<T> found) {
    int before = found.size();
    for (Monitor instance : GroupedMonitor.instancesOf(monitor)) {
      if (type.isInstance(instance)) {
        found.add(type.cast(instance));
      }
    }
    return found.size() > before;
  }

  protected static boolean mayBeMachine(Class<?> type) {
    return Machine.class.isAssignableFrom(type) || !Modifier.isFinal(type.getModifiers());
  }

  @Override
  public List<Ref<?>> changed() {
    return closedSystem.addresses();
  }

  @Override
  public <T> T at(Ref<?> address, Class<T> type) {
    return type.cast(local(address).machine);
  }

  @Override
  public Map<Bytes, Object> disk(Ref<?> address) {
    return local(address).rows(false);
  }

  @Override
  public Map<Bytes, Object> olderDisk(Ref<?> address) {
    return local(address).olderRows();
  }

  @Override
  public Map<Bytes, Object> durableDisk(Ref<?> address) {
    return local(address).rows(true);
  }

  private MachineState local(Ref<?> address) {
    AddressOwner addressOwner = closedSystem.route(address);
    MachineState machineState = addressOwner == null ? null : localOf(addressOwner.home);
    return machineState == null ? new MachineState() : machineState;
  }

  public void requireInvariants() {
    for (Condition invariant : closedSystem.check.invariants()) {
      require(invariant);
    }
  }

  protected void require(Condition invariant) {
    if (!UserCallback.holds(invariant, this)) {
      throw new ViolationFound(
          Violation.Kind.INVARIANT, invariant.name(), closedSystem.subjectName(), "");
    }
  }

  /** The first of these that is false here, or null. */
  public Condition firstFalse(List<Condition> conditions) {
    for (Condition condition : conditions) {
      if (!UserCallback.holds(condition, this)) {
        return condition;
      }
    }
    return null;
  }
}
