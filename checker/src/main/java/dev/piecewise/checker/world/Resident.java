package dev.piecewise.checker.world;

import dev.piecewise.checker.rules.StepRules;
import dev.piecewise.checker.step.AddressOwner;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.MachineState;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.machine.ModelContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One machine of a {@link World}, with its steps that need no message. */
final class Resident {
  /** How many steps in a row may have gone, for the one after them to be recognized. */
  private static final int LOOK_AHEAD = 4;

  final AddressOwner home;
  MachineState machineState;
  List<EnabledStep> own = List.of();

  /** Under audit, a copy whose hash sets and maps iterate backwards. Null if it has none. */
  MachineState reversed;

  /** Null while {@link #own} is out of date. */
  Map<StepInput.Act, Consumer<ModelContext>> offers;

  int lastQuestion;

  /**
   * For {@link Invariants}: those that have looked at it, and its class when they were last told.
   */
  long readers;

  Class<?> type;

  /** Whether it has changed since the invariants were tested. */
  boolean untested;

  /** Those of the running machine. Null until its first step. */
  List<StepRules> rules;

  /** How each of its timers was last set. No state depends on that. */
  final Map<Object, HandlerEffects.Timer> timers = new HashMap<>();

  Resident(AddressOwner home, MachineState machineState) {
    this.home = home;
    this.machineState = machineState;
  }

  /**
   * Lists its steps again. Most are as they were, and stay the same objects.
   *
   * @param listener null, or is told of the others
   */
  void relist(ClosedSystem closedSystem, ReadyListener listener) {
    offers = machineState.offers(closedSystem, home);
    List<StepInput> inputs = machineState.ownInputs(closedSystem, home, offers.keySet());
    var now = new ArrayList<EnabledStep>(inputs.size());
    int next = 0;
    for (StepInput input : inputs) {
      int kept = indexOf(input, next);
      if (kept < 0) {
        now.add(new EnabledStep(input, home, home.address().node(), home.part()));
        if (listener != null) {
          listener.enabled(now.getLast());
        }
      } else {
        withdraw(next, kept, listener);
        now.add(own.get(kept));
        next = kept + 1;
      }
    }
    withdraw(next, own.size(), listener);
    own = now;
  }

  private int indexOf(StepInput input, int from) {
    for (int at = from; at < own.size() && at <= from + LOOK_AHEAD; at++) {
      if (isSame(own.get(at).stepInput, input)) {
        return at;
      }
    }
    return -1;
  }

  /** Quicker than equality, since both are of this machine. */
  private static boolean isSame(StepInput one, StepInput other) {
    if (one instanceof StepInput.Remind mine && other instanceof StepInput.Remind theirs) {
      return mine.reminder() == theirs.reminder() && mine.urgency() == theirs.urgency();
    } else if (one instanceof StepInput.Act mine && other instanceof StepInput.Act theirs) {
      return mine.name().equals(theirs.name()) && mine.urgency() == theirs.urgency();
    }
    return one.getClass() == other.getClass();
  }

  private void withdraw(int from, int to, ReadyListener listener) {
    for (int at = from; listener != null && at < to; at++) {
      listener.disabled(own.get(at));
    }
  }
}
