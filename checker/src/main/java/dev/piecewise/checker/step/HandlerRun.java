package dev.piecewise.checker.step;

import static dev.piecewise.checker.step.StepInput.kindOf;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One run of one handler. Both kinds of search go through here, so they agree on what it does. */
public final class HandlerRun implements ModelContext, Disk, WatchedCall {
  /** A handler that calls its context more often than this is taken to be in an endless loop. */
  private static final int MOST_EFFECTS = 100_000;

  private static final List<Long> SHARES = List.of(64L, 1024L, Long.MAX_VALUE);

  private final ClosedSystem closedSystem;
  private final AddressOwner home;
  private final MachineState machineState;
  private final StepInput stepInput;
  private final Choices choices;
  private final boolean audited;
  private final Class<?> machineClass;
  private final SharedModel<?> freshModel;
  private final HandlerEffects handlerEffects = new HandlerEffects();
  private final UserCallback userCallback = new UserCallback(this::handler, this::piece);
  private Ref<?> self;

  private boolean stopping;
  private int effects;

  private HandlerRun(
      ClosedSystem closedSystem,
      AddressOwner home,
      MachineState machineState,
      StepInput stepInput,
      Choices choices,
      boolean audited) {
    this.closedSystem = closedSystem;
    this.home = home;
    this.machineState = machineState;
    this.stepInput = stepInput;
    this.choices = choices;
    this.audited = audited;
    machineClass = machineState.machine == null ? Machine.class : machineState.machine.getClass();
    freshModel =
        home.isShared() && machineState.machine instanceof SharedModel<?>
            ? home.freshModel()
            : null;
    self = home.address();
  }

  /**
   * Changes the machine in place.
   *
   * @param audited whether to spend time on testing that what it emits are values, and on notes
   */
  public static HandlerEffects run(
      ClosedSystem closedSystem,
      AddressOwner home,
      MachineState machineState,
      StepInput stepInput,
      Choices choices,
      boolean audited) {
    return run(closedSystem, home, machineState, stepInput, choices, audited, null);
  }

  /**
   * The same, given what the machine {@linkplain MachineState#offers offers}, unless that is null.
   */
  public static HandlerEffects run(
      ClosedSystem closedSystem,
      AddressOwner home,
      MachineState machineState,
      StepInput stepInput,
      Choices choices,
      boolean audited,
      Map<StepInput.Act, Consumer<ModelContext>> offers) {
    var handlerRun = new HandlerRun(closedSystem, home, machineState, stepInput, choices, audited);
    handlerRun.userCallback.call(
        handlerRun,
        () -> {
          handlerRun.dispatch(offers);
          return null;
        });
    if (handlerRun.stopping) {
      // It was still running when it asked to create itself, so that makes nothing.
      handlerRun.handlerEffects.emissions.removeIf(
          emission -> emission.envelope() == null && emission.target().home == home);
      machineState.stop();
    }
    closedSystem
        .check
        .onlooker()
        .handled(
            closedSystem.composition.parts().get(home.part()),
            handlerRun.machineClass,
            handlerRun.handlerEffects.received,
            handlerRun.handlerEffects);
    return handlerRun.handlerEffects;
  }

  private void dispatch(Map<StepInput.Act, Consumer<ModelContext>> offers) {
    switch (stepInput) {
      case StepInput.Start _ -> {
        machineState.awaitsStart = false;
        machineState.machine.start(this);
      }
      case StepInput.Deliver(InFlightMessage inFlightMessage) -> receive(inFlightMessage);
      case StepInput.Duplicate(InFlightMessage inFlightMessage) -> receive(inFlightMessage);
      case StepInput.Remind remind -> {
        cancel(remind.reminder());
        remind(remind.reminder());
      }
      case StepInput.Synced _ -> remind(machineState.storage().finishSync());
      case StepInput.Act act ->
          (offers != null ? offers : machineState.offers(closedSystem, home)).get(act).accept(this);
      case StepInput.BackUp _ -> machineState.storage().backUp();
      case StepInput.Lose _, StepInput.CrashNode _, StepInput.DrawSettings _ ->
          throw new AssertionError(stepInput + " runs no handler");
    }
  }

