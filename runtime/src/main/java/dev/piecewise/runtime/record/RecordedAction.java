package dev.piecewise.runtime.record;

import dev.piecewise.machine.Ref;

/**
 * One thing that a machine did.
 *
 * @param stamp above that of everything that could have caused it
 * @param to where the message went; null, like the message, if there was none
 */
public record RecordedAction(
    long stamp,
    String subject,
    Ref<?> machine,
    RecordKind kind,
    Ref<?> to,
    Object message,
    int bytes) {}
