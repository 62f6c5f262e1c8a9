package dev.piecewise.checker.step;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;
import java.util.List;
import java.util.Locale;

/** What a step begins with. Each prints as it appears in a trace. */
public sealed interface StepInput {
  /** How sure a reminder or spontaneous step is to happen, and what it counts against. */
  enum Urgency {
    SOON(null),
    TIMER(Bounds.Limit.TIMERS),
    SUSPICION(Bounds.Limit.TIMERS),
    WILL(null),
    MAY(null),
    MISHAP(Bounds.Limit.MISHAPS);

    private final Bounds.Limit cost;

    Urgency(Bounds.Limit cost) {
      this.cost = cost;
    }
  }

  /** When an input is taken once faults have stopped. */
  enum Calm {
    /** Work inside a node, which is faster than any timer. */
    AT_ONCE,
    ANY_TIME,
    /** Only while there is no work inside any node. */
    WHEN_IDLE,
    NEVER
  }

  /** The machine whose own step this is, or null if it is the network's or a node's. */
  default Ref<?> machine() {
    return null;
  }

  /** Equality that also tells apart messages whose collections are not equally strict. */
  default boolean isExactly(StepInput other) {
    return equals(other) && Values.areEquallyStrict(List.of(this), List.of(other));
  }

  /** The class of a message or reminder, or the first word of a spontaneous step. */
  default String kind() {
    return switch (this) {
      case Deliver deliver -> kindOf(deliver.envelope.message());
      case Duplicate duplicate -> kindOf(duplicate.envelope.message());
      case Remind remind -> kindOf(remind.reminder);
      case Act act when act.name.indexOf(' ') >= 0 -> act.name.substring(0, act.name.indexOf(' '));
      case Act act -> act.name;
      default -> getClass().getSimpleName();
    };
  }

  static String kindOf(Object value) {
    return value instanceof Enum<?> constant ? constant.name() : value.getClass().getSimpleName();
  }

  default Calm calm() {
    return switch (this) {
      case Start _, Synced _ -> Calm.AT_ONCE;
      case Deliver deliver -> deliver.envelope.isRemote() ? Calm.ANY_TIME : Calm.AT_ONCE;
      case Remind remind when remind.urgency == Urgency.SOON -> Calm.AT_ONCE;
      case Remind remind when remind.urgency == Urgency.TIMER -> Calm.WHEN_IDLE;
      case Act act when act.urgency == Urgency.WILL -> Calm.WHEN_IDLE;
      default -> Calm.NEVER;
    };
  }

  /** The bound that this counts against, or null. A damaged disk counts against two. */
  default Bounds.Limit cost() {
    return switch (this) {
      case Remind remind -> remind.urgency.cost;
      case Act act -> act.urgency.cost;
      case Duplicate _ -> Bounds.Limit.DUPLICATES;
      case CrashNode _ -> Bounds.Limit.CRASHES;
      default -> null;
    };
  }

  /** Can only be a run's first step. Its choice is the number of the draw. */
  record DrawSettings() implements StepInput {
    public static final int DRAWS = 1 << 20;

    @Override
    public String toString() {
      return "draw the settings";
    }
  }

  record Start(Ref<?> machine) implements StepInput {
    @Override
    public String toString() {
      return "start " + machine;
    }
  }

  record Deliver(InFlightMessage envelope) implements StepInput {
    @Override
    public String toString() {
      return "deliver " + envelope;
    }
  }

  /** A delivery that leaves the message in flight. */
  record Duplicate(InFlightMessage envelope) implements StepInput {
    @Override
    public String toString() {
      return "deliver a copy of " + envelope;
    }
  }

  record Lose(InFlightMessage envelope) implements StepInput {
    @Override
    public String toString() {
      return "lose " + envelope;
    }
  }

  record Remind(Ref<?> machine, Object reminder, Urgency urgency) implements StepInput {
    @Override
    public String toString() {
      return urgency.name().toLowerCase(Locale.ROOT)
          + " "
          + Values.render(reminder)
          + " at "
          + machine;
    }
  }

  record Synced(Ref<?> machine) implements StepInput {
    @Override
    public String toString() {
      return "finish a sync at " + machine;
    }
  }

  record Act(Ref<?> machine, String name, Urgency urgency) implements StepInput {
    @Override
    public String toString() {
      return machine + " chooses to " + name;
    }
  }

  record BackUp(Ref<?> machine) implements StepInput {
    @Override
    public String toString() {
      return "copy the disk of " + machine;
    }
  }

  /**
   * Its choices say how many unsynced writes each machine keeps, in the order of their addresses.
   */
  record CrashNode(int node, Crash crash) implements StepInput {
    @Override
    public String toString() {
      return "crash node " + node + ", " + crash.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }
}
