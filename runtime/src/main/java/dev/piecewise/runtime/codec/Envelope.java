package dev.piecewise.runtime.codec;

import dev.piecewise.machine.Ref;

/** A message with its address. Every codec knows this type. */
public record Envelope(Ref<?> to, Object message) {}
