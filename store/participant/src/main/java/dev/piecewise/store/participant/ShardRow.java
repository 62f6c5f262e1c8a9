package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.SlotWatermarks;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The values that a participant keeps in its table. {@link RowKeys} says where. */
public sealed interface ShardRow extends Table.Sized {
  /** A guess at the size of whatever has no size of its own. */
  int OVERHEAD_BYTES = 32;

  @Override
  default int approximateBytes() {
    return OVERHEAD_BYTES;
  }

  /** The records of the {@link CommitHistory} in a row, or in a {@link CommittedYes}. */
  static List<CommittedPart> historyIn(Object row) {
    return switch (row) {
      case CommittedParts(var parts) -> parts;
      case CommittedYes committed -> committed.history().stream().toList();
      case null, default -> List.of();
    };
  }

  /**
   * A key's value and version. A deleted key keeps its version for a while, for watches. Of a large
   * value this is only the outline, so that a leader learns what it weighs before it loads it.
   */
  record Data(VersionedValue cell) implements ShardRow {
    @Override
    public int approximateBytes() {
      int expiryBytes = cell.expiry().isPresent() ? cell.expiry().get().bytes() : 0;
      return OVERHEAD_BYTES + cell.value().orElse(Bytes.EMPTY).length() + expiryBytes;
    }
  }

  /** The value that a {@link Data} outlines. The two are always written together. */
  record LargeValue(Bytes value) implements ShardRow {
    @Override
    public int approximateBytes() {
      return OVERHEAD_BYTES + value.length();
    }
  }

  /** A key's place in the {@link KeyIndex}. */
  record IndexEntry() implements ShardRow {}

  /** An entry of a stream. It is written with the {@link Data} that counts it, and only then. */
  record Entry(StreamEntry entry) implements ShardRow {
    @Override
    public int approximateBytes() {
      return entry.approximateBytes();
    }
  }

  /** A key's place in the {@link ExpiryIndex}. */
  record Due() implements ShardRow {}

  /** No key of the {@link ExpiryIndex} is due sooner. Without this row the index is empty. */
  record EarliestExpiry(long atMillis) implements ShardRow {}

  /** Leads the sweep to a deleted key, so that it need not read all the data. */
  record Tombstone(long generation) implements ShardRow {}

  /**
   * A client's id, and the generation in which it got its outcome.
   *
   * @param attempt the one that committed, if it spanned shards; for an {@link OutcomeSearch}
   * @param slots those of all that attempt's parts, as in a {@link VoteRecord}
   * @param permanent whether it is in the {@link KeyCount}, as every undated id's is. The first
   *     release did not count them, so the {@link RetentionSweeper} adds those that it wrote
   * @param hasHistory whether every part of its transaction is sure to be in a {@link
   *     CommitHistory}. It is not if it is from a {@link HistoryGap}
   */
  record OutcomeRecord(
      RecordedOutcome outcome,
      long generation,
      Optional<AttemptId> attempt,
      List<Integer> slots,
      boolean permanent,
      boolean hasHistory)
      implements ShardRow {
    OutcomeRecord asPermanent() {
      return new OutcomeRecord(outcome, generation, attempt, slots, true, hasHistory);
    }

    OutcomeRecord asUncertain() {
      return new OutcomeRecord(
          RecordedOutcome.uncertain(), generation, attempt, slots, permanent, hasHistory);
    }

    boolean isCoveredBy(IdFence fence) {
      return fence.covers(outcome, hasHistory);
    }

    boolean isFrom(AttemptId other) {
      return attempt.filter(other::equals).isPresent();
    }
  }

  /** A row of the {@link CommitHistory}. */
  record CommittedParts(List<CommittedPart> parts) implements ShardRow {
    public CommittedParts {
      parts = List.copyOf(parts);
    }

    CommittedParts touching(SlotRange slots) {
      return new CommittedParts(parts.stream().filter(it -> it.mayTouch(slots)).toList());
    }

    @Override
    public int approximateBytes() {
      int bytes = 0;
      for (CommittedPart part : parts) {
        bytes += overheadWith(part.slots()) + part.id().length();
      }
      return bytes;
    }
  }

  /**
   * One shard's part of a committed transaction with an id.
   *
   * @param slots all of this part's. The id's {@link OutcomeRecord} names the other parts. Empty in
   *     the records that 0.2.0 made up for restored ids, which nothing reads
   */
  record CommittedPart(AttemptId attempt, Bytes id, List<Integer> slots) {
    boolean mayTouch(SlotRange range) {
      return slots.stream().anyMatch(range::contains);
    }
  }

