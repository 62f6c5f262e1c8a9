package dev.piecewise.checker.step;

import static dev.piecewise.checker.step.Input.kindOf;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.ModelContext;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** One run of one handler. Both kinds of search go through here, so they agree on what it does. */
public final class Activation implements ModelContext, Disk, Handler {
  /** A handler that calls its context more often than this is taken to be in an endless loop. */
  private static final int MOST_EFFECTS = 100_000;

  private final Wiring wiring;
  private final Route home;
  private final Local local;
  private final Input input;
  private final Choices choices;
  private final boolean audited;
  private final Class<?> machineClass;
  private final Reaction reaction = new Reaction();
  private Ref<?> self;
  private boolean stopping;
  private int effects;

  private Activation(
      Wiring wiring, Route home, Local local, Input input, Choices choices, boolean audited) {
    this.wiring = wiring;
    this.home = home;
    this.local = local;
    this.input = input;
    this.choices = choices;
    this.audited = audited;
    machineClass = local.machine == null ? Machine.class : local.machine.getClass();
    self = home.address();
  }

  /**
   * Changes the machine in place.
   *
   * @param audited whether to spend time on testing that what it emits are values, and on notes
   */
  public static Reaction run(
      Wiring wiring, Route home, Local local, Input input, Choices choices, boolean audited) {
    var activation = new Activation(wiring, home, local, input, choices, audited);
    Worker.enter(activation);
    try {
      activation.dispatch();
    } catch (RuntimeException | Error e) {
      throw Found.thrown(e, activation.handler(), activation.piece());
    } finally {
      Worker.enter(null);
    }
    if (activation.stopping) {
      local.stop();
    }
    wiring
        .check
        .onlooker()
        .handled(
            wiring.composition.parts().get(home.part()),
            activation.machineClass,
            input,
            activation.reaction);
    return activation.reaction;
  }

  private void dispatch() {
    switch (input) {
      case Input.Start _ -> {
        local.awaitsStart = false;
        local.machine.start(this);
      }
      case Input.Deliver(Envelope envelope) -> receive(envelope);
      case Input.Duplicate(Envelope envelope) -> receive(envelope);
      case Input.Remind remind -> {
        cancel(remind.reminder());
        remind(remind.reminder());
      }
      case Input.Synced _ -> remind(local.storage().finishSync());
      case Input.Act act ->
          Offers.of((Spontaneous) local.machine, self, piece()).get(act).accept(this);
      case Input.BackUp _ -> local.storage().backUp();
      case Input.Lose _, Input.CrashNode _ -> throw new AssertionError(input + " runs no handler");
    }
  }

  private void remind(Object reminder) {
    reaction.reminder = reminder;
    local.machine.remind(reminder, this);
  }

  private void receive(Envelope envelope) {
    if (home.isShared()) {
      self = envelope.to();
    }
    if (local.machine != null) {
      local.machine.receive(envelope.message(), this);
    }
  }

  static String handler(Class<?> machine, Input input) {
    return machine.getSimpleName()
        + switch (input) {
          case Input.Deliver(Envelope envelope) -> ".receive(" + kindOf(envelope.message()) + ")";
          case Input.Duplicate(Envelope envelope) -> ".receive(" + kindOf(envelope.message()) + ")";
          case Input.Remind remind -> ".remind(" + kindOf(remind.reminder()) + ")";
          case Input.Synced _ -> ".remind(after a sync)";
          case Input.Act act -> "'s step \"" + act.name() + "\"";
          default -> ".start";
        };
  }

  private String handler() {
    return handler(machineClass, input);
  }

  private String piece() {
    return wiring.nameOf(home.part());
  }

  /** What to report if this never ends. */
  @Override
  public Violation hang(String detail) {
    return new Violation(Kind.HANG, handler() + " never returns", piece(), detail);
  }

  /** The step so far, or null if it is a model's step in explaining another. */
  @Override
  public Step step() {
    return wiring.explaining ? null : new Step(input, choices.made(), Step.WHOLE);
  }

  private void count() {
    if (++effects > MOST_EFFECTS) {
      throw new Found(hang("It called its context " + MOST_EFFECTS + " times."), false);
    }
  }

