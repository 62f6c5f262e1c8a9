package dev.piecewise.runtime;

/** Something for a {@link Lane} to do. */
sealed interface Input permits Input.Message, Input.Synced, Input.Start, Input.Chore, Reminder {
  record Message(Cell to, Object message) implements Input {}

  record Synced(Cell to, Object reminder) implements Input {}

  record Start(Cell cell) implements Input {}

  /** Work of the runtime's own, which keeps its place among the messages. */
  record Chore(Runnable work) implements Input {}
}
