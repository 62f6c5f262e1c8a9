package dev.piecewise.checker.drive;

import dev.piecewise.checker.value.TraceText;
import java.util.function.BooleanSupplier;

/** Something that may happen at a node in one execution. */
final class LibraryAction {
  enum Kind {
    START,
    TASK,
    TIMER,
    DELIVERY,
    /** A delivery after which the message is still in flight. */
    COPY,
    REQUEST,
    CRASH
  }

  /** What moves have in common that may stand in for each other when a run is shortened. */
  record Likeness(Kind kind, int node, int from, Object label) {}

  final Kind kind;
  final int node;

  /** The sender of a message; otherwise the node itself. */
  final int from;

  /** A message, or the name of a task, timer or request. */
  final Object what;

  /** Moves are numbered as they are made, so the same run gives the same numbers. */
  final int number;

  Runnable action;
  BooleanSupplier open;
  long dueNanos;

  /** What {@link #open} said at the end of the last step. */
  boolean isOpen;

  /** A delivery's copy, and a copy's delivery. */
  LibraryAction twin;

  /**
   * For {@link FaultScheduler}: the step before which it is held back, or -1 if it has yet to
   * decide.
   */
  int heldUntil = -1;

  /** The search will never deliver it. That is no step: a lost message is one that is very late. */
  boolean lost;

  /** How often constraints had forced losses when a copy of this message last arrived. */
  int lossesSurvived;

  private String text;

  LibraryAction(int number, Kind kind, int node, int from, Object what) {
    this.number = number;
    this.kind = kind;
    this.node = node;
    this.from = from;
    this.what = what;
  }

  boolean isMessage() {
    return kind == Kind.DELIVERY || kind == Kind.COPY;
  }

  Likeness likeness() {
    return new Likeness(kind, node, from, isMessage() ? what.getClass() : what);
  }

  String text(Driver driver) {
    if (text == null) {
      String deed =
          switch (kind) {
            case START -> "starts";
            case TASK -> "runs " + what;
            case TIMER -> "wakes for " + what;
            case DELIVERY -> "gets from node " + from + ": " + driver.describe(what);
            case COPY -> "gets a copy from node " + from + ": " + driver.describe(what);
            case REQUEST -> "is asked to " + what;
            case CRASH -> "crashes";
          };
      text = "node " + node + " " + TraceText.oneLine(deed);
    }
    return text;
  }
}
