package dev.piecewise.checker.step;

import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Violation.Kind;
import dev.piecewise.checker.value.CannotCopy;
import dev.piecewise.checker.value.Frozen;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.SharedModel;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Everything at one address: the machine if one is running, its reminders and its disk. */
public final class Local {
  /** A timer, suspicion or {@code soon}. */
  record Armed(Object reminder, Input.Urgency urgency) {}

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

  /** Null until it is used. */
  private Storage storage;

  /** Rises only after a life in which it was looked at, so that other lives compare equal. */
  private int incarnation;

  private boolean incarnationSeen;
  private int creations;

  /** As it is before the first step. */
  public static Local initial(Wiring wiring, Route home) {
    var local = new Local();
    if (home.root != null) {
      local.storage = new Storage(home.root.disk());
      if (home.root.boots()) {
        local.create(wiring, home);
      }
    }
    return local;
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
  public void create(Wiring wiring, Route home) {
    if (machine != null) {
      return;
    }
    Supplier<Machine<?>> factory = () -> home.binding().factory().apply(home.address());
    var callback =
        new Callback(
            () -> "the factory of " + home.address().face(), () -> wiring.nameOf(home.part()));
    machine = (Machine<Object>) callback.call(factory);
    if (!home.vetted) {
      Object another = callback.call(factory);
      callback.unwatched(
          () -> {
            requireUnshared(machine, another, wiring.nameOf(home.part()));
            wiring.vet(machine.getClass(), wiring.nameOf(home.part()));
            Impurity.requireNone(home.binding().factory().getClass(), wiring.nameOf(home.part()));
            return null;
          });
      home.vetted = true;
    }
    awaitsStart = OVERRIDES_START.get(machine.getClass());
  }

  private static void requireUnshared(Object one, Object another, String piece) {
    Class<?> shared = Frozen.sharedPart(one, another);
    if (shared != null) {
      throw new Found(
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
    if (storage != null) {
      storage.cancelSyncs();
    }
    incarnation += incarnationSeen ? 1 : 0;
    incarnationSeen = false;
    creations = 0;
  }

  public void crash(Wiring wiring, Route home, Input.CrashNode crash, Choices choices) {
    if (home.isShared()) {
      new Callback(
              () -> machine.getClass().getSimpleName() + ".crashed",
              () -> wiring.nameOf(home.part()))
          .run(() -> ((SharedModel<Object>) machine).crashed(crash.node(), crash.crash()));
      return;
    }
    stop();
    if (home.address().isGenerated() || crash.crash() == Crash.FOR_GOOD) {
      storage = null;
      incarnation = 0;
      return;
    }
    storage().crash(crash.crash(), choices);
    if (home.root != null && home.root.boots()) {
      create(wiring, home);
    }
  }

  Storage storage() {
    if (storage == null) {
      storage = new Storage(Map.of());
    }
    return storage;
  }

  Map<Bytes, Object> rows(boolean onlyDurable) {
    return storage == null ? Map.of() : storage.rows(onlyDurable);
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
  public List<Input> ownInputs(Wiring wiring, Route home) {
    Ref<?> address = home.address();
    var inputs = new ArrayList<Input>();
    Faults faults = wiring.check.faults();
    if (storage != null
        && faults.crashes().contains(Crash.OLDER_DISK)
        && faults.mayCrash(address.node())
        && !address.isGenerated()
        && !home.isShared()
        && storage.differsFromBackup()) {
      inputs.add(new Input.BackUp(address));
    }
    if (awaitsStart) {
      inputs.add(new Input.Start(address));
      return inputs;
    }
    for (Armed each : armed) {
      inputs.add(new Input.Remind(address, each.reminder, each.urgency));
    }
    if (storage != null && storage.isSyncing()) {
      inputs.add(new Input.Synced(address));
    }
    if (machine instanceof Spontaneous model) {
      inputs.addAll(Offers.of(model, address, wiring.nameOf(home.part())).keySet());
    }
    return inputs;
  }

  /** A picture in which differences that do not matter are gone. */
  public Frozen freeze(Wiring wiring, Route home) {
    armed.sort((left, right) -> Values.compare(left.reminder, right.reminder));
    if (storage != null && storage.isBlank()) {
      storage = null;
    }
    try {
      return Frozen.of(this);
    } catch (CannotCopy e) {
      throw Found.thrown(
          e,
          machine == null ? home.address().toString() : machine.getClass().getSimpleName(),
          wiring.nameOf(home.part()));
    }
  }
}
