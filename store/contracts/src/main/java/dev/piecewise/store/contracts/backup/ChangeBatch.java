package dev.piecewise.store.contracts.backup;

import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.List;
import java.util.Optional;

/**
 * What one write of a shard's log committed: an entry of the shard's change log.
 *
 * @param sequence rises with each batch, not always by one. A child goes on from its parent's, so
 *     it orders all the changes to one key
 * @param position of the write, in the shard's log
 * @param dependencies the places in other shards' logs that the write's decisions follow from,
 *     aborts included. A child's first batch depends on the write that gave it its slots
 * @param previous the sequence of the batch before it
 * @param originIndex see {@link LogDependency#originIndex}
 * @param millis when it was begun, by its leader's clock
 * @param undecidedFrom no attempt that holds keys after this write has a lower stamp
 * @param inherited whether it is a child's first
 * @param author a random name of the process that wrote it, or 0 if that was of version 1 or 2.
 *     Copies of a log give the same sequences out, but never under the same author
 * @param previousAuthor that of {@code previous}
 * @param tick how many {@linkplain Backup#LEASE_TICK ticks} the log had counted when it was
 *     written. Each lasts at least its time, whoever leads and whatever the clocks show
 */
public record ChangeBatch(
    long sequence,
    long position,
    List<LogDependency> dependencies,
    List<Commit> commits,
    long previous,
    long originIndex,
    long millis,
    long undecidedFrom,
    boolean inherited,
    int author,
    int previousAuthor,
    int tick) {
  public ChangeBatch {
    dependencies = List.copyOf(dependencies);
    commits = List.copyOf(commits);
  }

  /** Whether it was written by the time of a place in its own shard's log. */
  public boolean isCoveredBy(LogDependency place) {
    return originIndex == place.originIndex()
        ? position <= place.position()
        : originIndex < place.originIndex();
  }

  /**
   * What a committed transaction did in the shard's slots.
   *
   * @param attempt empty if the transaction has no other part
   * @param parts how many it has
   * @param omitted how many steps of this part a split has left to other shards
   * @param number which part it is, from 0
   * @param delayMillis from the beginning of its batch
   * @param stamps one for each entry that the part has added to a stream, in order
   */
  public record Commit(
      Subtransaction part,
      Optional<AttemptId> attempt,
      int parts,
      int omitted,
      int number,
      long delayMillis,
      List<StreamEntry.Stamp> stamps) {
    public Commit {
      stamps = List.copyOf(stamps);
    }

    /** A part's operations and claim. */
    public static int stepsOf(Subtransaction part) {
      return part.ops().size() + (part.claim().isPresent() ? 1 : 0);
    }

    public boolean whole() {
      return omitted == 0;
    }

    public Commit delayedBy(long millis) {
      return new Commit(part, attempt, parts, omitted, number, millis, stamps);
    }
  }
}