  /**
   * A vote, with its results, so that any later leader can repeat it.
   *
   * @param slots those of all the attempt's parts, if it spans shards and this part held keys. A
   *     forced recovery finds by them what a shard has lost
   * @param id the client's, if another of those parts claims it
   */
  record VoteRecord(Vote vote, List<Integer> slots, Optional<Bytes> id) implements ShardRow {
    public VoteRecord(Vote vote, List<Integer> slots) {
      this(vote, slots, Optional.empty());
    }

    @Override
    public int approximateBytes() {
      return overheadWith(slots) + id.orElse(Bytes.EMPTY).length() + vote.resultBytes();
    }
  }

  /**
   * In place of a {@link VoteRecord}: a yes whose results only the leader that cast it could tell.
   */
  record AbridgedVote(List<Integer> slots, Optional<Bytes> id) implements ShardRow {
    /** As much of the vote as it takes to decide. */
    public static final Vote VOTE = new Vote.Yes(List.of());

    @Override
    public int approximateBytes() {
      return overheadWith(slots) + id.orElse(Bytes.EMPTY).length();
    }
  }

  /**
   * Beside a yes, and for as long: the attempt has aborted. Only a forced recovery reads it.
   *
   * @param slots those of all the attempt's parts
   */
  record AbortRecord(List<Integer> slots) implements ShardRow {
    @Override
    public int approximateBytes() {
      return overheadWith(slots);
    }
  }

  /**
   * An attempt that holds keys here until it is decided, unless the {@link CommittedRows} say that
   * it is. A new leader rebuilds its locks from these.
   *
   * @param judge the one that voted
   * @param yes its vote, unless that has had a row of its own from the start. If it gets one later,
   *     that counts
   */
  record Prepared(
      AttemptId attempt,
      TransactionAge age,
      List<Integer> slots,
      Subtransaction part,
      VoteEvaluator judge,
      Optional<PreparedYes> yes)
      implements ShardRow {
    Optional<VoteRecord> vote() {
      return yes.map(it -> new VoteRecord(new Vote.Yes(it.results()), slots, it.id()));
    }

    @Override
    public int approximateBytes() {
      return bytesOf(part) - OVERHEAD_BYTES + overheadWith(slots);
    }
  }

  /** A vote that a {@link VotePack} can hold. The id is as in a {@link VoteRecord}. */
  record PreparedYes(List<OpResult> results, Optional<Bytes> id) {}

  /**
   * The numbers of the {@link Prepared} rows whose attempts have committed, a bit for each. Such a
   * row holds no keys: it is a {@link CommittedYes}.
   */
  record CommittedRows(Bytes bits) implements ShardRow {
    public boolean contains(int rowNumber) {
      return rowNumber / Byte.SIZE < bits.length()
          && (bits.at(rowNumber / Byte.SIZE) >> (rowNumber % Byte.SIZE) & 1) == 1;
    }

    public BitSet numbers() {
      return BitSet.valueOf(bits.unwrap());
    }
  }

  /**
   * The votes on some committed attempts. They are bytes, since a leader keeps its packs in memory
   * until they are forgotten, and as objects they would lengthen every pause of the collector.
   */
  record VotePack(long leastStamp, long greatestStamp, int count, Bytes bytes) implements ShardRow {
    /** Without what they had for the history. */
    public List<CommittedYes> votes() {
      return VotePackFormat.unpack(this);
    }

    @Override
    public int approximateBytes() {
      return OVERHEAD_BYTES + bytes.length();
    }
  }

  /**
   * Where the votes stand, by their attempts' stamps. Each of these only rises.
   *
   * @param forgottenBelow votes below this are deleted
   * @param sealedBelow no vote below this is cast any more
   * @param votedBelow above every vote
   * @param historyBegun false in a table from before version 3, until a leader has noted its {@link
   *     HistoryGap}. So a table in which it is true has all that the shard committed in that gap
   */
  record Watermarks(long forgottenBelow, long sealedBelow, long votedBelow, boolean historyBegun)
      implements ShardRow {
    public Watermarks(long forgottenBelow, long sealedBelow, long votedBelow) {
      this(forgottenBelow, sealedBelow, votedBelow, true);
    }
  }

  /**
   * What the shard may not know of ids. For the first two, see {@link VoteEvaluator}.
   *
   * @param fencesRaised the names of the orders that the fence has taken in
   * @param historyBegun as in {@link Watermarks}, which a table that 0.1.0 has restored may lack
   * @param copiedDeadlinesBelowMillis 0, unless the table goes back to an unfinished copy. That may
   *     have the writes of ids with earlier deadlines, and not their {@link CommitHistory}
   */
  record Generation(
      long number,
      long expiredBelowMillis,
      Optional<HistoryGap> gap,
      Optional<IdFence> fence,
      List<Long> fencesRaised,
      boolean historyBegun,
      long copiedDeadlinesBelowMillis)
      implements ShardRow {
    public Generation {
      fencesRaised = List.copyOf(fencesRaised);
    }

    public Generation(long number, long expiredBelowMillis) {
      this(number, expiredBelowMillis, Optional.empty(), Optional.empty(), List.of(), true, 0);
    }
  }

