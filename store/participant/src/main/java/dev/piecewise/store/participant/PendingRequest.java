package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.VoteEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;

/** A prepare or a read, from its arrival until it neither waits for keys nor holds any. */
final class PendingRequest implements RowTask {
  final AttemptId attemptId;

  /** Once it has a vote, {@linkplain Subtransaction#completedBy completed} by that. */
  Subtransaction subtransaction;

  /** The slots of all the attempt's parts; none for a read. */
  final List<Integer> slots;

  /** Null if an earlier leader voted. */
  final Ref<Shard.Reply> client;

  /** The claim's first, if there is one. */
  final LockRequest[] needs;

  /** See {@link Subtransaction#slot}. */
  final int slot;

  /** About how much memory its part takes. */
  final int partBytes;

  /** What {@link ShardAdmission} has charged at its vote, for what it writes and answers. */
  long effectBytes;

  /** Null unless it has several operations. */
  private final Map<Bytes, LockRequest> needsByKey;

  private final int parts;
  private final int lowestSlot;
  private final int highestSlot;

  /** Null for a read, and until it has entered the {@link RowCache}. */
  CachedRow voteRow;

  /**
   * Null unless it holds keys, and the table has its vote only in its {@link ShardRow.Prepared}.
   */
  ShardRow.PreparedYes embeddedVote;

  Rank rank;

  /** How many patrols have found it waiting; for a holder, those since its vote was told. */
  int patrols;

  /** How many patrols have found it queueing for {@link LargeValueLoader}. */
  int patrolsInLane;

  /** Whether it has been found holding keys that an older request needs. */
  boolean wounded;

  /**
   * False only while it holds keys and nobody else can know its vote. See {@link
   * DeferredVoteReplies}.
   */
  boolean replySent = true;

  /** Null unless it is a read that {@linkplain Shard.AwaitFunds awaits funds} for this. */
  LockRequest debit;

  /**
   * The {@link DeferredVoteReplies}'. From its vote until that is sent: what, and after which
   * write.
   */
  Shard.Voted reply;

  long replyWrite;

  /** Null unless that write is committed, and the reply is held back. */
  NavigableMap<Rank, PendingRequest> heldBackIn;

  /** Null unless this leader has cast a vote whose results it did not log. */
  Vote unabridged;

  /** See {@link Shard.Prepare#id}. It is empty if an earlier leader voted. */
  Optional<Bytes> idElsewhere = Optional.empty();

  /** See {@link Shard.Prepare#mayAwaitFunds}. */
  boolean mayAwaitFunds;

  /** Whether it is the shard's own, and ends a key. It then has no client and no vote. */
  boolean endsAKey;

  /** How often the {@link KeyExpirer} has had it wait. */
  int waitsForExpiry;

  /**
   * Once it is answered, the {@link ExpiryClock} knows of every time that passed before it came.
   */
  boolean hasAskedClocks;

  private PendingRequest(
      AttemptId attemptId,
      Rank rank,
      List<Integer> slots,
      Subtransaction subtransaction,
      Ref<Shard.Reply> client) {
    this.attemptId = attemptId;
    this.rank = rank;
    this.slots = slots;
    this.subtransaction = subtransaction;
    this.client = client;
    parts = slots.size();
    List<Op> ops = subtransaction.ops();
    needsByKey = ops.size() > 1 ? LockRequest.byKey(ops, !isRead()) : null;
    int next = subtransaction.claim().isPresent() ? 1 : 0;
    needs = new LockRequest[next + (needsByKey == null ? ops.size() : needsByKey.size())];
    if (next > 0) {
      needs[0] = LockRequest.of(subtransaction.claim().get(), !isRead());
    }
    if (needsByKey != null) {
      for (LockRequest need : needsByKey.values()) {
        needs[next++] = need;
      }
    } else if (next < needs.length) {
      needs[next] = LockRequest.of(ops.getFirst(), !isRead());
    }
    int lowest = Integer.MAX_VALUE;
    int highest = 0;
    for (int index = 0; index < needs.length; index++) {
      needs[index].request = this;
      lowest = Math.min(lowest, RowKeys.slotIn(needs[index].row()));
      highest = Math.max(highest, RowKeys.slotIn(needs[index].row()));
    }
    lowestSlot = lowest;
    highestSlot = highest;
    slot = RowKeys.slotIn(needs[0].row());
    partBytes = ShardRow.bytesOf(subtransaction);
  }