  private void remind(Object reminder) {
    handlerEffects.reminder = reminder;
    machineState.machine.remind(reminder, this);
  }

  private void receive(InFlightMessage inFlightMessage) {
    handlerEffects.received = inFlightMessage.message();
    if (home.isShared()) {
      self = inFlightMessage.to();
      if (freshModel != null && freshModel.abstractionOf(inFlightMessage.message()).isEmpty()) {
        return;
      }
    }
    if (machineState.machine != null) {
      machineState.machine.receive(inFlightMessage.message(), this);
    }
  }

  static String handler(Class<?> machine, StepInput stepInput) {
    return machine.getSimpleName()
        + switch (stepInput) {
          case StepInput.Deliver(InFlightMessage inFlightMessage) ->
              ".receive(" + kindOf(inFlightMessage.message()) + ")";
          case StepInput.Duplicate(InFlightMessage inFlightMessage) ->
              ".receive(" + kindOf(inFlightMessage.message()) + ")";
          case StepInput.Remind remind -> ".remind(" + kindOf(remind.reminder()) + ")";
          case StepInput.Synced _ -> ".remind(after a sync)";
          case StepInput.Act act -> "'s step \"" + act.name() + "\"";
          default -> ".start";
        };
  }

  private String handler() {
    return handler(machineClass, stepInput);
  }

  private String piece() {
    return closedSystem.nameOf(home.part());
  }

  /** What to report if this never ends. */
  @Override
  public Violation hang(String detail) {
    return new Violation(Kind.HANG, handler() + " never returns", piece(), detail);
  }

  /** The step so far, or null if it is a model's step in explaining another. */
  @Override
  public Step step() {
    return closedSystem.explaining ? null : new Step(stepInput, choices.made(), Step.WHOLE);
  }

  private void count() {
    if (++effects > MOST_EFFECTS) {
      throw userCallback.objecting(
          new ViolationFound(hang("It called its context " + MOST_EFFECTS + " times."), false));
    }
  }

  private void requireValue(Object value, String verb) {
    count();
    if (value == null) {
      throw userCallback.objecting(
          new NullPointerException("a message, reminder or stored value is null"));
    }
    Class<?> mutable = audited ? Values.mutablePart(value) : null;
    if (mutable != null) {
      throw userCallback.objecting(
          new ViolationFound(
              Kind.NONDETERMINISM,
              handler()
                  + " "
                  + verb
                  + " "
                  + kindOf(value)
                  + ", which holds a mutable "
                  + mutable.getSimpleName(),
              piece(),
              "Whoever shares it could change it later. Use records with no equals of their own,"
                  + " Bytes and List.copyOf."));
    }
  }

  @Override
  public Ref<?> self() {
    return self;
  }

  @Override
  @SuppressWarnings("unchecked") // Renaming keeps an interface's messages.
  public <M> Ref<M> self(Interface<M> face) {
    return (Ref<M>)
        self.as(closedSystem.composition.parts().get(home.part()).links().getOrDefault(face, face));
  }

  @Override
  public ModelContext at(Ref<?> address) {
    AddressOwner addressOwner = closedSystem.route(address);
    if (addressOwner == null || addressOwner.home != home) {
      throw userCallback.objecting(
          new IllegalArgumentException(address + " is not one of this model's addresses"));
    }
    self = home.isShared() ? address : self;
    return this;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    requireValue(message, "sends");
    try {
      AddressOwner target =
          closedSystem.routeFrom(home.part(), to, to.face().messages().cast(message));
      var inFlightMessage =
          new InFlightMessage(target.address(), message, to.node() == self.node() ? self : null);
      if (audited) {
        closedSystem.requireNoLeak(home.part(), inFlightMessage);
      }
      handlerEffects.emissions.add(new Emission(target, inFlightMessage, self.node(), home.part()));
    } catch (ViolationFound | ClassCastException objection) {
      throw userCallback.objecting(objection);
    }
  }

