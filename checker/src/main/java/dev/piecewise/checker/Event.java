package dev.piecewise.checker;

import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Ref;

/** Something that a {@link Monitor} or a refinement check can see. */
public sealed interface Event {
  /**
   * A message was sent.
   *
   * @param localSender who sent it if the link is local, and otherwise null
   */
  record Sent(Ref<?> to, Object message, Ref<?> localSender) implements Event {}

  record Delivered(Ref<?> to, Object message) implements Event {}

  record Created(Ref<?> machine) implements Event {}

  record Crashed(int node, Crash crash) implements Event {}
}