  private void requireValue(Object value, String verb) {
    count();
    Objects.requireNonNull(value, "a message, reminder or stored value is null");
    Class<?> mutable = audited ? Values.mutablePart(value) : null;
    if (mutable != null) {
      throw new Found(
          Kind.NONDETERMINISM,
          handler()
              + " "
              + verb
              + " "
              + kindOf(value)
              + ", which holds a mutable "
              + mutable.getSimpleName(),
          piece(),
          "Whoever shares it could change it later. Use records with no equals of their own, Bytes"
              + " and List.copyOf.");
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
        self.as(wiring.composition.parts().get(home.part()).links().getOrDefault(face, face));
  }

  @Override
  public ModelContext at(Ref<?> address) {
    Route route = wiring.route(address);
    if (route == null || route.home != home) {
      throw new IllegalArgumentException(address + " is not one of this model's addresses");
    }
    self = home.isShared() ? address : self;
    return this;
  }

  @Override
  public <M> void send(Ref<M> to, M message) {
    requireValue(message, "sends");
    Route target = wiring.routeFrom(home.part(), to, to.face().messages().cast(message));
    var envelope = new Envelope(target.address(), message, to.node() == self.node() ? self : null);
    if (audited) {
      wiring.requireNoLeak(home.part(), envelope);
    }
    reaction.emissions.add(new Emission(target, envelope, self.node(), home.part()));
  }

  /** The name depends only on the creator's own history, never on the schedule. */
  @Override
  public <M> Ref<M> create(Interface<M> face) {
    String origin = (wiring.explaining ? "~" : "") + self.face() + "." + self.node();
    return spawn(
        face,
        self.name()
            + Ref.GENERATED
            + origin
            + "."
            + local.incarnation()
            + "."
            + local.nextCreation());
  }

  @Override
  public <M> Ref<M> create(Interface<M> face, String name) {
    if (name.indexOf(Ref.GENERATED) >= 0) {
      throw new IllegalArgumentException("only generated names may contain " + Ref.GENERATED);
    }
    return spawn(face, name);
  }

  @SuppressWarnings("unchecked") // Renaming keeps an interface's messages.
  private <M> Ref<M> spawn(Interface<M> face, String name) {
    count();
    Route target = wiring.routeFrom(home.part(), face.at(self.node(), name), null);
    reaction.emissions.add(new Emission(target, null, self.node(), home.part()));
    return (Ref<M>) target.address();
  }

  @Override
  public void stop() {
    if (home.isShared()) {
      throw new IllegalStateException("a shared model cannot stop");
    }
    stopping = true;
  }

  @Override
  public void setTimer(Object reminder, Duration earliest, Duration latest) {
    arm(reminder, Input.Urgency.TIMER);
    reaction.timers.add(new Reaction.Timer(reminder, earliest, latest));
  }

  @Override
  public void onSuspicion(int node, Object reminder) {
    arm(reminder, Input.Urgency.SUSPICION);
  }

  @Override
  public void soon(Object reminder) {
    arm(reminder, Input.Urgency.SOON);
  }

  private void arm(Object reminder, Input.Urgency urgency) {
    requireValue(reminder, "arms");
    cancel(reminder);
    local.armed.add(new Local.Armed(reminder, urgency));
  }

  @Override
  public void cancel(Object reminder) {
    local.armed.removeIf(each -> each.reminder().equals(reminder));
  }

  @Override
  public int choose(int bound) {
    count();
    return choices.choose(bound);
  }

  @Override
  public long incarnation() {
    return local.incarnation() + 1L;
  }

  @Override
  public long clockMillis() {
    return choose(
        wiring.check.clockReadingsByNode().getOrDefault(self.node(), wiring.check.clockReadings()));
  }

  @Override
  public void mark(String name) {
    count();
    reaction.marks.add(name);
  }

  @Override
  public Disk disk() {
    return this;
  }

  @Override
  public Object get(Bytes key) {
    return local.storage().get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return local.storage().scan(from, to, limit);
  }

  @Override
  public void write(List<? extends Change> changes) {
    List<Change> copy = List.copyOf(changes);
    copy.forEach(
        change -> requireValue(change instanceof Put put ? put.value() : change, "stores"));
    local.storage().write(copy);
    note("write ", copy);
  }

  @Override
  public void sync(Object reminder) {
    requireValue(reminder, "syncs with");
    local.storage().sync(reminder);
    note("sync, then ", reminder);
  }

  private void note(String verb, Object value) {
    if (audited) {
      reaction.notes.add(verb + Values.render(value));
    }
  }
}