  static PendingRequest of(Shard.Prepare prepare) {
    var rank = new Rank(prepare.age(), false, prepare.attempt());
    var pendingRequest =
        new PendingRequest(
            prepare.attempt(), rank, prepare.slots(), prepare.part(), prepare.client());
    pendingRequest.idElsewhere = prepare.id();
    pendingRequest.mayAwaitFunds = prepare.mayAwaitFunds();
    return pendingRequest;
  }

  static PendingRequest ending(AttemptId name, Subtransaction part) {
    var end = new PendingRequest(name, Rank.OLDEST, List.of(part.slot()), part, null);
    end.endsAKey = true;
    return end;
  }

  static PendingRequest of(Shard.Read read) {
    return new PendingRequest(read.attempt(), Rank.OLDEST, List.of(), read.part(), read.client());
  }

  /** Anything but one debit that escrow can judge is simply read. */
  static PendingRequest of(Shard.AwaitFunds funds) {
    PendingRequest read = of(funds.debit());
    List<Op> ops = read.subtransaction.ops();
    LockRequest need = ops.size() == 1 ? LockRequest.of(ops.getFirst(), true) : null;
    if (read.isLockFreeRead() && need != null && need.isDebit()) {
      read.debit = need;
      read.idElsewhere = Optional.of(funds.id());
      read.rank = new Rank(funds.age(), true, read.attemptId);
    }
    return read;
  }

  static PendingRequest of(ShardRow.Prepared prepared) {
    var rank = new Rank(prepared.age(), false, prepared.attempt());
    return new PendingRequest(prepared.attempt(), rank, prepared.slots(), prepared.part(), null);
  }

  CachedRow rowOf(Bytes key) {
    return (needsByKey == null ? needs[needs.length - 1] : needsByKey.get(key)).cached;
  }

  VersionedValue cellOf(Bytes key) {
    return rowOf(key).cell();
  }

  /** Its part as a vote looks at it. A few operations cannot read too much. */
  Subtransaction judged() {
    List<Op> ops = subtransaction.ops();
    return ops.size() > OpEvaluator.MAX_READ_BYTES / OpEvaluator.MAX_VALUE_BYTES
            && (subtransaction.claim().isPresent() || idElsewhere.isPresent())
        ? new Subtransaction(
            subtransaction.claim(), Receipts.withoutNeedlessReads(ops, this::cellOf))
        : subtransaction;
  }

  /**
   * At most how many bytes its commit writes beyond those that it carries, as its rows are now. It
   * is 0 if they are no more than it weighs anyway.
   */
  long expansionBytes() {
    long bytes = OpEvaluator.expansionOf(subtransaction.ops(), this::cellOf);
    return bytes <= partBytes ? 0 : Math.min(bytes, VoteEvaluator.MAX_WRITTEN_BYTES);
  }

  /** Only if it has a claim. */
  CachedRow idRow() {
    return needs[0].cached;
  }

  /** The client's, if its part claims one or its vote names one. Only once it has a vote. */
  Optional<Bytes> transactionId() {
    return subtransaction.claim().map(Subtransaction.IdClaim::id).or(voteRow::idOfVote);
  }

  /** A slot of one of its rows that is not among these, if there is one. */
  OptionalInt slotOutside(SlotRange owned) {
    if (owned.contains(lowestSlot) && owned.contains(highestSlot)) {
      return OptionalInt.empty();
    }
    for (LockRequest lockRequest : needs) {
      if (!owned.contains(RowKeys.slotIn(lockRequest.row()))) {
        return OptionalInt.of(RowKeys.slotIn(lockRequest.row()));
      }
    }
    return OptionalInt.empty();
  }

  boolean isRead() {
    return parts == 0;
  }

  /** Whether it goes before the untold votes. A look at an id is meant to wait for its twin. */
  boolean isLockFreeRead() {
    return isRead() && subtransaction.claim().isEmpty();
  }

  /** Only such a request holds its keys. Any other is done the moment that it gets them. */
  boolean spansShards() {
    return parts > 1;
  }

  @Override
  public Optional<AttemptId> votesOn() {
    return isRead() || endsAKey ? Optional.empty() : Optional.of(attemptId);
  }

  @Override
  public List<Bytes> rows() {
    var rows = new ArrayList<Bytes>(needs.length + 1);
    for (LockRequest lockRequest : needs) {
      rows.add(lockRequest.row());
    }
    if (!isRead() && !endsAKey) {
      rows.add(RowKeys.vote(attemptId));
    }
    return rows;
  }

  @Override
  public void bind(int index, CachedRow row) {
    if (index < needs.length) {
      needs[index].cached = row;
    } else {
      voteRow = row;
    }
  }
}
