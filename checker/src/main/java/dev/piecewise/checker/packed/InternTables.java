package dev.piecewise.checker.packed;

import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.RefinementState;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.value.ObjectSnapshot;
import dev.piecewise.checker.value.Values;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Ref;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Numbers every machine state, message and observer state that a search meets. Thread-safe. */
public final class InternTables {
  private record Link(Ref<?> from, Ref<?> to) {}

  private record ObserversKey(ObjectSnapshot monitors, RefinementState explanation) {}

  /** Nodes that never come back. The empty set has the number 0. */
  private record GoneNodes(int number, Set<Integer> nodes) {}

  /** Equal messages are not the same if one holds {@code List.of} and one a list from a stream. */
  private record Exactly(List<?> values) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Exactly that
          && values.equals(that.values)
          && Values.areEquallyStrict(values, that.values);
    }

    @Override
    public int hashCode() {
      return values.hashCode();
    }
  }

  final ClosedSystem closedSystem;
  final Coverage coverage;
  final Observation nothingSeen;
  final SpareMachines spares = new SpareMachines();

  /** Whether any handler so far has created a machine. */
  volatile boolean anyCreation;

  private final Interner<Integer, Interner<ObjectSnapshot, LocalState>> locals = new Interner<>();
  private final Interner<Exactly, InternedMessage> letters = new Interner<>();
  private final Interner<Link, Integer> links = new Interner<>();
  private final Interner<Exactly, Observation> observations = new Interner<>();
  private final Interner<ObserversKey, ObserverState> observers = new Interner<>();
  private final Interner<Set<Integer>, GoneNodes> goneNodes = new Interner<>();

  public InternTables(ClosedSystem closedSystem, Coverage coverage) {
    this.closedSystem = closedSystem;
    this.coverage = coverage;
    numberOf(Set.of());
    nothingSeen =
        observations.intern(new Exactly(List.of()), number -> new Observation(number, List.of()));
  }

  /** The state before the first step, with nobody watching. */
  public PackedState unobservedStart() {
    var packedState = new PackedState();
    closedSystem.roots.forEach(
        home ->
            packedState.setSlot(
                home.slot, localState(home, MachineState.initial(closedSystem, home)).number));
    return packedState;
  }

  /** The same state as a world is in, with its budgets unspent. */
  public PackedState pack(World world, boolean withRefinement) {
    var packedState = new PackedState();
    world.forEachLocal(
        (home, machineState) ->
            packedState.setSlot(home.slot, localState(home, machineState).number));
    world
        .inFlightInOrder()
        .forEach(
            inFlightMessage ->
                packedState.post(
                    letter(closedSystem.route(inFlightMessage.to()), inFlightMessage),
                    this,
                    Integer.MAX_VALUE));
    packedState.observers =
        observers(
                world.monitors().freeze(closedSystem), withRefinement ? world.explanation() : null)
            .number;
    var gone = new HashSet<Integer>();
    for (var crash : closedSystem.crashes) {
      if (world.isGone(crash.node())) {
        gone.add(crash.node());
      }
    }
    packedState.gone = numberOf(gone);
    return packedState;
  }

  /** Copies of a state's machines, which are only to be read. */
  public Map<AddressOwner, MachineState> machinesOf(PackedState packedState) {
    var machines = new LinkedHashMap<AddressOwner, MachineState>();
    for (int slot = 0; slot < packedState.slotCount; slot++) {
      MachineState machineState = localState(slot, packedState.slot(slot)).specimen();
      if (machineState.machine() != null) {
        machines.put(closedSystem.home(slot), machineState);
      }
    }
    return machines;
  }

  boolean isGone(PackedState packedState, int node) {
    return packedState.gone != 0 && goneNodes.get(packedState.gone).nodes.contains(node);
  }

  void loseForGood(PackedState packedState, int node) {
    var gone = new HashSet<>(goneNodes.get(packedState.gone).nodes);
    gone.add(node);
    packedState.gone = numberOf(gone);
  }

  private int numberOf(Set<Integer> gone) {
    return goneNodes.intern(gone, number -> new GoneNodes(number, gone)).number;
  }

  LocalState localState(int slot, int number) {
    return statesOf(slot).get(number);
  }

  LocalState localState(AddressOwner home, MachineState machineState) {
    return localState(home, machineState, machineState.freeze(closedSystem, home));
  }

  LocalState localState(
      AddressOwner home, MachineState machineState, ObjectSnapshot objectSnapshot) {
    return statesOf(home.slot)
        .intern(
            objectSnapshot,
            number ->
                new LocalState(this, home, number, objectSnapshot, machineState.awaitsStart()));
  }

  private Interner<ObjectSnapshot, LocalState> statesOf(int slot) {
    for (int next = locals.size(); next <= slot; next++) {
      locals.intern(next, this::newSlot);
    }
    return locals.get(slot);
  }

  /** Number 0 is always the empty address. */
  private Interner<ObjectSnapshot, LocalState> newSlot(int slot) {
    ObjectSnapshot empty = ObjectSnapshot.of(new MachineState());
    var states = new Interner<ObjectSnapshot, LocalState>();
    states.intern(
        empty, number -> new LocalState(this, closedSystem.home(slot), number, empty, false));
    return states;
  }

  InternedMessage letter(int number) {
    return letters.get(number);
  }

  InternedMessage letter(AddressOwner target, InFlightMessage inFlightMessage) {
    return letters.intern(
        new Exactly(List.of(inFlightMessage)),
        number -> {
          int queue =
              inFlightMessage.isRemote()
                  ? number
                  : -1
                      - links.intern(
                          new Link(inFlightMessage.localSender(), inFlightMessage.to()),
                          link -> link);
          return new InternedMessage(
              number,
              queue,
              inFlightMessage.isRemote(),
              target.slot,
              target,
              new StepInput.Deliver(inFlightMessage));
        });
  }

  ObserverState observers(int number) {
    return observers.get(number);
  }

  ObserverState observers(ObjectSnapshot monitors, RefinementState refinementState) {
    return observers.intern(
        new ObserversKey(monitors, refinementState),
        number -> new ObserverState(this, number, monitors, refinementState));
  }

  Observation then(Observation before, ObservedEvent observedEvent) {
    if (observedEvent == null) {
      return before;
    }
    List<ObservedEvent> longer = ImmutableLists.plus(before.sightings, observedEvent);
    return observations.intern(new Exactly(longer), number -> new Observation(number, longer));
  }

  Observation thenCrash(Observation before, int index) {
    Observation known = before.thenCrash.get(index);
    return known != null
        ? known
        : before.thenCrash.put(
            index, then(before, ObservedEvent.of(closedSystem.crashes.get(index))));
  }
}