  /**
   * The table has transactions from before its {@link CommitHistory} began: restored ones, or those
   * from before version 3.
   *
   * @param stampsBelow their attempts are stamped below this, also those that were still in doubt
   * @param deadlinesBelowMillis their dated ids have earlier deadlines
   * @param generation the one in which the history began
   */
  record HistoryGap(long stampsBelow, long deadlinesBelowMillis, long generation) {}

  /**
   * See {@link VersionMask}.
   *
   * @param forcedAt the last forced restart that the writer's log remembered, or 0
   */
  record LastLoss(long name, long forcedAt) implements ShardRow {}

  /**
   * How far {@link RetentionSweeper} has come, for the next leader.
   *
   * @param elapsedMillis at least so much of this generation has passed
   * @param sweepFrom where an unfinished sweep goes on
   * @param datedIds about how many there are. Empty if that is unknown, or cheap to find out
   */
  record RetentionProgress(
      long generation, long elapsedMillis, Optional<Bytes> sweepFrom, Optional<Long> datedIds)
      implements ShardRow {}

  /**
   * How far {@link VoteGarbageCollector} has come, for the next leader.
   *
   * @param elapsedMillis at least so much of the period has passed
   * @param nextSeal what is sealed at its end; 0 if it has not begun
   * @param lastSeal what was sealed at the end of the period before
   * @param stalledPeriods how many have ended since votes were last forgotten, up to a limit
   */
  record VoteGcProgress(long elapsedMillis, long nextSeal, long lastSeal, int stalledPeriods)
      implements ShardRow {}

  /**
   * Where {@link PartialVoteCollector} stands.
   *
   * @param stretches in the order of their stamps
   * @param sweptBelow the votes below this have been looked at
   * @param sharedBelow an attempt below this may be held on the other side of a split
   */
  record PartialGcProgress(List<CollectedRange> stretches, long sweptBelow, long sharedBelow)
      implements ShardRow {
    public PartialGcProgress {
      stretches = List.copyOf(stretches);
    }
  }

  /** Among these stamps, only the votes on attempts that name a kept slot are sure to be there. */
  record CollectedRange(long from, long below, List<SlotRange> kept) {
    public CollectedRange {
      kept = List.copyOf(kept);
    }

    /** Whether the vote on an attempt with these slots may go. With none, on any attempt. */
    public boolean drops(AttemptId attemptId, List<Integer> slots) {
      return from <= attemptId.stamp()
          && attemptId.stamp() < below
          && slots.stream().noneMatch(slot -> kept.stream().anyMatch(it -> it.contains(slot)));
    }

    /** Whether it keeps every vote that names any of these slots. */
    public boolean keepsAll(SlotRange slots) {
      return kept.stream().anyMatch(it -> it.contains(slots.first()) && it.contains(slots.last()));
    }

    CollectedRange alsoKeeping(List<SlotRange> more) {
      var either = new SlotWatermarks();
      kept.forEach(slots -> either.raise(slots, 1));
      more.forEach(slots -> either.raise(slots, 1));
      var neither = new SlotWatermarks();
      either.below(1).forEach(slots -> neither.raise(slots, 1));
      return new CollectedRange(from, below, neither.below(1));
    }
  }

  /**
   * How many keys have a value, and how many outcomes are kept for ever.
   *
   * @param indexed whether the {@link KeyIndex} has all those keys. The first release had none
   */
  record KeyCount(long keys, long permanentIds, boolean indexed) implements ShardRow {
    static final KeyCount ZERO = new KeyCount(0, 0);

    public KeyCount(long keys, long permanentIds) {
      this(keys, permanentIds, true);
    }

    KeyCount withIndex(boolean complete) {
      return new KeyCount(keys, permanentIds, complete);
    }

    /** After a row of data or of an id has come to count (1), or has ceased to (-1). */
    KeyCount plus(Bytes row, int delta) {
      return RowKeys.isId(row)
          ? new KeyCount(keys, permanentIds + delta, indexed)
          : new KeyCount(keys + delta, permanentIds, indexed);
    }

    KeyCount plus(Disk.Row row) {
      boolean counts =
          row.value() instanceof Data(VersionedValue cell)
              ? cell.isPresent()
              : row.value() instanceof OutcomeRecord id && id.permanent();
      return counts ? plus(row.key(), 1) : this;
    }

    KeyCount minus(KeyCount other) {
      return new KeyCount(keys - other.keys, permanentIds - other.permanentIds, indexed);
    }
  }

