package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** A prepare or a read, from its arrival until it neither waits for keys nor holds any. */
final class PendingRequest implements RowTask {
  /** A place in the queues, which is the same on every shard. */
  record Rank(TransactionAge age, AttemptId attempt) implements Comparable<Rank> {
    static final Rank OLDEST =
        new Rank(new TransactionAge(Long.MIN_VALUE, 0), new AttemptId(0, 0, 0));

    @Override
    public int compareTo(Rank other) {
      int byAge = age.compareTo(other.age);
      return byAge != 0 ? byAge : attempt.compareTo(other.attempt);
    }

    Rank orYounger(Rank other) {
      return isOlderThan(other) ? other : this;
    }

    boolean isOlderThan(Rank other) {
      return compareTo(other) < 0;
    }
  }

  final AttemptId attemptId;
  final Subtransaction subtransaction;

  /** The slots of all the attempt's parts; none for a read. */
  final List<Integer> slots;

  /** Null if an earlier leader voted. */
  final Ref<Shard.Reply> client;

  final List<LockRequest> needs;
  private final List<Bytes> rows;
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

  /** Null unless this leader has cast a vote whose results it did not log. */
  Vote unabridged;

  /** See {@link Shard.Prepare#id}. It is empty if an earlier leader voted. */
  Optional<Bytes> idElsewhere = Optional.empty();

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
    needs = LockRequest.of(subtransaction, !isRead());
    var all = new ArrayList<Bytes>(needs.size() + 1);
    needs.forEach(lockRequest -> all.add(lockRequest.row()));
    if (!isRead()) {
      all.add(RowKeys.vote(attemptId));
    }
    rows = List.copyOf(all);
  }

  static PendingRequest of(Shard.Prepare prepare) {
    var rank = new Rank(prepare.age(), prepare.attempt());
    var pendingRequest =
        new PendingRequest(
            prepare.attempt(), rank, prepare.slots(), prepare.part(), prepare.client());
    pendingRequest.idElsewhere = prepare.id();
    return pendingRequest;
  }

  static PendingRequest of(Shard.Read read) {
    return new PendingRequest(read.attempt(), Rank.OLDEST, List.of(), read.part(), read.client());
  }

  static PendingRequest of(ShardRow.Prepared prepared) {
    var rank = new Rank(prepared.age(), prepared.attempt());
    return new PendingRequest(prepared.attempt(), rank, prepared.slots(), prepared.part(), null);
  }

  /** A slot of one of its rows that is not among these, if there is one. */
  OptionalInt slotOutside(SlotRange owned) {
    for (LockRequest lockRequest : needs) {
      if (!owned.contains(RowKeys.slotIn(lockRequest.row()))) {
        return OptionalInt.of(RowKeys.slotIn(lockRequest.row()));
      }
    }
    return OptionalInt.empty();
  }

  /** Whether a whole period between two patrols has passed. */
  boolean isOverdue() {
    return patrols > 1;
  }

  boolean isRead() {
    return slots.isEmpty();
  }

  /** Whether it goes before the untold votes. A look at an id is meant to wait for its twin. */
  boolean isLockFreeRead() {
    return isRead() && subtransaction.claim().isEmpty();
  }

  /** Only such a request holds its keys. Any other is done the moment that it gets them. */
  boolean spansShards() {
    return slots.size() > 1;
  }

  @Override
  public Optional<AttemptId> votesOn() {
    return isRead() ? Optional.empty() : Optional.of(attemptId);
  }

  @Override
  public List<Bytes> rows() {
    return rows;
  }
}