  /** The name depends only on the creator's own history, never on the schedule. */
  @Override
  public <M> Ref<M> create(Interface<M> face) {
    String origin = (closedSystem.explaining ? "~" : "") + self.face() + "." + self.node();
    return spawn(
        face,
        self.name()
            + Ref.GENERATED
            + origin
            + "."
            + machineState.incarnation()
            + "."
            + machineState.nextCreation());
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    if (name.indexOf(Ref.GENERATED) >= 0) {
      throw userCallback.objecting(
          new IllegalArgumentException("only generated names may contain " + Ref.GENERATED));
    }
    return spawn(face, name);
  }

  @SuppressWarnings("unchecked") // Renaming keeps an interface's messages.
  private <M> Ref<M> spawn(Interface<M> face, String name) {
    count();
    try {
      AddressOwner target = closedSystem.routeFrom(home.part(), face.at(self.node(), name), null);
      handlerEffects.emissions.add(new Emission(target, null, self.node(), home.part()));
      return (Ref<M>) target.address();
    } catch (ViolationFound objection) {
      throw userCallback.objecting(objection);
    }
  }

  @Override
  public void stop() {
    if (home.isShared()) {
      throw userCallback.objecting(new IllegalStateException("a shared model cannot stop"));
    }
    stopping = true;
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    if (earliest.compareTo(latest) > 0) {
      throw new IllegalArgumentException("a timer's earliest time is after its latest");
    }
    arm(reminder, StepInput.Urgency.TIMER);
    handlerEffects.timers.add(new HandlerEffects.Timer(reminder, earliest, latest));
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    arm(reminder, StepInput.Urgency.SUSPICION);
  }

  @Override
  public void soon(Object reminder) {
    arm(reminder, StepInput.Urgency.SOON);
  }

  private void arm(Object reminder, StepInput.Urgency urgency) {
    requireValue(reminder, "arms");
    cancel(reminder);
    machineState.armed.add(new MachineState.Armed(reminder, urgency));
  }

  @Override
  public void cancel(Object reminder) {
    machineState.armed.removeIf(each -> each.reminder().equals(reminder));
  }

  @Override
  public int choose(int bound) {
    count();
    return choices.choose(bound);
  }

  @Override
  public long incarnation() {
    return machineState.incarnation() + 1L;
  }

  @Override
  public long clockMillis() {
    return choose(
        closedSystem
            .check
            .clockReadingsByNode()
            .getOrDefault(self.node(), closedSystem.check.clockReadings()));
  }

  @Override
  public boolean tryToReserve(String pool, long bytes) {
    return !machineState.isShortOfMemory() || !choices.lacksRoom();
  }

  @Override
  public long evenShareOf(String pool) {
    return machineState.isShortOfMemory() ? machineState.draw.oneOf(pool, SHARES) : Long.MAX_VALUE;
  }

  @Override
  public boolean isDiskHung() {
    return closedSystem.mayHangDiskOf(self.node()) && choices.isDiskHung();
  }

  @Override
  public void mark(String name) {
    count();
    handlerEffects.marks.add(name);
  }

  @Override
  public Disk disk() {
    return this;
  }

  @Override
  public Object get(Bytes key) {
    return machineState.storage().get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return machineState.storage().scan(from, to, limit);
  }

  @Override
  public void write(List<? extends Change> changes) {
    List<Change> copy = List.copyOf(changes);
    copy.forEach(
        change -> requireValue(change instanceof Put put ? put.value() : change, "stores"));
    machineState.storage().write(copy);
    handlerEffects.writes.add(copy);
    note("write ", copy);
  }

  @Override
  public void sync(Object reminder) {
    requireValue(reminder, "syncs with");
    machineState.storage().sync(reminder);
    note("sync, then ", reminder);
  }

  private void note(String verb, Object value) {
    if (audited) {
      handlerEffects.notes.add(verb + Values.render(value));
    }
  }
}