  /**
   * The slots that the shard owns. Without this row it has those of the founding map, if any.
   *
   * @param gifts what it has handed over, and to whom
   * @param splitsClosed no other split up to this epoch will happen
   * @param copies how many it has begun
   */
  record OwnershipRecord(
      SlotRange slots, List<ShardMap.Range> gifts, long splitsClosed, long copies)
      implements ShardRow {
    public OwnershipRecord {
      gifts = List.copyOf(gifts);
    }

    static OwnershipRecord to(SlotRange slots) {
      return new OwnershipRecord(slots, List.of(), 0, 0);
    }
  }

  /** The last chunk of a split, from when the slots are given up until the child has them. */
  record FinalSplitChunk(SplitTransfer.ChunkId label, List<Disk.Change> changes)
      implements ShardRow {
    public FinalSplitChunk {
      changes = List.copyOf(changes);
    }

    @Override
    public int approximateBytes() {
      return OVERHEAD_BYTES + changes.stream().mapToInt(SizeEstimates::of).sum();
    }
  }

  /**
   * Where a {@link SplitCheckpoint} stands.
   *
   * @param labels the chunk that the child last acknowledged, and those that were sent since
   * @param next the first row that the child may lack, apart from those that are marked
   * @param keys how many of the rows before that are keys with values
   * @param permanentIds how many of them are permanent outcomes
   */
  record CopyProgress(
      SlotRange slots,
      int child,
      List<SplitTransfer.ChunkId> labels,
      Bytes next,
      long keys,
      long permanentIds)
      implements ShardRow {
    public CopyProgress {
      labels = List.copyOf(labels);
    }

    KeyCount count() {
      return new KeyCount(keys, permanentIds);
    }
  }

  /** Marks a row that has changed since it was copied, and says what it now weighs. */
  record DirtyMarker(int rowBytes) implements ShardRow {}

  /** The last chunk that the shard has taken from its parent. */
  record LastReceivedChunk(SplitTransfer.ChunkId taken) implements ShardRow {}

  /** Moves of a lower epoch are ignored. */
  record LatestMove(long epoch) implements ShardRow {}

  /**
   * Where the {@link ChangeLog} stands. A split's child inherits it, but none of the batches.
   *
   * @param origin the recovery point of the log that it was written in
   * @param trimmed the batches up to this one are deleted
   * @param loggedBytes the weight of all batches so far
   * @param author the {@linkplain ChangeBatch#author author} of {@code sequence}
   * @param tick see {@link ChangeBatch#tick}
   */
  record ChangeLogHead(
      LogDependency origin,
      long sequence,
      long trimmed,
      long loggedBytes,
      List<Subscription> subscriptions,
      Optional<FeedRetention> feed,
      int author,
      int tick)
      implements ShardRow {
    public ChangeLogHead {
      subscriptions = List.copyOf(subscriptions);
    }
  }

  /**
   * A reader of the {@link ChangeLog}.
   *
   * @param acknowledged it needs only the batches after this one
   * @param idleTicks since it last read to the end
   * @param caughtUpAtBytes the log's {@code loggedBytes} at that time
   */
  record Subscription(
      long subscriber, long acknowledged, int leaseTicks, int idleTicks, long caughtUpAtBytes) {
    Subscription acknowledging(long batch) {
      return new Subscription(
          subscriber, Math.max(acknowledged, batch), leaseTicks, idleTicks, caughtUpAtBytes);
    }

    Subscription renewed(long loggedBytes) {
      return new Subscription(subscriber, acknowledged, leaseTicks, 0, loggedBytes);
    }

    Subscription older() {
      return new Subscription(subscriber, acknowledged, leaseTicks, idleTicks + 1, caughtUpAtBytes);
    }
  }

  /** A batch of the {@link ChangeLog}. */
  record LoggedChanges(ChangeBatch batch) implements ShardRow {
    @Override
    public int approximateBytes() {
      int bytes = OVERHEAD_BYTES * (1 + batch.dependencies().size());
      for (ChangeBatch.Commit commit : batch.commits()) {
        bytes += OVERHEAD_BYTES + bytesOf(commit.part());
      }
      return bytes;
    }
  }

  /** About how much memory a part takes. */
  static int bytesOf(Subtransaction subtransaction) {
    int bytes = OVERHEAD_BYTES;
    for (Op op : subtransaction.ops()) {
      bytes += OVERHEAD_BYTES + op.bytes();
    }
    return bytes;
  }

  /** The usual guess covers a few slots, but an attempt may have hundreds of parts. */
  private static int overheadWith(List<Integer> slots) {
    return Math.max(OVERHEAD_BYTES, Integer.BYTES * slots.size());
  }
}
