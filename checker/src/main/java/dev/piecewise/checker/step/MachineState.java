package dev.piecewise.checker.step;

import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.checker.rules.Draw;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Everything at one address: the machine if one is running, its reminders and its disk. */
public final class MachineState {
  /** A timer, suspicion or {@code soon}. */
  record Armed(Object reminder, StepInput.Urgency urgency) {}

  private static final ClassValue<Boolean> OVERRIDES_START =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("start", Context.class).getDeclaringClass() != Machine.class;
          } catch (NoSuchMethodException e) {
            throw new AssertionError(e);
          }
        }
      };

  Machine<Object> machine;
  boolean awaitsStart;
  final List<Armed> armed = new ArrayList<>();

  /** Null unless the machine is built from drawn settings. */
  Draw draw;

  /** Null until it is used. */
  private SimulatedDisk simulatedDisk;

  /** Rises only after a life in which it was looked at, so that other lives compare equal. */
  private int incarnation;

  private boolean incarnationSeen;
  private int creations;

  /** As it is before the first step. */
  public static MachineState initial(ClosedSystem closedSystem, AddressOwner home) {
    return initial(closedSystem, home, null);
  }

  /** The same in a run that has drawn its settings, unless the draw is null. */
  public static MachineState initial(ClosedSystem closedSystem, AddressOwner home, Draw draw) {
    var machineState = new MachineState();
    machineState.draw = home.binding().drawn().isPresent() ? draw : null;
    if (home.root != null) {
      machineState.simulatedDisk = new SimulatedDisk(home.root.disk());
      if (home.root.boots()) {
        machineState.create(closedSystem, home);
      }
    }
    return machineState;
  }

  /** Null if none is running. */
  public Object machine() {
    return machine;
  }

  public boolean awaitsStart() {
    return awaitsStart;
  }

  /** Makes the machine, unless it is running. */
  @SuppressWarnings("unchecked")
  public void create(ClosedSystem closedSystem, AddressOwner home) {
    if (machine != null) {
      return;
    }
    Supplier<Machine<?>> factory = () -> factoryOf(home.binding()).apply(home.address());
    var userCallback =
        new UserCallback(
            () -> "the factory of " + home.address().face(),
            () -> closedSystem.nameOf(home.part()));
    machine = (Machine<Object>) userCallback.call(factory);
    if (!home.vetted) {
      Object another = userCallback.call(factory);
      userCallback.unwatched(
          () -> {
            requireUnshared(machine, another, closedSystem.nameOf(home.part()));
            return null;
          });
      home.vetted = true;
    }
    awaitsStart = OVERRIDES_START.get(machine.getClass());
  }

  private Function<Ref<?>, ? extends Machine<?>> factoryOf(PrimitivePiece.Binding binding) {
    return draw == null ? binding.factory() : binding.drawn().orElseThrow().apply(draw).factory();
  }

  boolean isShortOfMemory() {
    return draw != null && draw.number() % 2 == 1;
  }

  boolean willBeReminded() {
    for (Armed each : armed) {
      if (each.urgency != StepInput.Urgency.SUSPICION) {
        return true;
      }
    }
    return simulatedDisk != null && simulatedDisk.isSyncing();
  }

  private static void requireUnshared(Object one, Object another, String piece) {
    Class<?> shared = ObjectSnapshot.noteSharedParts(one, another);
    if (shared != null) {
      throw new ViolationFound(
          Kind.NONDETERMINISM,
          one.getClass().getSimpleName()
              + " shares a mutable "
              + shared.getSimpleName()
              + " with other machines",
          piece,
          "Each machine needs state of its own. Copy it, or make it immutable.");
    }
  }

  void stop() {
    machine = null;
    awaitsStart = false;
    armed.clear();
    if (simulatedDisk != null) {
      simulatedDisk.cancelSyncs();
    }
    incarnation += incarnationSeen ? 1 : 0;
    incarnationSeen = false;
    creations = 0;
  }

  public void crash(
      ClosedSystem closedSystem, AddressOwner home, StepInput.CrashNode crash, Choices choices) {
    if (home.isShared()) {
      new UserCallback(
              () -> machine.getClass().getSimpleName() + ".crashed",
              () -> closedSystem.nameOf(home.part()))
          .run(() -> ((SharedModel<Object>) machine).crashed(crash.node(), crash.crash()));
      return;
    }
    stop();
    if (home.address().isGenerated() || crash.crash() == Crash.FOR_GOOD) {
      simulatedDisk = null;
      incarnation = 0;
      return;
    }
    storage().crash(crash.crash(), choices);
    if (home.root != null && home.root.boots()) {
      create(closedSystem, home);
    }
  }

  SimulatedDisk storage() {
    if (simulatedDisk == null) {
      simulatedDisk = new SimulatedDisk(Map.of());
    }
    return simulatedDisk;
  }

  Map<Bytes, Object> rows(boolean onlyDurable) {
    return simulatedDisk == null ? Map.of() : simulatedDisk.rows(onlyDurable);
  }

  Map<Bytes, Object> olderRows() {
    return simulatedDisk == null ? Map.of() : simulatedDisk.olderRows();
  }

  int incarnation() {
    incarnationSeen = true;
    return incarnation;
  }

  int nextCreation() {
    return creations++;
  }

  public void dropBackup() {
    storage().dropBackup();
  }

  /** The steps that need no message. */
  public List<StepInput> ownInputs(ClosedSystem closedSystem, AddressOwner home) {
    return ownInputs(closedSystem, home, offers(closedSystem, home).keySet());
  }

  /** The spontaneous steps of its machine. They hold until that next changes. */
  public Map<StepInput.Act, Consumer<ModelContext>> offers(
      ClosedSystem closedSystem, AddressOwner home) {
    return !awaitsStart && machine instanceof Spontaneous model
        ? ActionCollector.of(model, home.address(), closedSystem.nameOf(home.part()))
        : Map.of();
  }

  /** Throws if what it offers rests on the order of a hash set or map. Takes its own picture. */
  public void auditOffers(ClosedSystem closedSystem, AddressOwner home, ObjectSnapshot frozen) {
    if (machine instanceof Spontaneous && frozen.hasHashOrder()) {
      var reversed = (MachineState) frozen.thawBackwards();
      if (!offers(closedSystem, home)
          .keySet()
          .equals(reversed.offers(closedSystem, home).keySet())) {
        throw ViolationFound.seesHashOrder(
            machine.getClass().getSimpleName() + ".offer", closedSystem.nameOf(home.part()));
      }
    }
  }

  /** The steps that need no message, given its {@link #offers}. */
  public List<StepInput> ownInputs(
      ClosedSystem closedSystem, AddressOwner home, Set<StepInput.Act> offered) {
    Ref<?> address = home.address();
    var inputs = new ArrayList<StepInput>();
    Faults faults = closedSystem.check.faults();
    if (simulatedDisk != null
        && faults.crashes().contains(Crash.OLDER_DISK)
        && faults.mayCrash(address.node())
        && !address.isGenerated()
        && !home.isShared()
        && simulatedDisk.differsFromBackup()) {
      inputs.add(new StepInput.BackUp(address));
    }
    if (awaitsStart) {
      inputs.add(new StepInput.Start(address));
      return inputs;
    }
    for (Armed each : armed) {
      inputs.add(new StepInput.Remind(address, each.reminder, each.urgency));
    }
    if (simulatedDisk != null && simulatedDisk.isSyncing()) {
      inputs.add(new StepInput.Synced(address));
    }
    inputs.addAll(offered);
    return inputs;
  }

  /** A picture in which differences that do not matter are gone. */
  public ObjectSnapshot freeze(ClosedSystem closedSystem, AddressOwner home) {
    armed.sort((left, right) -> Values.compare(left.reminder, right.reminder));
    if (simulatedDisk != null && simulatedDisk.isBlank()) {
      simulatedDisk = null;
    }
    try {
      return ObjectSnapshot.of(this);
    } catch (CannotCopy e) {
      throw ViolationFound.thrown(
          e,
          machine == null ? home.address().toString() : machine.getClass().getSimpleName(),
          closedSystem.nameOf(home.part()));
    }
  }
}
