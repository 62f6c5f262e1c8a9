package dev.piecewise.checker.conform;

import dev.piecewise.machine.Ref;

/**
 * One thing that a real machine did.
 *
 * @param stamp names it in reports; only the order of the entries matters
 * @param machine its address under its main interface
 * @param to where the message went; null, like the message, if there was none
 * @param bytes about what the message weighs, which paces the moving of shelves to disk
 */
public record RecordedStep(
    long stamp, Ref<?> machine, Kind kind, Ref<?> to, Object message, int bytes) {
  public enum Kind {
    STARTED,
    TOOK,
    /** The first message of a handler. */
    SENT,
    /** A further message of the same handler. */
    SENT_TOO,
    /** A value from {@code Context.note}, which only a guide sees. */
    NOTED,
    STOPPED,
    CRASHED
  }

  RecordedStep withMessage(Object other) {
    return new RecordedStep(stamp, machine, kind, to, other, bytes);
  }

  public int node() {
    return machine.node();
  }

  public boolean isSend() {
    return kind == Kind.SENT || kind == Kind.SENT_TOO;
  }

  public boolean isEnd() {
    return kind == Kind.STOPPED || kind == Kind.CRASHED;
  }

  @Override
  public String toString() {
    return switch (kind) {
      case STARTED -> machine + " starts";
      case TOOK -> "%s takes %.600s".formatted(machine, message);
      case SENT, SENT_TOO -> "%s sends %s %.600s".formatted(machine, to, message);
      case NOTED -> "%s notes %.600s".formatted(machine, message);
      case STOPPED -> machine + " stops";
      case CRASHED -> machine + " crashes";
    };
  }
}
