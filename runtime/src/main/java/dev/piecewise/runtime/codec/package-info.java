/**
 * Turns values into bytes and back, in the Protocol Buffers wire format, with a schema derived from
 * the records themselves. Start with {@link dev.piecewise.runtime.codec.Codec}.
 */
package dev.piecewise.runtime.codec;
