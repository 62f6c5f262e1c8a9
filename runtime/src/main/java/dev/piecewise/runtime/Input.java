package dev.piecewise.runtime;

/** Something for a {@link Lane} to do. */
sealed interface Input
    permits Input.Message, Input.Letter, Input.Synced, Input.Start, Input.Chore, Reminder {
  record Message(Cell to, Object message) implements Input {}

  /** A message from another node, still encoded. */
  @SuppressWarnings("ArrayRecordComponent") // The whole frame, which nobody changes or compares.
  record Letter(Cell to, byte[] bytes, int offset, int length) implements Input {}

  record Synced(Cell to, Object reminder) implements Input {}

  record Start(Cell cell) implements Input {}

  /** Work of the runtime's own, which keeps its place among the messages. */
  record Chore(Runnable work) implements Input {}
}
