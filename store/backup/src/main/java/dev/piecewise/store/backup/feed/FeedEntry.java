package dev.piecewise.store.backup.feed;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.StreamEntry;
import java.util.List;
import java.util.Optional;

/**
 * A committed transaction, and the point just after it.
 *
 * @param id empty for a plain command or an EXEC
 * @param ops part by part. Those on one key are in their own order
 * @param stamps one for each of the operations that adds an entry to a stream, in order
 */
public record FeedEntry(
    FeedCursor cursor, Optional<Bytes> id, List<Op> ops, List<StreamEntry.Stamp> stamps) {}
