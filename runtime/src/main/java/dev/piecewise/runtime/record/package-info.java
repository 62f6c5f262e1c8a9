/**
 * Recordings of the messages that machines take and send. A {@link
 * dev.piecewise.runtime.record.Recorder} writes a node's, and a {@link
 * dev.piecewise.runtime.record.Recording} reads those of a whole cluster in causal order.
 *
 * <pre>
 * scope             what the recording covers, in its owner's words
 * life-3/head       counters: the clock, how much is written, what was heard from each peer
 * life-3/ring       the latest records, mapped into memory so that they outlive the process
 * life-3/records    all that has left the ring
 * start/NAME        the rows that a machine's disk had when the recording began
 * </pre>
 */
package dev.piecewise.runtime.record;
