package dev.piecewise.checker.packed;

import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Explanation;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Local;
import dev.piecewise.checker.step.Route;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.value.Frozen;
import dev.piecewise.checker.value.Values;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Ref;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Numbers every machine state, message and observer state that a search meets. Thread-safe. */
public final class Catalog {
  private record Link(Ref<?> from, Ref<?> to) {}

  private record ObserversKey(Frozen monitors, Explanation explanation) {}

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

  final Wiring wiring;
  final Coverage coverage;
  final Observation nothingSeen;

  /** Whether any handler so far has created a machine. */
  volatile boolean anyCreation;

  private final Numbering<Integer, Numbering<Frozen, LocalState>> locals = new Numbering<>();
  private final Numbering<Exactly, Letter> letters = new Numbering<>();
  private final Numbering<Link, Integer> links = new Numbering<>();
  private final Numbering<Exactly, Observation> observations = new Numbering<>();
  private final Numbering<ObserversKey, Observers> observers = new Numbering<>();

  public Catalog(Wiring wiring, Coverage coverage) {
    this.wiring = wiring;
    this.coverage = coverage;
    nothingSeen =
        observations.intern(new Exactly(List.of()), number -> new Observation(number, List.of()));
  }

  /** The state before the first step, with nobody watching. */
  public State unobservedStart() {
    var state = new State();
    wiring.roots.forEach(
        home -> state.setSlot(home.slot, localState(home, Local.initial(wiring, home)).number));
    return state;
  }

  /** The same state as a world is in, with its budgets unspent. */
  public State pack(World world, boolean withRefinement) {
    var state = new State();
    world.forEachLocal((home, local) -> state.setSlot(home.slot, localState(home, local).number));
    world
        .inFlightInOrder()
        .forEach(
            envelope ->
                state.post(letter(wiring.route(envelope.to()), envelope), this, Integer.MAX_VALUE));
    state.observers =
        observers(world.monitors().freeze(wiring), withRefinement ? world.explanation() : null)
            .number;
    for (int index = 0; index < wiring.crashes.size(); index++) {
      state.gone |= world.isGone(wiring.crashes.get(index).node()) ? goneBit(index) : 0;
    }
    return state;
  }

  /** Copies of a state's machines, which are only to be read. */
  public Map<Route, Local> machinesOf(State state) {
    var machines = new LinkedHashMap<Route, Local>();
    for (int slot = 0; slot < state.slotCount; slot++) {
      Local local = localState(slot, state.slot(slot)).specimen();
      if (local.machine() != null) {
        machines.put(wiring.home(slot), local);
      }
    }
    return machines;
  }

  /** The bit in {@link State#gone} for the node of one of the wiring's crashes. */
  long goneBit(int crashIndex) {
    return 1L << (crashIndex / wiring.check.faults().crashes().size());
  }

  LocalState localState(int slot, int number) {
    return statesOf(slot).get(number);
  }

  LocalState localState(Route home, Local local) {
    return localState(home, local, local.freeze(wiring, home));
  }

  LocalState localState(Route home, Local local, Frozen frozen) {
    return statesOf(home.slot)
        .intern(frozen, number -> new LocalState(this, home, number, frozen, local.awaitsStart()));
  }

  private Numbering<Frozen, LocalState> statesOf(int slot) {
    for (int next = locals.size(); next <= slot; next++) {
      locals.intern(next, this::newSlot);
    }
    return locals.get(slot);
  }

  /** Number 0 is always the empty address. */
  private Numbering<Frozen, LocalState> newSlot(int slot) {
    Frozen empty = Frozen.of(new Local());
    var states = new Numbering<Frozen, LocalState>();
    states.intern(empty, number -> new LocalState(this, wiring.home(slot), number, empty, false));
    return states;
  }

  Letter letter(int number) {
    return letters.get(number);
  }

  Letter letter(Route target, Envelope envelope) {
    return letters.intern(
        new Exactly(List.of(envelope)),
        number -> {
          int queue =
              envelope.isRemote()
                  ? number
                  : -1
                      - links.intern(new Link(envelope.localSender(), envelope.to()), link -> link);
          return new Letter(
              number, queue, envelope.isRemote(), target.slot, target, new Input.Deliver(envelope));
        });
  }

  Observers observers(int number) {
    return observers.get(number);
  }

  Observers observers(Frozen monitors, Explanation explanation) {
    return observers.intern(
        new ObserversKey(monitors, explanation),
        number -> new Observers(this, number, monitors, explanation));
  }

  Observation then(Observation before, Sighting sighting) {
    if (sighting == null) {
      return before;
    }
    List<Sighting> longer = Lists.plus(before.sightings, sighting);
    return observations.intern(new Exactly(longer), number -> new Observation(number, longer));
  }

  Observation thenCrash(Observation before, int index) {
    Observation known = before.thenCrash.get(index);
    return known != null
        ? known
        : before.thenCrash.put(index, then(before, Sighting.of(wiring.crashes.get(index))));
  }
}
