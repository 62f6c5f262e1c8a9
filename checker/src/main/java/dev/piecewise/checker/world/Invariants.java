package dev.piecewise.checker.world;

import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.Monitors;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.StateView;
import dev.piecewise.machine.Ref;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link World} as its invariants see it. It notes what each has looked at, and tests one again
 * only once some of that has changed. A set of invariants is a bit for each, which several may
 * share.
 */
final class Invariants extends StateView {
  private static final long ALL = -1;

  private final World world;
  private final List<Resident> changed = new ArrayList<>();
  private final long[] readersOfMonitors;
  private long readersOfCounts;
  private long stale = ALL;
  private long testing;

  Invariants(World world) {
    super(world.wiring());
    this.world = world;
    readersOfMonitors = new long[closedSystem.watches.size()];
  }

  /** Takes note of a machine that may have changed, begun or ended. */
  void note(Resident resident) {
    Object machine = resident.machineState.machine();
    Class<?> type = machine == null ? Void.class : machine.getClass();
    stale |= type == resident.type ? resident.readers : ALL;
    resident.type = type;
    if (!resident.untested) {
      resident.untested = true;
      changed.add(resident);
    }
  }

  void note(ObservedEvent event) {
    for (int monitor = 0; monitor < readersOfMonitors.length; monitor++) {
      stale |= event.isSeenBy(1 << monitor) ? readersOfMonitors[monitor] : 0;
    }
  }

  @Override
  public void requireInvariants() {
    long due = stale | readersOfCounts;
    for (int index = 0; index < closedSystem.check.invariants().size(); index++) {
      testing = 1L << index;
      if ((due & testing) != 0) {
        require(closedSystem.check.invariants().get(index));
      }
    }
    stale = 0;
    for (Resident resident : changed) {
      resident.untested = false;
    }
    changed.clear();
  }

  @Override
  public <T> List<T> all(Class<T> type) {
    var found = new ArrayList<T>();
    for (int index = 0, count = mayBeMachine(type) ? localCount() : 0; index < count; index++) {
      if (type.isInstance(world.localAt(index).machine())) {
        found.add(type.cast(localAt(index).machine()));
      }
    }
    List<Monitor> monitors = monitors().all();
    for (int index = 0; index < monitors.size(); index++) {
      if (addInstances(monitors.get(index), type, found)) {
        readersOfMonitors[index] |= testing;
      }
    }
    return found;
  }

  @Override
  public List<Ref<?>> changed() {
    var addresses = new ArrayList<Ref<?>>(changed.size());
    for (Resident resident : changed) {
      addresses.add(resident.home.address());
    }
    readersOfCounts |= testing;
    return addresses;
  }

  @Override
  public int inFlight() {
    readersOfCounts |= testing;
    return world.inFlight();
  }

  @Override
  public int crashes() {
    readersOfCounts |= testing;
    return world.crashes();
  }

  @Override
  protected int localCount() {
    return world.localCount();
  }

  @Override
  protected MachineState localAt(int index) {
    return read(world.residents.get(index));
  }

  @Override
  protected MachineState localOf(AddressOwner home) {
    Resident resident = world.byHome.get(home);
    return resident == null ? null : read(resident);
  }

  private MachineState read(Resident resident) {
    resident.readers |= testing;
    return resident.machineState;
  }

  @Override
  protected Monitors monitors() {
    return world.monitors();
  }

  @Override
  protected MachineState reversedAt(int index) {
    return world.reversedAt(index);
  }

  @Override
  protected Monitors reversedMonitors() {
    return world.reversedMonitors();
  }
}
